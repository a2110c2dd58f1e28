# A repeated `append --lines` compared another subject's edits

**Found by** a model acting as an independent tester, as a lead that real processes confirmed.

**Symptom.** Bob appended 300 lines under a `client_id` that alice owned. Repeating the command failed with `client_seq_reused`. With alice's lines as its input instead, it printed "appended 300 edits" and stored none.

**Cause.** Lines older than the window are compared with the document's edits, which the command chose by `client_id` alone. Bob's are under an alias.

**Fix.** It takes the edits of its token's subject, under the ID or its alias. If those lack the first line, it also takes the ID's edits without a subject, which a subject may continue.

**Cost.** None is known. Nothing was measured.

**Test.** `TestRepeatedAppendOfLinesComparesOnlyItsSubjectsEdits`.
