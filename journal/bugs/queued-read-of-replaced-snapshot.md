# Queued reads never finished if their documents got new snapshots

**Found by** a model that tested [the fix of concurrent cold reads](cold-read-collapse.md). The previous release has the bug too.

**Symptom.** 100 clients each read their own snapshot of 256 KiB over 10 Mbit/s, which needs 21 s. Each unread document got a new snapshot every 10 s. 80 reads never finished.

**Cause.** Each retry queued a transfer of the newer snapshot, and was refused before its turn. [A retry waits for its transfer](slow-read-never-succeeds.md) only while that makes progress, and a queued one had none of its own. The link carried only replaced snapshots.

**Fix.** The retry uses the same measure of progress as the transfer's timeout, which counts the chunks of the transfers ahead. The transfers of replaced snapshots have no demand, and so [leave the queue](abandoned-reads.md). All reads now finish within 40 s.

**Cost.** Such a retry has no answer until its turn, so more reads miss the 5 s of I10. It counts as demand even if its HTTP client has left.

**Test.** `TestQueuedReadKeepsItsTurnDespiteNewSnapshots` in `internal/node/fabric`.
