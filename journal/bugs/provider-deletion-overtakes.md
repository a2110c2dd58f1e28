# In a full document, the provider's deletion overtook a waiting paste

## Who found it

A model acting as an independent tester.

## How it showed

Alice pasted a paragraph into a quotation of a full document, and deleted the quotation's old paragraph. Bob's editor saw an empty
quotation and deleted it, with the paste that was still waiting. `isSaved` became true.

## Cause

After a refusal, the provider kept sending updates that only delete, to make room.

## Fix

Nothing overtakes a refused change. A second after the last deletion the provider uploads the whole queue as one edit, as it did
before. A node judges that edit by the compacted size, so the deletions need not be stored first.

A client without the document made the same mistake between stored queues: it sent a later session's queue after an earlier one had been
refused. It now uploads the later queue together with the refused ones, unless those lack a dependency and so were never shown.

Sending only deletions from other parents than those of the waiting insertions would still show states that their author never had,
such as a paragraph that was cut and not yet pasted.

## Cost

While a user's change does not fit, that user's deletions make no room for other users.

## Test

"a deletion waits behind a refused insertion" in `sdk/typescript/test/yjs-order.test.ts`, and "a client without the
document lets no queue overtake a refused one" in `yjs-restored.test.ts`. The test of a full document in
`yjs-large.test.ts` required the ack of such a deletion, and now requires that the document is unchanged.
