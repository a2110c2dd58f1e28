/** Who sends the edits in IndexedDB, and when. */
import { join } from "node:path";
import type { Browser, BrowserContext, Page } from "playwright-core";
import { afterAll, beforeAll, beforeEach, expect, test } from "vitest";
import * as Y from "yjs";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { signToken } from "../../../web/testing/token-server.ts";
import type { ClientOptions } from "../src/index.ts";
import { selectSite, useCluster } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId, requireTokensAt, createAdminClient, readStoredText } =
  useYjsDocument(getCluster);
let browser: Browser;
let context: BrowserContext;
let pageUrl: string;

beforeAll(async () => {
  await requireTokensAt("paris");
  browser = await launchBrowser();
});
afterAll(() => browser?.close());
beforeEach(async () => {
  context = await createBrowserContext(browser);
  pageUrl = await serveBundle(join(import.meta.dirname, "library-page"), "main.ts");
});

/** Opens a tab with an offline client. With `user` null, its getToken fails. */
async function openPage(user: string | null = "alice", options?: ClientOptions): Promise<Page> {
  const page = await context.newPage();
  await page.goto(pageUrl);
  await signIn(page, user);
  await page.evaluate((overrides) => app.createClient({ sites: [], ...overrides }), {
    ...options,
    subject: options?.subject ?? user ?? "alice",
  });
  return page;
}

async function signIn(page: Page, sub: string | null, permission = "write"): Promise<void> {
  const token = sub ? await signToken({ sub, prefix: "", permissions: [permission] }) : undefined;
  await page.evaluate((value) => (app.token = value), token);
}

function connectPage(page: Page): Promise<void> {
  return page.evaluate((sites) => app.client.setSites(sites), selectSite(getCluster()));
}

function openDocument(page: Page, documentId = getDocumentId()): Promise<void> {
  return page.evaluate((id) => app.openDocument(id), documentId);
}

/** Connects `page`, waits until its document is saved, and returns the text. */
async function saveDocument(page: Page): Promise<string> {
  await connectPage(page);
  return page.evaluate(async () => {
    await app.provider.waitSynced();
    await app.provider.waitSaved();
    return app.text.toJSON();
  });
}

function pollBatchCount(page: Page) {
  return expect.poll(() => page.evaluate(() => app.countBatches()));
}

/** Leaves the text "draft" in the store, and closes `page`. */
async function leaveDraft(page: Page): Promise<void> {
  await page.evaluate((id) => app.openDocument(id, "draft"), getDocumentId());
  await pollBatchCount(page).toBe(1);
  await page.close();
}

/** Resolves when the connected `page` has scanned the store, and sent what it may of the document. */
async function waitForBackgroundJob(page: Page): Promise<void> {
  const batchCount = await page.evaluate(() => app.countBatches());
  await page.evaluate((id) => {
    app.openDocument(id, "marker");
    app.provider.destroy();
  }, getDocumentId());
  await expect.poll(readStoredText).toContain("marker");
  await pollBatchCount(page).toBeLessThanOrEqual(batchCount);
}

test("sends the edits of a document that the user has left, whatever their size", async () => {
  const page = await openPage();
  await page.evaluate((id) => {
    app.openDocument(id, "first ");
    app.text.insert(6, "x".repeat(4_500_000));
    app.text.insert(app.text.length, " last");
    app.provider.destroy();
  }, getDocumentId());
  await connectPage(page);
  await expect.poll(async () => (await readStoredText()).length).toBe(4_500_011);
  await pollBatchCount(page).toBe(0);
});

test("an edit that was sent just before its provider was destroyed is stored once", async () => {
  const page = await openPage();
  await openDocument(page);
  await saveDocument(page);
  await page.evaluate(() => {
    app.text.insert(0, "draft");
    app.provider.destroy();
    app.client.setSites([]);
  });
  await pollBatchCount(page).toBe(1);
  await connectPage(page);
  await pollBatchCount(page).toBe(0);
  const reader = createAdminClient();
  expect([(await reader.read(getDocumentId())).seq, await readStoredText()]).toEqual([1, "draft"]);
});

test("sends a stored update whose client_seq its provider had used for another", async () => {
  await leaveDraft(await openPage());
  const page = await openPage();
  await openDocument(page);
  await saveDocument(page);
  await page.evaluate(() => {
    app.client.setSites([]);
    for (const word of [" two", " three"]) app.text.insert(app.text.length, word);
    app.provider.destroy();
  });
  await connectPage(page);
  await expect.poll(readStoredText).toBe("draft two three");
});

test("a connected tab sends the edits of one that closes", async () => {
  const page = await openPage();
  await openDocument(page);
  await saveDocument(page);
  await leaveDraft(await openPage());
  await page.waitForFunction(() => app.text.toJSON() === "draft");
});

