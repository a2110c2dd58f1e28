# A site that stopped during a restore failed all its remaining documents

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** One of 5 sites stopped 0.5 s into a restore of 4,000 documents. 588 to 746 documents failed with `site "c" did not answer`, and the command took about 50 s instead of 5.6 s.

**Cause.** The command lists the sites once, and `submitAtSite` had no alternative to a document's entry site. Each such document was retried for 15 s.

**Fix.** If the entry site does not answer, the node that took the call routes the request itself. The command already repeated these requests, so a second copy is harmless.

**Cost.** Such documents start at that node's site, also after a short outage of their entry site, until placement moves them.

**Test.** `TestDocumentIsRestoredElsewhereIfItsEntrySiteHasStopped`.
