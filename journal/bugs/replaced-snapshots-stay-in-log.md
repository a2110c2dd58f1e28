# Replaced snapshots of one seq stay in the log

**Found by** a tester, which is a model. It is open.

**Symptom.** A document with two edits got 24 snapshots of 16 MiB at seq 1. Its `size_bytes` was 16 MiB, but a replica took 384 MiB,
and a repair sent all of it. A snapshot at the last seq frees the space.

**Cause.** The log is truncated only as a prefix, up to the entry of the first edit after the snapshot. The replaced snapshots follow that entry,
and neither the size limit nor a transfer's admission counts them.

**Ideas for a fix.** None was tried.

- Emptying the replaced entries must keep a replay from the checkpoint, a lagging follower and a running transfer correct.
  Each can apply such an entry before it has the one that replaces it.
- Ignoring a snapshot at the stored seq would acknowledge content and discard it.
- Counting the replaced bytes toward the size limit would refuse valid snapshots.

**Test.** `TestMoveTransfersNoReplacedSnapshot` is expected to fail.
