import { join } from "node:path";
import { Client } from "@bivane/client";
import { YjsProvider } from "@bivane/client/yjs";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { DevCluster } from "../../../web/testing/cluster.ts";

let cluster: DevCluster;
let browser: Browser;

beforeAll(async () => {
  cluster = await DevCluster.start(["--sites", "3"]);
  browser = await launchBrowser();
});
afterAll(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Opens the example, whose WebSockets work only while `network.isOnline` is set. */
async function openExample(documentId: string, network = { isOnline: true }): Promise<Page> {
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.ts");
  const page = await (await createBrowserContext(browser)).newPage();
  await page.routeWebSocket(/./, (socket) => {
    if (!network.isOnline) return socket.close();
    const server = socket.connectToServer();
    socket.onMessage((message) => network.isOnline && server.send(message));
  });
  const query = new URLSearchParams({ url: cluster.nodes[0]!.client_url, doc: documentId });
  await page.goto(`${pageUrl}?${query}`);
  await pollStatus(page).toBe("Saved");
  await page.getByRole("textbox").focus();
  return page;
}

function pollStatus(page: Page) {
  return expect.poll(() => page.getByRole("status").textContent());
}

async function readStoredXml(documentId: string): Promise<string> {
  const [client, doc] = [new Client({ urls: [cluster.nodes[1]!.client_url] }), new Y.Doc()];
  onTestFinished(() => client.close());
  await new YjsProvider(client, documentId, doc, { readOnly: true }).waitSynced();
  return doc.getXmlFragment("default").toJSON();
}

test("emoji that share their high surrogate are stored as they are typed", async () => {
  const page = await openExample("emoji");
  const { keyboard } = page;
  await keyboard.insertText("👍");
  await page.evaluate(() => void window.example.editor.commands.setTextSelection(1));
  for (const emoji of ["😁", "😂"]) await keyboard.insertText(emoji);
  await keyboard.press("Backspace");
  await keyboard.insertText("😃");
  await pollStatus(page).toBe("Saved");
  expect(await readStoredXml("emoji")).toBe("<paragraph>😁😃👍</paragraph>");
});

test("an offline page whose cache shows a block that it has replaced is read-only until the sync", async () => {
  const network = { isOnline: true };
  const page = await openExample("outdated", network);
  await page.keyboard.type("draft");
  await pollStatus(page).toBe("Saved");
  // The cache misses all later changes, as when its disk is full.
  await page.evaluate(() => window.example.cache.destroy());
  await page.keyboard.type(" saved");
  await pollStatus(page).toBe("Saved");
  network.isOnline = false;
  await page.keyboard.press("ControlOrMeta+Alt+1");
  await expect.poll(() => page.locator("main h1").count()).toBe(1);

  await page.reload();
  await expect.poll(() => page.evaluate(() => window.example?.provider.state.pendingCount)).toBe(1);
  const textbox = page.getByRole("textbox");
  expect(await textbox.locator("p").textContent()).toBe("draft");
  expect(await textbox.getAttribute("contenteditable")).toBe("false");
  await pollStatus(page).toContain("read-only");
  network.isOnline = true;
  await pollStatus(page).toBe("Saved");
  await textbox.click();
  await page.keyboard.press("End");
  await page.keyboard.type(" typed");
  await pollStatus(page).toBe("Saved");
  expect(await readStoredXml("outdated")).toBe('<heading level="1">draft saved typed</heading>');
});

test("a viewer whose editor changes the document does not wait for a save", async () => {
  const url = cluster.nodes[0]!.client_url;
  const client = new Client({ urls: [url] });
  onTestFinished(() => client.close());
  // Tiptap deletes an element that its schema lacks.
  await client.updateYDoc("viewed", (doc) => {
    doc.getXmlFragment("default").push([new Y.XmlElement("paragraph"), new Y.XmlElement("widget")]);
  });
  const page = await (await createBrowserContext(browser)).newPage();
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.ts");
  await page.goto(`${pageUrl}?${new URLSearchParams({ url, doc: "viewed", readOnly: "" })}`);
  await pollStatus(page).toBe("Read-only");
  await page.getByRole("textbox").click();
  const getRefusal = () => window.example.provider.state.refusal?.code;
  await expect.poll(() => page.evaluate(getRefusal)).toBe("read_only");
  await pollStatus(page).toBe("Read-only");
});

test("an invalid document ID is shown as an error", async () => {
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.ts");
  const page = await (await browser.newContext()).newPage();
  onTestFinished(() => page.context().close());
  const query = new URLSearchParams({ url: cluster.nodes[0]!.client_url, doc: "" });
  await page.goto(`${pageUrl}?${query}`);
  await pollStatus(page).toMatch(/^documentId must be/);
});

test("a failed write of the cache leaves no gap, with which a reload would delete a saved block", async () => {
  const page = await openExample("gap");
  await page.evaluate(
    () => void window.example.editor.commands.setContent("<blockquote><p>first</p></blockquote>"),
  );
  await pollStatus(page).toBe("Saved");
  await page.evaluate(async () => {
    const { editor, cache } = window.example;
    // A transaction on the same store follows the earlier writes.
    const waitForWrites = () =>
      new Promise((resolve) => {
        const transaction = cache.db!.transaction("updates");
        transaction.objectStore("updates").count().onsuccess = () => setTimeout(resolve);
      }).catch(() => {});
    await waitForWrites();
    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with a store as `this`.
    const { add } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.add = function (value: Uint8Array) {
      const request = add.call(this, value);
      if (value.length > 1000) this.transaction.abort();
      return request;
    };
    editor.commands.insertContentAt(8, `<p>${"x".repeat(2000)}</p>`);
    await waitForWrites();
    editor.commands.deleteRange({ from: 1, to: 8 });
    await waitForWrites();
  });
  await pollStatus(page).toBe("Saved");
  const expectedXml = await readStoredXml("gap");
  await page.reload();
  await page.waitForFunction(() => window.example);
  await pollStatus(page).toBe("Saved");
  expect(await readStoredXml("gap")).toBe(expectedXml);
});

test("typing is saved after the cache's database has closed", async () => {
  const page = await openExample("cleared");
  await page.evaluate(() => window.example.cache.db!.close());
  await page.keyboard.insertText("typed");
  await expect.poll(() => readStoredXml("cleared")).toContain("typed");
});
