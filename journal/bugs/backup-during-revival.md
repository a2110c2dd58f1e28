# A backup that overlapped a home shard's revival omitted documents

**Found by** a model acting as an independent tester.

**Symptom.** A backup started 3 s after `revive --accept-data-loss`. It had 501 of 600 documents, printed "Verified" and exited with status 0.

**Cause.** The command asked once, before the revival existed, whether [the listings may lack documents](revived-shard-misses-documents.md).
It then retried each unavailable shard, and listed it before the nodes had registered their documents again.

**Fix.** Each page of a listing says whether it may be incomplete. `backup` and `revive` read such a page again, and report the gap after 60 retries 250 ms apart.
A second check at the end would not do, because the gap has closed by then.

**Cost.** One field on the wire, and a wait of about 15 s for a backup that meets an unfinished revival.

**Test.** `TestBackupThatOverlapsARevivalIsCompleteOrFails` and `TestListingOfARevivedHomeShardIsIncompleteUntilItHasEveryDocument`.
