# A refused HTTP append created its document

**Found by** a model acting as an independent tester.

**Symptom.** An append to a missing document, with a `client_id` in the form of another subject's alias, got 403. The document existed afterwards.

**Cause.** The router creates a document before its owner checks the append. The gateway prevented that for the two 409 errors that an empty document can give, but not for `client_id_taken`.

**Fix.** The gateway also recognises a foreign alias. An empty document gives an HTTP append no other terminal error, except `history_changed`, which already created nothing.

**Cost.** None is known. Nothing was measured.

**Test.** `TestRefusedAppendCreatesNoDocument`.
