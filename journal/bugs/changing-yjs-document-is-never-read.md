# Reads of a large Yjs document failed for as long as a job wrote to it

**Found by** a model acting as an independent tester. [An earlier fix](yjs-read-waits-for-erasure.md) had caused it.

**Symptom.** A sheet of 21 MB had no editor, and got one HTTP append a second. All 9 reads at a distant site got "still being discarded". 6312968 answered all of 26.

**Cause.** Any edit after a snapshot may insert into deleted content, so a read must first check the whole document. That took longer than the read's 4 s, and each retry saw a new
version, which needed a new check.

**Fix.** If the document has changed since a read at that node timed out, the next one waits for its erasure. In the tester's script, 5 of 7 reads then succeeded (one run).
Serving the unchecked page at the timeout was rejected, because it may hold deleted text.

**Still open.** Those reads took up to 7.4 s, which breaks I10. At 6312968 they took under 1 s if no edit had a deletion.

**Tests.** `TestRetriedReadOutlastsTheErasureOfAChangingDocument`. `TestRetriedReadOfAChangingYjsDocumentIsAnsweredWithinTheRequestTimeout` is expected to fail.

**Outcome.** In 0.4.0 a read [gets the merged document, and waits for no snapshot](../decisions/provider-sync.md). After a timeout the node keeps the merge, so the retry adds only the new edits.
Every read has its deadline again, and the expected failure is an ordinary test.
