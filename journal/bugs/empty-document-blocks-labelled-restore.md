# An empty document without a label blocks the restore of a labelled one

**Found by** an independent test. **Open.**

**Symptom.** A client opens the ID in the new cluster without naming the label. The restore then fails with `residency_conflict`, and the ID serves an empty document. `--add-prefix` restores the content under another ID.

**Cause.** A restore fills an empty document in its own group, and a group's residency never changes, because its replicas may be outside the label.

**No fix was tried.** It needs the replacement of a live group by a new one, which the home shard allows only for a lost group (I6).

**Test.** `TestRestoreOfALabelledDocumentFillsAnEmptyOneWithoutALabel`, which is expected to fail.
