# One copy for an open and the move that follows

## Problem

An editor who opens a distant document makes it move. The old site sent the content once for the open, and once more to each of the three
new replicas, all over the long path and through the uplink that its own typists use.

## Options

| option | copies | outcome |
|---|---|---|
| The target relays one stream to its followers | 2 | Built. A move without an open, or after a reconnect, sends one copy. |
| The open's reply has no content, and the target serves the open from its new replica | 1 | Not built. The open would wait for the move's admission and rate limit, and a move that starts later still costs two copies. |
| The stream omits what the target's cache has | 1 | Built, on top of the relay. |

The owner omits content if the target has read the whole document within the cache's lifetime. That is only a guess. If it is wrong, the
target's cache fetches the content, as it does for any reader. Each such log entry carries a checksum, because it is about to become the
copy of every replica. After any refusal, the owner falls back to one complete stream for each member, which continues where the relay ended.

Repairs do not use the relay, because their new members need not be near each other.

## Results

These are the document's bytes from the old region to the new one in the simulator, divided by the size of its data.

| document | copies |
|---|---|
| A snapshot of 3 MB | 1.004 |
| Edits of 300 KB and a snapshot of 100 KB, moved 10 s after the open | 1.006 |
| 5,000 edits of 200 bytes | 1.11, with the edits' metadata and the entries' keys and checksums |

At a limited `transfer_mbit`, a move now takes the time of two copies at the target instead of three at the owner. Moves of documents
up to 100 KB are no faster: `follow_ms` had a p90 of 890 ms before and 888 ms after.

## What failed

- The first relay passed each retransmitted chunk on again, so a transfer whose connection was reset repeatedly did not finish. It now
  remembers which chunks it has.
- It also acknowledged the lowest progress of its members, so one empty member would have made the others receive everything again.
  Members with different progress now get their own streams.
