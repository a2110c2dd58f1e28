import { IndexeddbPersistence, PREFERRED_TRIM_SIZE, storeState } from "y-indexeddb";
import * as Y from "yjs";

/**
 * Returns a y-indexeddb cache for the empty `doc` that has no gap: it writes an update only after the earlier ones, and
 * stops at the first failure. y-indexeddb itself skips a failed write. The next page would then show a later deletion
 * without the content beside it, and an editor deletes a parent that it finds empty, for every user.
 */
export function openCache(name: string, doc: Y.Doc): IndexeddbPersistence {
  const cache = new IndexeddbPersistence(name, doc);
  let unwritten: Uint8Array[] = [];
  let writes: Promise<unknown> = cache.whenSynced;

  const writeUpdates = async () => {
    const update = Y.mergeUpdates(unwritten);
    unwritten = [];
    const transaction = cache.db!.transaction("updates", "readwrite");
    transaction.objectStore("updates").add(update);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(new Error("the write was aborted"));
    });
    if (++cache._dbsize >= PREFERRED_TRIM_SIZE) await storeState(cache);
  };

  doc.off("update", cache._storeUpdate);
  // The cache's destroy removes the listener of this name.
  cache._storeUpdate = (update, origin) => {
    if (origin === cache || unwritten.push(update) > 1) return;
    writes = writes.then(writeUpdates);
    writes.catch(() => cache.destroy());
  };
  doc.on("update", cache._storeUpdate);
  return cache;
}
