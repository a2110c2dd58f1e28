# Deleting an ID did not erase its kept replicas in a home shard that 4039bb0 had revived

**Found by** a model acting as an independent tester.

**Symptom.** 36 IDs had [two groups](equal-generations-after-upgrade.md) after the upgrade. Each deletion succeeded, but three nodes kept the unregistered replicas and their content.

**Cause.** Only a tombstone of a higher generation erases another group. Such a revival has [the version 0](first-release-revival-not-reregistered.md), so the tombstone kept generation 0.

**Fix.** In such a shard, a deletion gets at least generation 499, and a creation, revival or restore at least 500. A new document therefore also supersedes one that the shard missed, as after any other revival.
With 1 and 2, a generation did not show that revival, and a second model tester saw an older tombstone hide the new document after the next one.

**Cost.** In such a shard, a deletion is `unavailable` until the owner's node has registered its documents, and the epochs of a new document start at 500,000,000,001.

**Still open.** A deletion from before the upgrade has generation 0. It cannot be told from the older document's tombstone beside a live newer document, so erasing on it could lose acknowledged edits.
[An earlier attempt](equal-generations-after-upgrade.md) to order groups of an equal generation did. The replicas stay on disk and do not serve, and `bivane status` counts them.

**Tests.** `TestDeletionErasesKeptReplicasInAShardThatTheFirstReleaseRevived` and `TestDocumentCreatedAfterARevivalByTheFirstReleaseSurvivesTheNext` fail without the fix. `TestDeletionBeforeTheUpgradeErasesKeptReplicas` is expected to fail.

**Outcome.** Closed by [void disks and lineages](../decisions/void-disks.md). A tombstone that the shard has never lost erases a void replica of its ID. In any other case status names the replica, and `bivane salvage` discards it.
