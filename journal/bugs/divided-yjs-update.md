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
| Parts that are each a state that the document once had | Rejected by reasoning, and not run. A snapshot has neither the boundaries of its changes nor the content that they deleted, so a causally complete prefix can show a parent without its required children. One change can also exceed 30 s alone. |
| Keepalives between the fragments of one message | Impossible. WebSocket allows only control frames there, and y-websocket does not see those. |
| Always one message | Atomic for every receiver, but a download of over 30 s never ends, because y-websocket reconnects. |
| One message, and parts for every client after that has failed | Built first, and replaced. It still lost content, as described below. |
| One message, and parts after a failure only where no other provider can do harm | Chosen. |

Every update is now one message. A node remembers the downloads that got no receipt. Only when the same Yjs client returns 25 s or more after
the start of one does it get parts, cut for the state vector of that connection, and the last part is never divided. The races of a page load are over by then.

That was not enough. Tiptap with y-websocket and y-indexeddb downloaded 1.3 MB in parts. A second tab then opened, and passed its older
cache to the first. That released pending parts, and the editor deleted a saved heading. No real dependency can prevent this, because another
provider can deliver each of them. An invented one would spread, because `Y.encodeStateAsUpdate` includes pending structs.

So there are parts in only two cases. If the client lacks one author's insertions and the document has no deletions, an early release
applies everything at once. Otherwise the application must declare with `single_provider=true` that nothing else adds content.

## Cost

**With default parameters, y-websocket never finishes a download of over 30 s** of a document with deletions or several authors. The same holds for its
reference server. `TestSlowClientWithDefaultParametersGetsMessagesThatFitItsTimeout` is expected to fail. With `single_provider`, such a download wastes its first
30 s, at each node that the client tries.

## Tests

`tools/yjs-replay/test/downloads.test.ts` checks after every message that a real client has a state that the document once had, over seeded
client IDs, sizes, deletions and caches. `internal/format/yjs/test/division.test.ts` checks the parts in the same way.
The case "another provider that adds content during a repeated download" applies older states between the messages.
`TestLargeChangeIsOneMessage` and `TestRepeatedDownloadIsWholeWhenAnotherProviderAddsContent` cover the choice between one message and parts.
