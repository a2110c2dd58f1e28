# The archive

## Problem

A snapshot erased the edits that it replaced, with their authors. A backup file of 20 million documents would take about 15 hours, and its restore 24, with no increment and no resumption.

## Options

| question | option | result |
|---|---|---|
| What is uploaded | Pages of edits | Cannot rebuild client windows, so a retry after a restore would be applied twice |
| | Committed commands (chosen) | A restore applies them with the document's own state machine |
| What a base has | The whole document | Repeats the snapshot and the edits that the segments have |
| | The values beside the log, and the first index that they need (chosen) | The expiry keeps the segments from that index on |
| When a base is written | At the close of a compacted document | Wrong: if the interval's upload came first, nothing was pending at the close, so no base was written and nothing ever expired |
| | With the first upload after a snapshot, unless the document is busy (chosen) | A busy document waits until it has logged the size of its last base |
| Versions that are not uploaded yet | Merge the log and the archive in the reader | Two sources for each page |
| | Read the live log if it has the version, and otherwise upload first (chosen) | A page has one source |
| A slowly growing document | Keep every segment | A year of five-minute segments is 100,000 objects for one read |
| | Upload the log again after 256 segments (chosen) | A read needs few objects. The expiry removes the small ones |
| Unarchived edits at a deletion | Keep the replicas until they are uploaded | Erasure would depend on the archive |
| | One last upload from memory, not awaited | Stops at 8 MiB. After a snapshot of 40 MiB and a deletion, a restore gave an earlier state and reported success |
| | The same, after a wait of up to 2 s for a larger upload, and a tombstone that names the last change (chosen) | They are lost if the archive is down then, and a restore says so |
| The client of the store | The AWS SDK's S3 client with credentials from the environment (chosen) | No profiles or instance roles yet. The directory store is separate code behind the same interface |
| Where a restore enters the cluster | One node | A node relays at most 1,000 documents a second |
| | Every node whose admin port answers (chosen) | 718 a second with 4 nodes and 869 with 12, where four shared cores were the limit |
| A replaced or emptied bucket | Marks name no bucket | The new bucket silently lacked every document's earlier log |
| | Marks name a hash of the URL | Misses an emptied bucket, and refills a copied one or one with a new endpoint |
| | Marks name an ID that a marker object in the bucket proves (chosen) | The ID changes only when all archivers lack the marker, so one wrong URL cannot split the archive |
| Documents that precede the archive | Wake 256 a second at each node, in one queue with live uploads | 2.5 million documents doubled each node's CPU time, from 0.5 to 1.05 cores. Followers woke them too, and the pass paused, which delayed the feed |
| | Wake 16 a second, behind live uploads, and let archivers refuse them (chosen) | In one run on shared cores, three nodes with 24,000 documents uploaded 27 a second, for 0.05 cores each. A node with 165,000 needs three to five hours. The pass samples at random, so it needs no cursor and failing documents starve no others |
| An owner with a fast clock | Let times decrease | Breaks the binary search by time, and the objects' names |
| | Compare with four sites, on a timer | Fixes a step. A node that booted with the wrong time won an election before the farthest site had answered |
| | The same, and until then take [the majority's time in the first hellos](../bugs/backdated-edit-after-a-restart.md#the-second-fix) (chosen) | A hello precedes its sender's vote. A node with a right clock sends nothing after its first comparison |

## Failures

- The first page of a version succeeded although a later page lay behind a gap. The reader now checks the whole run of segments first.
- `Y.UndoManager` ignores a root type that has no class yet, so `restoreVersion` restored nothing in a document that had been read from bytes alone.
- The audit first compared edit times with its own clock. That is wrong under its clock faults of an hour, so it checks only that times do not decrease and that a time selects the right version.
- An archiver with a fast clock would have expired history early. It skips its sweep while its peers' clocks disagree with its own.
- The size of a move omitted the replaced edits that wait for the archive, and a gateway did not count a large version while its fragments arrived.
- The batched repair of closed documents dropped the archive's mark, so each repaired document was uploaded again.
- A read at a time missed an edit that had its time but was not committed yet, so two reads of one time could differ. It now waits for the accepted edits.

## Limits that remain

- The removal of the last archiver ends the archive. Seed 1799559690 of the simulator showed that nothing reported this, so it has an alert now.
- A clock that is less than 10 s fast, or one that a majority of the compared sites shares, still holds back later times by its error.
- A low disk frees unarchived edits only at a document's next snapshot.

## Tests

Every third seed of the simulator has an archive that loses, repeats and delays uploads, and ends by comparing it with the acknowledged edits. It finds the planted bugs
`snapshot-truncates-unarchived-edits` and `failed-upload-advances-the-mark` within 15 seeds.
