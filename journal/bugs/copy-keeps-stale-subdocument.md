# A copy keeps an earlier state of a subdocument

**Found by** an independent test. **Open.**

**Symptom.** A copy got 403 for one of 40 subdocuments. Another was then edited, and a new copy to the same ID got 201 without that edit.

**Cause.** The first request had already copied that subdocument. The second accepts it, because a finished copy with content is never replaced, and a refusal would block each repetition while the source is being edited.

**Workaround.** After a refusal, copy to a new ID.

**No fix was tried.** One would extend a finished copy that nobody has edited, which needs a new log command.

**Test.** `TestCopyAfterARefusedOneHasThePresentSubdocuments` is expected to fail.
