# A reload with offline edits deleted saved content

## Who found it

A model acting as an independent tester.

## How it showed

In Tiptap with a `YjsProvider` and a history of more than one page, a user changed a quotation offline and reloaded. The saved
quotation was deleted for everybody, and `isSaved` was true.

## Cause

The provider applied stored updates as soon as it had claimed them, and each page as it arrived. Yjs applies a delete set as soon as
it has the deleted items, while insertions wait for their dependencies. After the first page, the quotation had lost its paragraph and
lacked the heading that replaced it. The editor deleted the empty quotation, and the provider saved that.

## Fix

`RestoredUpdates` holds stored updates, and applies the longest prefix of each queue whose dependencies the `Y.Doc` has. The pages
of a download are applied together with them, in one transaction.

Checking dependencies alone is not enough. An update that only deletes names nothing but the deleted item, so it can be applied before
the page with the sibling that its author saw. Before the sync, a queue therefore stops at its first deletion of saved content, unless its session was
never opened and so saw nothing from the document. Storing a state vector with each update would give the exact condition, but costs
one entry for each past author with every keystroke, and the released stores have none. A queue has only its hash.

The same mistake was in the sender. It encoded a transaction while an observer's transaction had already changed the `Y.Doc`, so the
first edit could carry a tombstone without its replacement. It now encodes all transactions of one call together.

## Cost

An editor shows a long history only after its last page. The first version also stopped at deletions within a draft, which
[lost new typing](offline-reload-shows-old-draft.md).

## Test

`sdk/typescript/test/yjs-restored.test.ts` has a seeded property test against the `yjs` package, which observes the author and a
viewer after every transaction, and "a stored deletion waits for the pages with the content that its author saw".
`yjs-order.test.ts` has the case with an observer.
