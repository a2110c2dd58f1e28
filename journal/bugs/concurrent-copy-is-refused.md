# An attempt of a copy got 409 beside another one

**Found by** an independent test on six nodes, in 1 of 120 overlapping requests. No release has it.

**Symptom.** While a subdocument was edited, one attempt of a copy got 201, and another the terminal `already_exists` instead of 200.

**Cause.** The other attempt had copied a later state of the subdocument than this one had read. [The comparison](copy-keeps-stale-subdocument.md) took that for an edit of the copy.

**Fix.** Before it refuses, the attempt reads the source's newer edits. If they explain the copy, it answers 503, because it has not listed the subdocuments that those edits may add.

**Cost.** One more read before such a refusal, and one more merge if the source has changed.

**Test.** `TestCopyIsNotRefusedIfAConcurrentOneHasCopiedALaterStateOfASubdocument`.
