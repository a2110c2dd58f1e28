# An undo read a drill's documents, and a restored cluster could not undo a deletion

**Found by** an independent test.

**Symptom.** After a drill had shared the bucket, the undo in production imported the drill's documents. In a restored cluster, the undo of an earlier deletion failed, and a restored deletion lost its label and so left that label's archive.

**Cause.** The command took any other cluster for the target's predecessor. It took the tombstone that a restore had made for the document's whole history. Tombstones had no residency.

**Fix.** A restore writes an empty object that names its source, and a cluster ignores those that descend from it. Without that record, a target with documents of its own accepts only a cluster whose marker is older, and otherwise asks for `--cluster-id`.
The predecessor answers for the times that it proves to precede the target's document. Tombstones and backups carry the label.

**Cost.** Two listings for each cluster of the bucket. A tombstone of 0.4.0 has no label until the upgraded cluster has uploaded its own.

**Tests.** `TestUndoIgnoresADrillAndAsksAboutAnUnknownLaterCluster`, `TestRestoredClusterUndoesADeletionOfItsPredecessor`, `TestRestoredDeletionKeepsItsResidency`.
