# Large edits in small, paced parts

## Problem

An edit of 4 MiB was one log entry, and a snapshot was written in [parts of 1 MiB](large-snapshots.md). The event loop copies an
entry about seven times, and every other document's sync waits for it. A RAM disk showed the same delays, so the copies mattered
as much as the sync.

Method: four nodes with two processors each on an 8-core VM, without emulated distances. A typist edits another document at the
first node every 20 ms. One client writes 120 edits of 4 MiB there, one after the other, and then three snapshots of 120 MB. It reads
those at the fourth node. The table has the typist's p99 and maximum in ms, with one pair for each run.

| load | disk | before | after |
|---|---|---|---|
| None | real | 8/11, 9/9, 5/5 | 4/5 |
| 4 MiB edits | real | 96/116, 26/42, 54/65 | 12/22 |
| | RAM | 65/83 | 4/9 |
| Writes of snapshots | real | 58/269, 54/65, 40/113 | 19/26 |
| | RAM | 68/308 | 7/40 |
| Reads of snapshots | real | 16/118, 61/78, 12/18 | 7/7 |
| | RAM | 26/156 | 3/3 |

The writer pays for this. On the RAM disk its edits took 82 ms each instead of 52, and its snapshots 2.0 s instead of 1.5 to 1.7.
On the real disk the typist is still 8 to 15 ms above normal, against a goal of 5. The four nodes shared that disk.

## Options

- Staging every edit above 128 KiB like a snapshot was not built. Later appends of the same client would overtake it, a conditional
  append would lose its reservation, and a refused edit would leave its parts in the log.
- Waiting for each part's commit was not built. An edit would take 32 round trips of the quorum.
- Chosen: the owner orders the edit at once, and puts its parts directly before it in the pipeline. A document proposes 128 KiB every
  2 ms, without waiting for commits. Staging writes 1 MiB of such parts for each commit, as it did before.

Two smaller changes were measured only together with this one. An upload's buffer now grows in chunks, because the runtime cannot
interrupt one copy of 64 MB. The cache allocates the buffer of a large snapshot outside the event loop.

## Formats

A large edit uses the `LargeEdit` record that Yjs changes above 4 MiB already had. The size of the parts is not stored, because only
one power of two fits their number and their total. A client's window holds the hash of a large edit's digest, but format 2 and a
restore hold that of its bytes, so a retry may match either.

## Frames

A snapshot or a large edit that entered at another node reached its owner in one frame of up to 128 MiB. The link now sends such a payload
in fragments of 64 KiB before its request. Only the first edit of an append is divided, so a frame can still have about 4 MiB. An edit above
512 KiB is no longer pushed. Subscribed sites read it in chunks, which costs them one round trip. Neither change was timed.
