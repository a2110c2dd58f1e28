# A backup skipped a document with many clients

**Found by** a model that tested [permanent client windows](expired-client-applied-twice.md), which had made it likely.

**Symptom.** A document had 200,000 past clients and a snapshot each second. `bivane backup` tried five times, named the document and exited with status 1.

**Cause.** The windows take many pages, and the edits after the first page bring them up to date. A snapshot of any of those edits restarted the copy, and so did a step of the expiry watermark. With permanent windows the pages take longer than any interval between snapshots.

A second flaw was silent. A snapshot could start the rebuild of forgotten windows behind the backup's position, and the file then had neither those windows nor their edits.

**Fix.** While a backup pages through the windows, the owner records in memory which clients change, and lists those after the stored ones. The last page thus leaves every window current, and has the content. A new owner has no record, so the copy restarts as before. It also restarts after a rebuild.

A second model tester found that a change of owner within that list left a client out of a verified backup. The command had taken the list's position
for the seq up to which every window was current. An owner without the record now resets it (`TestBackupMissesNoWindowWhenTheOwnerChangesAmongTheChangedOnes`).

| option | why not |
|---|---|
| Scan the store again for windows with recent edits | Each scan takes time in proportion to all clients, so frequent snapshots still win. |
| Copy the content first, and cut later receipts from the windows | A busy client's window no longer has its position at that seq. |

**Cost.** Up to 262,144 client IDs in the owner's memory, until the first checkpoint a minute after the last page. The case above now takes 6 s (one run).

**Test.** `TestBackupOfManyClientsEndsHoweverOftenSnapshotsAreWritten` and `TestBackupHasTheWindowsThatAreRebuiltWhileItRuns`. `TestBackupKeepsTheSeqUpToWhichClientsAreForgotten` restores an assertion that the change to permanent windows had dropped.
