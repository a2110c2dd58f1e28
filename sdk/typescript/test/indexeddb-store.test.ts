/** The order and completeness of the edits in IndexedDB, with several tabs, reloads and a full quota. */
import type { Page } from "playwright-core";
import { beforeEach, describe, expect, test } from "vitest";
import { selectSite } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";
import { countBatches, listWarnings, useBrowserProfile } from "./store-fixtures.ts";

const {
  getCluster,
  getDocumentId,
  startClient,
  openPage,
  openSession,
  connectPage,
  saveSession,
  readTexts,
} = useBrowserProfile();

/** Leaves `texts` in the store as one more queue, and closes `page`. */
async function leaveQueue(page: Page, texts: string[]): Promise<void> {
  const batchCount = await countBatches(page);
  await openSession(page, texts);
  await expect.poll(() => countBatches(page)).toBe(batchCount + 1);
  await page.close();
}

function fillQuota(page: Page): Promise<void> {
  return page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("injected failure", "QuotaExceededError");
    };
  });
}

test.each([
  ["pagehide", null],
  ["visibilitychange", null],
  ["pagehide", "alice"],
])("an edit from a listener of %s survives, with the user %s", async (eventName, user) => {
  const page = await openPage(user);
  await openSession(page, ["typed"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  await page.evaluate(async (name) => {
    const store = (await app.openDatabase()).transaction("edits", "readwrite").objectStore("edits");
    const blockStore = () => void (store.count().onsuccess = blockStore);
    blockStore();
    addEventListener(name, () => window.session.submit(new TextEncoder().encode("flushed")));
  }, eventName);
  await page.reload();
  await startClient(page);
  await openSession(page);
  await saveSession(page);
  expect(await readTexts()).toEqual(["typed", "flushed"]);
});

describe("localStorage is full and IndexedDB is busy at an unload", () => {
  let texts: string[];
  beforeEach(async () => {
    const page = await openPage();
    await openSession(page);
    await page.evaluate(async () => {
      const store = (await app.openDatabase())
        .transaction("edits", "readwrite")
        .objectStore("edits");
      const blockStore = () => void (store.count().onsuccess = blockStore);
      blockStore();
      Storage.prototype.setItem = () => {
        throw new DOMException("injected failure", "QuotaExceededError");
      };
      addEventListener("pagehide", () => window.session.submit(new TextEncoder().encode("last")));
    });
    await page.reload();
    await startClient(page);
    await openSession(page);
    await saveSession(page);
    texts = await readTexts();
  });
  test.fails("an edit from pagehide survives", () => expect(texts).toEqual(["last"]));
});

test("an edit survives from a listener of pagehide that is older than the client", async () => {
  const page = await openPage(null);
  await page.reload();
  await page.evaluate(() =>
    addEventListener("pagehide", () => window.session.submit(new TextEncoder().encode("flushed"))),
  );
  await startClient(page, null);
  await openSession(page);
  await page.evaluate(async () => {
    const store = (await app.openDatabase()).transaction("edits", "readwrite").objectStore("edits");
    const blockStore = () => void (store.count().onsuccess = blockStore);
    blockStore();
  });
  await page.reload();
  await startClient(page);
  await openSession(page);
  await saveSession(page);
  expect(await readTexts()).toEqual(["flushed"]);
});

test("a page that is too busy to take a lock in time still sends stored edits first", async () => {
  await leaveQueue(await openPage(), ["stored"]);
  const page = await openPage();
  await page.evaluate(() => {
    const requestLock = navigator.locks.request.bind(navigator.locks);
    // The timer of each request expires before the page runs the task of its grant.
    navigator.locks.request = ((name: string, options: LockOptions, callback: () => unknown) =>
      requestLock(
        name,
        { ...options, signal: options.signal && AbortSignal.abort() },
        callback,
      )) as typeof requestLock;
  });
  await openSession(page, ["new"]);
  await expect.poll(() => countBatches(page)).toBe(2);
  await saveSession(page);
  expect(await readTexts()).toEqual(["stored", "new"]);
});

test("a second tab sends the stored edits before its own, while the first is offline", async () => {
  await leaveQueue(await openPage(), ["stored"]);
  const offlinePage = await openPage();
  await openSession(offlinePage);
  await offlinePage.waitForFunction(() => window.session.state.pendingCount === 1);
  const page = await openPage();
  await openSession(page, ["new"]);
  await saveSession(page);
  expect(await readTexts()).toEqual(["stored", "new"]);
  await saveSession(offlinePage);
  expect(await readTexts()).toEqual(["stored", "new"]);
});

test("a connected tab sends the stored edits that an offline tab has claimed", async () => {
  await leaveQueue(await openPage(), ["stored"]);
  const offlinePage = await openPage();
  await openSession(offlinePage);
  await offlinePage.waitForFunction(() => window.session.state.pendingCount === 1);
  await connectPage(await openPage());
  await expect.poll(() => readTexts()).toEqual(["stored"]);
});

test("queues of one millisecond keep their order", async () => {
  const texts = Array.from({ length: 12 }, (_, index) => String(index));
  const page = await openPage();
  await page.evaluate(() => void (Date.now = () => 1000));
  await page.evaluate(
    (parameters) => {
      for (const text of parameters.texts) {
        const session = app.client.open(parameters.id);
        session.submit(new TextEncoder().encode(text));
        session.close();
      }
    },
    { id: getDocumentId(), texts },
  );
  await openSession(page);
  await saveSession(page);
  expect(await readTexts()).toEqual(texts);
});

test("queues keep their order if the clock goes back", async () => {
  for (const time of [3000, 2000, 1000]) {
    const page = await openPage();
    await page.evaluate((value) => void (Date.now = () => value), time);
    await leaveQueue(page, [String(time)]);
  }
  await connectPage(await openPage());
  await expect.poll(() => readTexts()).toEqual(["3000", "2000", "1000"]);
});

test("a full store sends its edits, and those that it could only copy", async () => {
  const page = await openPage();
  await openSession(page, ["written"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  await fillQuota(page);
  await page.evaluate(() => window.session.submit(new TextEncoder().encode("copied")));
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  await page.reload();
  await fillQuota(page);
  await startClient(page);
  await openSession(page, ["new"]);
  await saveSession(page);
  expect(await readTexts()).toEqual(["written", "copied", "new"]);
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
});

test("the copies at unload end before the first edit that exceeds the quota", async () => {
  const page = await openPage();
  page.on("dialog", (dialog) => void dialog.accept());
  await fillQuota(page);
  await openSession(page, ["first", "x".repeat(4_000_000), "last"]);
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  await page.reload();
  await startClient(page);
  await openSession(page);
  await saveSession(page);
  expect(await readTexts()).toEqual(["first"]);
});

test("a page frees localStorage of the copies of a document that it does not open", async () => {
  const page = await openPage();
  await fillQuota(page);
  await openSession(page, ["copied"]);
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  await page.reload();
  const countCopies = () => page.evaluate(() => localStorage.length);
  expect(await countCopies()).toBe(1);
  await startClient(page);
  await openSession(page, [], `${getDocumentId()}/other`);
  await expect.poll(countCopies).toBe(0);
  await connectPage(page);
  await expect.poll(() => readTexts()).toEqual(["copied"]);
});

test("the browser asks before an unload whose copy localStorage cannot take", async () => {
  const page = await openPage();
  await fillQuota(page);
  await openSession(page, ["small"]);
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  const isPrevented = await page.evaluate(() => {
    Storage.prototype.setItem = () => {
      throw new DOMException("injected failure", "QuotaExceededError");
    };
    return !dispatchEvent(new Event("beforeunload", { cancelable: true }));
  });
  expect(isPrevented).toBe(true);
});

test.each(["is another site of the cluster", "has left the cluster"])(
  "a client sends edits whose first URL %s",
  async (situation) => {
    const cluster = getCluster();
    const sites =
      situation === "has left the cluster"
        ? [(await MockNode.start("removed")).describeSite(), ...selectSite(cluster)]
        : selectSite(cluster, "frankfurt");
    const page = await openPage("alice", { sites });
    await page.evaluate(() => app.client.setSites([]));
    await leaveQueue(page, ["stored"]);
    await connectPage(await openPage());
    await expect.poll(() => readTexts()).toEqual(["stored"]);
  },
);

test("a client warns of edits whose cluster it cannot identify", async () => {
  const sites = [(await MockNode.start("staging")).describeSite()];
  await leaveQueue(await openPage("alice", { sites }), ["stored"]);
  const page = await openPage();
  await connectPage(page);
  await expect.poll(() => listWarnings(page)).toContain("other_cluster");
  expect(await readTexts()).toEqual([]);
});

test("a connection that the browser has ended without an event is opened again", async () => {
  const page = await openPage();
  await openSession(page, ["first"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  await page.evaluate(() => {
    const { transaction } = IDBDatabase.prototype; // eslint-disable-line @typescript-eslint/unbound-method
    IDBDatabase.prototype.transaction = function (...parameters) {
      IDBDatabase.prototype.transaction = transaction;
      this.close();
      return transaction.apply(this, parameters);
    };
    window.session.submit(new TextEncoder().encode("second"));
    return new Promise((resolve) => setTimeout(resolve, 100));
  });
  await expect.poll(() => countBatches(page)).toBe(2);
  expect(await listWarnings(page)).toEqual([]);
});

test("pending edits are stored again after the site's data is cleared", async () => {
  const page = await openPage();
  await openSession(page, ["first"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  const debugSession = await page.context().newCDPSession(page);
  const { origin } = new URL(page.url());
  await debugSession.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
  await page.evaluate(() => window.session.submit(new TextEncoder().encode("second")));
  await expect.poll(() => page.evaluate(async () => (await indexedDB.databases()).length)).toBe(1);
  await expect.poll(() => countBatches(page)).toBe(2);
  await page.close();
  await connectPage(await openPage());
  await expect.poll(() => readTexts().catch(() => [])).toEqual(["first", "second"]);
});

test("every tab stores its pending edits again after the site's data is cleared", async () => {
  const pages = [await openPage(), await openPage()];
  const documentIds = [getDocumentId(), `${getDocumentId()}/other`];
  for (const [index, page] of pages.entries())
    await openSession(page, ["first"], documentIds[index]);
  await expect.poll(() => countBatches(pages[0]!)).toBe(2);
  const debugSession = await pages[0]!.context().newCDPSession(pages[0]!);
  const { origin } = new URL(pages[0]!.url());
  await debugSession.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
  for (const page of pages)
    await page.evaluate(() => window.session.submit(new TextEncoder().encode("second")));
  await expect.poll(() => countBatches(pages[0]!)).toBe(4);
  for (const page of pages) await page.close();
  await connectPage(await openPage());
  for (const id of documentIds) await expect.poll(() => readTexts(id)).toEqual(["first", "second"]);
});

test("edits that a closed provider has left in memory prompt, and precede those of the next", async () => {
  const page = await openPage();
  const isUnloadPrevented = () =>
    page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await page.evaluate((id) => {
    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with a store as `this`.
    const { put } = IDBObjectStore.prototype;
    const throwQuotaError = () => {
      throw new DOMException("injected failure", "QuotaExceededError");
    };
    IDBObjectStore.prototype.put = function (batch: { data: Uint8Array }[], key) {
      return batch.some(({ data }) => data.length > 1000)
        ? throwQuotaError()
        : put.call(this, batch, key);
    };
    Storage.prototype.setItem = throwQuotaError;
    app.openDocument(id, "x".repeat(2000));
  }, getDocumentId());
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  await page.evaluate(() => app.provider.destroy());
  await expect.poll(() => page.evaluate(() => app.client.exportStoredEdits())).toHaveLength(1);
  expect(await isUnloadPrevented()).toBe(true);

  await page.evaluate((id) => app.openDocument(id), getDocumentId());
  await expect.poll(() => page.evaluate(() => app.text.length)).toBe(2000);
  await page.evaluate(() => ((app.warningCodes.length = 0), app.text.insert(2000, "caption")));
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  expect(await countBatches(page)).toBe(0);
  await connectPage(page);
  await page.evaluate(() => app.provider.waitSaved());
  await expect.poll(isUnloadPrevented).toBe(false);
});

test("a session is not saved while a copy waits for a database that does not open", async () => {
  const page = await openPage();
  await fillQuota(page);
  await openSession(page, ["copied"]);
  await page.reload();
  await page.evaluate(() => {
    indexedDB.open = () => {
      throw new DOMException("injected failure", "UnknownError");
    };
  });
  await startClient(page);
  await openSession(page);
  await expect.poll(() => listWarnings(page)).toContain("store_failed");
  expect(await page.evaluate(() => window.session.state.isSaved)).toBe(false);
  await page.evaluate(() => Reflect.deleteProperty(indexedDB, "open"));
  await saveSession(page);
  expect(await readTexts()).toEqual(["copied"]);
});
