# A copy that stops before its reservation blocks its target

**Found by** an independent test.

**Symptom.** After the kill of a node that ran 60 copies, 10 targets refused every read and write until another copy filled them.

**Cause.** The target's creation, or the start of its next generation, preceded the reservation. In between, the document looked like one that waits for an operator's restore, which no client may discard.

**Fix.** In an existing document, the reservation now comes first. A new document's configuration has `created_by_copy`, and counts as an aborted copy until it has a part. It needs cluster version 6.

**Cost.** A write or backup that arrives between the creation and the reservation precedes the copy. The copy then fills the empty document, or gets 409.

**Test.** `TestCopyThatStopsAfterRegisteringItsHistoryDoesNotBlockAWriter`.
