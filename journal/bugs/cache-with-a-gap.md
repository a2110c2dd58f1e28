# A cache with a gap deleted saved content

**Found by** an independent test.

**Symptom.** One write of `y-indexeddb` exceeded the quota, and a later one fitted. After a reload, Tiptap deleted a saved quotation for every user. Without an editor, the provider sent the deletion of a replacement without its insertion.
When the browser cleared the site's data, the cache's listener threw, which ended the session.

**Cause.** `y-indexeddb` ignores a failed write. Yjs applies a later update's deletions even if its insertions must wait, and an editor deletes a parent that it finds empty.

**Fix.** The example's `cache.ts` writes in order, outside the listener, and stops at the first failure. The provider sends nothing while its `Y.Doc` has both pending insertions and a cache's deletions that the document lacks.
It reports `missing_yjs_dependency` and is not editable, because a deletion in a `Y.Doc` cannot be taken back.

**Cost.** After a failed write, the cache stays outdated until the next page load. A cache with half of a change that no other client completes must be cleared.

**The second fix.** An application with plain `y-indexeddb` was still exposed, so `YjsProvider` now guards the caches of its `Y.Doc`s (`cache-guard.ts`). After an aborted write it aborts each later write of a single update,
from a listener on the cache's database. It uses no private field of `y-indexeddb`. A cache that loads later is the origin of its transaction. For one that has loaded already, the guard watches `IDBDatabase.prototype.transaction` during the next update.
Repairing the editor's deletion at the sync was rejected: the cache stores that deletion too, and after a second reload it looks like a user's.

**Still open.** A cache that an earlier library or another provider has written may have a gap already, and that need leave no pending struct: it may lack only a neighbour of what a later update deletes.
The `Y.Doc` and the document then equal those of a user who has deleted the parent while a colleague inserted into it, so no provider or node can tell.

**Test.** `sdk/typescript/test/yjs-cache.test.ts`, "half of a change from a cache" in `yjs-editable.test.ts`, and the last two tests of `examples/tiptap/test/typing.test.ts`.
