# A cache with a gap deleted saved content

**Found by** an independent test.

**Symptom.** One write of `y-indexeddb` exceeded the quota, and a later one fitted. After a reload, Tiptap deleted a saved quotation for every user. Without an editor, the provider sent the deletion of a replacement without its insertion.
When the browser cleared the site's data, the cache's listener threw, which ended the session.

**Cause.** `y-indexeddb` ignores a failed write. Yjs applies a later update's deletions even if its insertions must wait, and an editor deletes a parent that it finds empty.

**Fix.** The example's `cache.ts` writes in order, outside the listener, and stops at the first failure. The provider sends nothing while its `Y.Doc` has both pending insertions and a cache's deletions that the document lacks.
It reports `missing_yjs_dependency` and is not editable, because a deletion in a `Y.Doc` cannot be taken back.

**Cost.** After a failed write, the cache stays outdated until the next page load. A cache with half of a change that no other client completes must be cleared.

**Still open.** With plain `y-indexeddb`, a gap need leave no pending struct: the cache may lack only a neighbour of what a later update deletes. The editor's deletion then looks like a user's, so no provider can tell.

**Test.** "half of a change from a cache" in `sdk/typescript/test/yjs-editable.test.ts`, and the last two tests of `examples/tiptap/test/typing.test.ts`.
