/** YjsProvider beside plain y-indexeddb, in a browser. */
import { expect, test } from "vitest";
import { useBrowserProfile } from "./store-fixtures.ts";

const { getDocumentId, openPage } = useBrowserProfile();

test.each(["before", "after"])(
  "a cache that loads %s its provider exists lacks the deletions that follow a failed write",
  async (order) => {
    const page = await openPage();
    const errors: Error[] = [];
    page.on("pageerror", (error) => errors.push(error));
    const cachedText = await page.evaluate(
      async ({ documentId, isLoadedFirst }) => {
        const cache = app.openCache(documentId);
        if (isLoadedFirst) await cache.whenSynced;
        app.attachProvider(documentId, cache.doc);
        const database = (await cache.whenSynced).db!;
        // A transaction on the same store follows the earlier writes.
        const waitForWrites = () =>
          new Promise((resolve) => {
            database.transaction("updates").objectStore("updates").count().onsuccess = resolve;
          });
        // The key 1 has the state at the load. A full quota also aborts a write after its request has succeeded.
        const abortPaste = ({ target }: Event) => {
          const { result, transaction } = target as IDBRequest<unknown>;
          if (result !== 3 || transaction!.mode !== "readwrite") return;
          database.removeEventListener("success", abortPaste, true);
          transaction!.abort();
        };
        database.addEventListener("success", abortPaste, true);
        app.text.insert(0, "first");
        app.text.insert(5, " paste");
        // The write of the first deletion starts before the failure is known.
        for (let count = 0; count < 2; count++) {
          app.text.delete(0, 1);
          await waitForWrites();
        }
        return (await app.openCache(documentId).whenSynced).doc.getText().toJSON();
      },
      { documentId: getDocumentId(), isLoadedFirst: order === "before" },
    );
    expect([cachedText, errors]).toEqual(["first", []]);
  },
);
