# Deleting a lost document left its bytes on former holders

**Found by** the project's own notes on [lost documents](../decisions/lost-documents.md), and listed by a model acting as an independent tester.

**Symptom.** After the deletion, the files of nodes that the document had moved away from could still hold its bytes. Only its last four
owners erased them, and none of their followers. After a restore under the same ID and a later deletion, no former holder did.

**Cause.** The list of former holders is among the document's values, so it is lost with the document.

**Fix.** The deletion of a document that is or was lost is announced to every node, each of which knows what it has released. Keeping
the list in the location record was rejected: it would enlarge every record and hint, and would not help documents that exist already.

**Cost.** One crawl of the ring and one message for each node, for each such deletion. A node that is down at that time misses it, as it does an ordinary one.

**Test.** `TestDeletionOfALostDocumentErasesItAtEveryFormerHolder`.
