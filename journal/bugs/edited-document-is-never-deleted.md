# A document that was being edited could not be deleted beside a slow bucket

**Found by** an independent test of [the deletion's wait for the archive](../decisions/deletion-duty.md). No release has it.

**Symptom.** With a bucket that took 1 s for each request and a client that made 10 edits a second, every `DELETE` in 45 s got `unavailable`.

**Cause.** The owner refused edits only until the request timed out, so two uploads had to fit into 3.5 s. Edits overtook the upload again before each repetition.

**Fix.** The owner refuses edits for 5 s after a deletion has timed out, and a repetition continues that. The same test deletes the document in 4 s, and in 12 s at 3 s a request.

**Cost.** A deletion that times out and is not repeated delays the document's edits by 5 s. They get a retryable error.

**Test.** `TestRepeatedDeletionOfABusyDocumentSucceedsWhenUploadsOutlastARequest`.
