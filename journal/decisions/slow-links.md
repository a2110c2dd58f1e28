# Large transfers on slow client links

## Problem

A 5 MB document takes 40 s at 1 Mbit/s. Five separate rules cut or delayed such a transfer:

1. A browser's WebSocket reports only whole messages, so a large page looked like a silent node.
2. Requests in TypeScript, and each step of `bivane doc`, ended after 30 s.
3. Both libraries moved to a nearer site in the middle of a message.
4. A node required 64 KiB of progress in 10 s, but the kernel wakes a writer only when a third of the send buffer is free.
   This one was found by reading the code.
5. Base64 makes an HTTP page a third larger.

## Options for the browser

| option | result |
|---|---|
| Double the timeout after each silence (the first release) | Each attempt starts again. Unfinished after 100 s and 7 connections |
| A protocol message for a part of a snapshot | Not built. It does not cover a large edit, or many small ones in one frame |
| Fetch large pages over HTTP, which shows progress | Not built. It needs a second connection, and ordering between the two |
| Cut the byte stream into WebSocket messages of 8 KiB | Chosen. The writer does it without a copy, and it covers every message |

## Design

A connection is transferring while a large message is incomplete, and for 5 s after the last sign of slow progress. For an
upload that sign is the node's `Pong` with nonce 0. Meanwhile a ping may take 5 s, no timeout of a request fires, and no
other connection replaces it. A large frame that arrives within 100 ms leaves no such state. Otherwise every busy client,
whose frames are large because they are batched, would fail over in 5 s instead of 300 ms.

## Measurements

Random bytes, one run each on a busy machine, through a proxy that passes 125,000 bytes a second each way.

| transfer of 5 MB | first release | now |
|---|---|---|
| TypeScript opens a snapshot, in Node | unfinished after 100 s | 41 s, one connection |
| The same in Chromium | | 41 s, one connection |
| Chromium appends two edits | | 41 s, one connection |
| TypeScript opens, or appends, 5,000 edits | | 42 s, one connection |
| `bivane doc read`, `bivane doc snapshot` | fail after 30 s | 41 s |
| `curl --compressed` reads the snapshot | | 41 s |
| `curl` without gzip | | 54 s |

## What was missed at first

With all five rules changed, Chromium's upload still took 60 s. The page that returns an edit to its author overtook the
ack, which then waited for that download. The gateway now holds such a page until the result is queued. A 4 MB
`bivane doc append` then still took 65 s, because the result and the page shared one WebSocket message, which the Go
library decodes only as a whole. A large message now gets its own, and the command takes 32 s.
