# A deleted document's update stays in an unlinked file

**Found by** two models acting as independent testers.

**Symptom.** A stop saved y-websocket updates of two documents. After the start, one was deleted while the other lacked its dependency. The node's unlinked, open `YJS_UPDATES` still had the deleted one's update (SEC-12).

**Cause.** From reading, `resumeYjsUpdates` closes the original file only when no record remains. [Retaining updates](held-yjs-updates-of-large-documents.md) has extended that to a day or more.
That fix stays, because the loss that it prevents is worse. A restart frees the file.

**Fix.** None was tried.

**Test.** It has none.

## Outcome

Fixed. [One durable queue](../decisions/pending-y-websocket-updates.md) replaced the files, and erases each entry by itself. `TestQueuedChangeOfADeletedDocumentIsErased` checks it.
