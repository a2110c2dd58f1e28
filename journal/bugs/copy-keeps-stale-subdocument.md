# A copy kept an earlier state of a subdocument

**Found by** an independent test.

**Symptom.** A copy got 403 for one of 40 subdocuments. Another was then edited, and a new copy to the same ID got 201 without that edit.

**Cause.** The first request had already copied that subdocument. The second accepted it, because a finished copy with content is never replaced, and a refusal would block each repetition while the source is being edited.

**Fix.** A subdocument is a Yjs document, so the second request appends what the earlier copy lacks as one conditional edit. That needs no new log command.
It answers 409 if the earlier copy has anything that its source lacks, or if either has an edit that is no Yjs update. It appends nothing once the root exists.

**Cost.** Such a request merges both versions of the subdocument. The copy has one edit, under the copier's subject, in place of the source's later ones.

**Tests.** `TestCopyAfterRefusedOnesHasThePresentSubdocuments` and `TestCopyIsRefusedIfAnEarlierCopyOfASubdocumentCannotBeExtended`. `TestCopyHasItsSubdocumentsBeforeItsRoot` had required the stale state, and now requires the present one.