test("a large paste survives an immediate reload", async () => {
  const page = await openPage();
  await openDocument(page);
  await page.locator("html").press("a");
  const reloaded = page.waitForEvent("load");
  // The user takes longer to confirm than the write does.
  const observer = await openPage();
  page.on(
    "dialog",
    (dialog) =>
      void pollBatchCount(observer)
        .toBe(1)
        .then(() => dialog.accept()),
  );
  await page.evaluate(async () => {
    await app.provider.waitSaved();
    app.text.insert(0, "x".repeat(6_000_000));
    setTimeout(() => location.reload());
  });
  await reloaded;
  await openDocument(observer);
  expect((await saveDocument(observer)).length).toBe(6_000_000);
});

test("typing after a terminal error stays in the store", async () => {
  const page = await openPage();
  await signIn(page, "alice", "read");
  await openDocument(page);
  await expect(saveDocument(page)).rejects.toThrow();
  await page.evaluate(() => app.text.insert(0, "draft"));
  await pollBatchCount(page).toBe(1);
  await page.close();
  await connectPage(await openPage());
  await expect.poll(readStoredText).toBe("draft");
});

test.each(["has a token", "had one in an earlier page", "is named by an option"])(
  "only its author sees and sends a draft, if the author %s",
  async (situation) => {
    if (situation === "had one in an earlier page") {
      const earlierPage = await openPage();
      await openDocument(earlierPage);
      await saveDocument(earlierPage);
      await earlierPage.close();
    }
    const subject = situation === "is named by an option" ? "alice" : undefined;
    await leaveDraft(await openPage(situation === "has a token" ? "alice" : null, { subject }));

    const otherPage = await openPage("bob");
    await openDocument(otherPage);
    expect(await saveDocument(otherPage)).toBe("");
    await waitForBackgroundJob(otherPage);
    expect(await readStoredText()).toBe("marker");

    await connectPage(await openPage());
    await expect.poll(readStoredText).toContain("draft");
  },
);

test("an edit before a user's first token is not attributed to the previous user", async () => {
  await leaveDraft(await openPage());
  const page = await openPage("bob");
  await connectPage(page);
  await page.evaluate(() => {
    const delayedToken = new Promise((resolve) => setTimeout(resolve, 500, app.token));
    Object.assign(app, { token: delayedToken });
  });
  await waitForBackgroundJob(page);
  expect(await readStoredText()).toBe("marker");
});

test("leaves the edits of another cluster's client alone", async () => {
  const otherCluster = await MockNode.start("staging");
  await leaveDraft(await openPage("alice", { sites: [otherCluster.describeSite()] }));
  const page = await openPage();
  await connectPage(page);
  await waitForBackgroundJob(page);
  expect(await readStoredText()).toBe("marker");
});

test.each(["alice", "bob"])(
  "erases the draft of a deleted document when %s connects",
  async (user) => {
    const admin = createAdminClient();
    await admin.create(getDocumentId());
    await leaveDraft(await openPage());
    await admin.delete(getDocumentId());
    const page = await openPage(user);
    await connectPage(page);
    await pollBatchCount(page).toBe(0);
  },
);

test("sends the edits that the first release stored", async () => {
  const source = new Y.Doc();
  const updates: number[][] = [];
  source.on("update", (update) => updates.push([...update]));
  for (const word of ["copied", "written "]) source.getText().insert(0, word);
  const page = await openPage();
  await page.evaluate(
    async ({ id, updates: [written = [], copied = []] }) => {
      const key = [id, 1, "old-client"];
      const transaction = (await app.openDatabase()).transaction("edits", "readwrite");
      transaction
        .objectStore("edits")
        .put([{ clientSeq: 1, data: Uint8Array.from(written) }], [key, 1]);
      const copy = JSON.stringify([[2, btoa(String.fromCharCode(...copied))]]);
      localStorage.setItem(`bivane:"bivane-edits/1":${JSON.stringify([key, 2])}`, copy);
    },
    { id: getDocumentId(), updates },
  );
  await openDocument(page);
  expect([await saveDocument(page), await readStoredText()]).toEqual(
    Array(2).fill("written copied"),
  );
});

test("opens the database again after a failure, and writes with strict durability", async () => {
  const page = await openPage();
  const durability = await page.evaluate(async (id) => {
    // Version 1 cannot be opened while version 2 exists.
    const request = indexedDB.open("bivane-edits", 2);
    await new Promise((resolve) => (request.onsuccess = resolve));
    request.result.close();
    app.openDocument(id);
    await app.provider.waitSaved();
    await new Promise((resolve) => (indexedDB.deleteDatabase("bivane-edits").onsuccess = resolve));
    return new Promise((resolve) => {
      IDBTransaction.prototype.commit = function () {
        resolve(this.durability);
      };
      app.text.insert(0, "draft");
    });
  }, getDocumentId());
  expect(await page.evaluate(() => app.warningCodes)).toContain("store_failed");
  expect(durability).toBe("strict");
  await pollBatchCount(page).toBe(1);
});
