# Large snapshots in parts

## Problem

A snapshot may have 128 MiB, and it was one log entry. Writing it stalled the disk of all three replicas
for longer than the 500 ms that counts as hung. The owner failed over, the router sent the request
again, and each attempt stored another copy.

Method: `bivane dev --sites 4` on a busy 32-core VM with one real disk; 30 edits of 4 MB, then a PUT of
a 120 MB random snapshot and two GETs, while another document is edited every 20 ms.

| design | PUT | other document's longest ack | follower's peak RSS | data on disk |
|---|---|---|---|---|
| One entry | 45.8, 18.4, 9.4 s | 2.9, 5.1, 2.7 s | 2.5 to 3.7 GB | 705 to 831 MB |
| Parts of 1 MiB (chosen) | 3.8, 5.1, 3.7, 3.3, 2.9 s | 116, 74, 501, 66, 53 ms | 0.26 GB | 244 to 256 MB |

## Options

- Splitting values inside the store would bound Pebble's blocks, but the entry would still be one sync,
  one frame and several whole copies on the event loop.
- Parts from the gateway would also bound the owner's memory, but need upload state that survives
  failover.
- Chosen: the owner writes one part at a time, between edits, and a last entry lists their log indexes.
  Parts mean nothing before it, so a failover needs no clean-up. Other snapshots wait meanwhile, because
  their truncation could remove the parts. A transfer moves the parts as ordinary entries.

The owner and the entry node still hold the whole snapshot: 0.4 to 0.6 GB at the peak.

## Reading

Joining the parts in one turn delayed the other document by 263 and 325 ms, close to the time at which
peers suspect a node. Reading one part in each turn gave 119, 128 and 130 ms, and concurrent readers
share one copy. The reply to another node is still encoded in one turn.
