# A displaced document does not return to its retained copy on a nearly low disk

**Found by** a model that tested the [disk reservations](transfers-overfill-node.md), which cause it. They stay, because repairs filled disks without them.

**Symptom.** A node had 140 MiB above its low-disk threshold, and retained its copy of a document of 100 MiB. That had not returned 129 s after the node (CORE-15). It kept all its replicas elsewhere.

**Cause.** The admission reserves space for the whole document, although the transfer would continue from the copy.

**Fix.** The admission subtracts the size in the copy's checkpoint. The node learns only during the transfer whether the copy is usable, but an unusable one is deleted
then, so the disk grows by the difference in either case.

**Test.** `TestDocumentReturnsToItsRetainedCopyWithoutSpareDiskSpace`.
