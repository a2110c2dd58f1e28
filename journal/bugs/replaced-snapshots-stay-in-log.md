# Replaced snapshots of one seq stay in the log

**Found by** a tester, which is a model.

**Symptom.** A document with two edits got 24 snapshots of 16 MiB at seq 1. Its `size_bytes` was 16 MiB, but a replica took 384 MiB,
and a repair sent all of it. A snapshot at the last seq frees the space.

**Cause.** The log is truncated only as a prefix, up to the entry of the first edit after the snapshot. The replaced snapshots follow that entry,
and neither the size limit nor a transfer's admission counts them.

**Rejected.** Ignoring a snapshot at the stored seq would acknowledge content and discard it. Counting the replaced bytes toward the size limit would refuse valid snapshots.

**Fix.** The entries of a replaced snapshot become control entries, which the log already drops from its middle. That alone is unsafe: an import that lacks a dropped snapshot could
continue from a new leader that has not applied the successor yet, and then needs it. Raft's start of the log therefore moves past the successor, and an import continues only from
a sender whose start is not earlier. A follower that lacks the successor then needs a transfer, so the last replaced snapshot stays until the next one.

**Tests.** `TestMoveTransfersNoReplacedSnapshot`. The simulator repeats snapshots at one seq.
