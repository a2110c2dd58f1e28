# An undo omits a document that was empty at its time

**Found by** an independent test, which compared restores with recorded reads. Release 0.4.0 has it too.

**Symptom.** `restore --prefix --at-time` skips a document that existed without an edit at that time, unless it had been uploaded by then. With `--document` it says that the document did not exist. No content is lost.

**Cause.** A creation has no time in the log, so only an upload proves that an empty document existed.

**Still open.** No fix was tried. It needs the time of the creation in the log or in the first object.

**Test.** `TestUndoRestoresADocumentThatWasEmptyAtThatTime`, which is expected to fail.
