# Proving what the archive covers

## Problem

Reads, lists of versions, restores and the expiry each derived the coverage from the objects' names, with their own exceptions. An independent test got [a wrong state with exit status 0](../bugs/archive-gives-another-state.md) in eight ways.
Buckets of 0.4.0 had to stay readable, and so had to give the right state or an error without new fields.

## Options

The rejected options were compared by reasoning, and not built.

| question | option | result |
|---|---|---|
| Segments that lack discarded snapshots | Prefer the smaller or the older segment | Both uploads are cut at 1 MiB, so the size proves nothing, and a copy of the bucket resets the age |
| | Read every overlapping segment | Correct, and as slow as without the second upload |
| | Edits from the fewest segments, and snapshots from each segment whose name has one (chosen) | Only buckets of 0.4.0 have more to read |
| The history at a time | The date of its first base | That is the time of an upload, up to minutes after the start |
| | A time of the revival in the configuration | Exact for new revivals only, so the next rule was needed anyway |
| | Compare the last changes of both histories up to that time (chosen) | It needs no field. If a revival has discarded archived changes, the times from those to the next change or upload fail, and the error names one that works |
| The changes that no owner has uploaded | Always have every owner upload | Wakes and writes for documents whose state is proven already |
| | Ask the owner for its last change, and have it upload only if the archive lacks that and has no later one (chosen) | It also detects a restore from a former bucket |
| The predecessor of a cluster | The age of the markers alone | A copy of the bucket would make a new cluster ignore its source, with exit status 0 |
| | A record by the restore, and otherwise the age only to choose between using and asking (chosen) | Read-only credentials cost a `--cluster-id` later |
| What the expiry verifies | Every object of the state | Reads each edited document daily |
| | The base and the segments that replace others (chosen) | Damage elsewhere affects the earlier objects equally |

## Cost

A restore of 30,000 documents of one 2 KB edit, from a directory into four nodes on four cores of a busy machine, in alternating runs: 61.9, 60.4 and 67.9 s with 0.4.0, and 57.1, 70.2 and 67.1 s afterwards.
The medians differ by 8%, which is within the spread. 100,000 documents were not measured.

## Tests

`TestArchiveMatchesItsModel` keeps the true state of a document at every seq and time, through large edits and snapshots, copies, fills, moves, restarts, revivals, an emptied bucket, the expiry and a deletion. It then removes, truncates or misplaces one object.
Its first 60 seeds found that a read at a time failed if the document's oldest snapshot was written again at the same seq. Seed 295 found that a later document was restored empty if a gap followed its empty first upload.
Seeds 1144 and 1176 found that the expiry deleted a base which a revived history still needed, so an earlier generation now expires only as a whole.
Seeds 1404 and 1462 restored a time at which the document had an edit that a revival later discarded, after that history had expired. They got the revived history's state, and [now get an error](../bugs/restore-after-expiry-of-revived-history.md).

The model has no second cluster and no change of the archivers, which only scripted tests cover.
