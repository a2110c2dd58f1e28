# An empty command shifted a home shard's replies

**Found by** a model acting as an independent tester. [An earlier fix](returned-disks-give-two-owners.md) had caused it.

**Symptom.** After the home shards were revived, `bivane revive` kept waiting for a running node to register its documents, and 76 to 222 documents stayed unavailable.

**Cause.** A node whose replicas were erased while it read a revived shard then wrote a command without updates. That encodes to no bytes, which the log takes for a no-op
and never applies. The shard matches results to proposals by their order, so each later write was answered only by the next one, with that one's record.

**Fix.** The shard answers an empty command without proposing it. The only other proposer, a document, matches results by log index.

**Cost.** None is known. Nothing was measured.

**Test.** `TestEmptyShardCommandDoesNotShiftLaterReplies`.
