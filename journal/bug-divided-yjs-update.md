# A divided Yjs update showed half of a change

A model acting as an independent tester found this.

## How it showed

Opening a document in Tiptap with y-websocket deleted saved quotations for everybody. It took one image of 1 MiB, or 330 KB of text
with 6,000 past authors on a slow link. An observer also saw a map without a value while a value of 200 KB was replaced.

## Cause

Every update above 128 KiB was sent in parts, of which Yjs should apply none before the last. But the last part, with the deletions and
each author's first element, was itself divided when it was large. Yjs applies deletions at once, and y-prosemirror deletes a node whose
required children are missing.

## Fix

No division is safe for every receiver. Yjs applies a piece as soon as the receiver has its author's earlier elements, and a receiver may
have any prefix of those.

| Option | Result |
|---|---|
| Only keep the last part whole | Rejected. A cache that loads after sync step 1 still releases pending parts. |
| A placeholder struct in front of each author's pieces, which depends on an ID that comes last | Rejected from the source of Yjs, and not run. One of length 1 can replace the real element when pending updates merge, and one of length 0 is dropped from them. |
| Always one message | Atomic for every receiver, but a download of over 30 s never ends, because y-websocket reconnects. |
| One message, and parts only after that has failed | Chosen. |

Every update is now one message. A node remembers the downloads that got no receipt. Only when the same Yjs client returns 25 s or more after
the start of one does it get parts, cut for the state vector of that connection, and the last part is never divided. The races of a page load are over by then.

What remains: a second provider that adds part of the same content during such a download releases pending parts.
`TestDownloadInPartsStaysPendingWhenAnotherProviderAddsContent` is expected to fail for that reason. Removing the call of `sendPieces` closes
this gap, at the price of the third option.

## Cost

A download of over 30 s wastes its first 30 s, at each node that the client tries. A client without an awareness state never gets parts.

## Tests

`tools/yjs-replay/test/downloads.test.ts` checks after every message that a real client has a state that the document once had, over seeded
client IDs, sizes, deletions and caches. `internal/format/yjs/test/division.test.ts` checks the parts in the same way.
`TestLargeChangeIsOneMessage` covers the choice between the two.
