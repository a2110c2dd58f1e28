import { join } from "node:path";
import type { Page, Route } from "playwright-core";
import { beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { DevCluster } from "../../../web/testing/cluster.ts";

async function startExample() {
  const cluster = await DevCluster.start(["--sites", "3"]);
  onTestFinished(() => cluster.stop());
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.tsx");
  return async (
    user: string,
    runLoad = (_page: Page, loadPage: () => Promise<unknown>) => loadPage(),
  ) => {
    const page = await (await createBrowserContext(browser)).newPage();
    await runLoad(page, () =>
      page.goto(`${pageUrl}?${new URLSearchParams({ url: cluster.nodes[0]!.client_url, user })}`),
    );
    const textbox = page.getByRole("textbox");
    const pollStatus = () => expect.poll(() => page.getByRole("status").textContent());
    await pollStatus().toBe("Saved");
    return {
      cluster,
      page,
      textbox,
      pollStatus,
      pollText: () => expect.poll(() => textbox.textContent()),
    };
  };
}

test("Lexical editors share text and cursors, and React shows what is saved", async () => {
  const openEditor = await startExample();
  const first = await openEditor("first-user");
  await first.textbox.pressSequentially("one");
  await first.pollStatus().toBe("Saved");
  const second = await openEditor("second-user");
  await second.pollText().toBe("one");
  await first.page.keyboard.type(" two");
  await second.pollText().toBe("one two");
  await second.page.getByText("first-user").waitFor({ state: "attached" });

  await first.page.evaluate(() => window.lexicalProvider.disconnect());
  await first.page.keyboard.type(" three");
  await first.pollStatus().toBe("Offline, with unsaved changes");
  await second.page.getByText("first-user").waitFor({ state: "detached" });
  await second.pollText().toBe("one two");
  await first.page.evaluate(() => window.lexicalProvider.connect());
  await first.pollStatus().toBe("Saved");
  await second.pollText().toBe("one two three");

  await first.page.reload();
  await first.pollText().toBe("one two three");
  expect(await first.textbox.locator("p").count()).toBe(1);
});

/** Returns the number of deletions that a key causes at a caret that predates the text. */
async function typeAtEarlyCaret(hasPlugin: boolean): Promise<number> {
  const openEditor = await startExample();
  const first = await openEditor("first-user");
  await first.textbox.pressSequentially("saved");
  await first.pollStatus().toBe("Saved");

  const second = await openEditor("second-user", async (page, loadPage) => {
    if (!hasPlugin) await page.route("**/main.js", removePlugin);
    let isOnline = false;
    await page.routeWebSocket(/./, (socket) =>
      isOnline ? socket.connectToServer() : socket.close(),
    );
    await loadPage();
    await page.getByRole("textbox").click({ position: { x: 1, y: 5 }, force: true });
    isOnline = true;
  });
  await second.pollText().toBe("saved");
  const deletions = await first.page.evaluateHandle(() => {
    const counter = { count: 0 };
    window.lexicalProvider.doc.on("afterTransaction", ({ deleteSet }) => {
      counter.count += deleteSet.clients.size;
    });
    return counter;
  });
  await second.page.keyboard.type("x");
  await first.pollText().toBe("xsaved");
  return (await deletions.jsonValue()).count;
}

async function removePlugin(route: Route): Promise<void> {
  const response = await route.fetch();
  const declaration = "function NormalizeSelectionPlugin() {";
  const body = (await response.text()).replace(declaration, "$& return null;");
  await route.fulfill({ response, body });
}

test("a key at a caret that predates the text deletes no saved text", async () => {
  expect(await typeAtEarlyCaret(true)).toBe(0);
});

describe("an application lacks NormalizeSelectionPlugin", () => {
  let deletionCount: number;
  beforeEach(async () => void (deletionCount = await typeAtEarlyCaret(false)));
  test.fails("that key deletes no saved text", () => expect(deletionCount).toBe(0));
});

test("emoji that share their high surrogate reach another editor as they are typed", async () => {
  const openEditor = await startExample();
  const first = await openEditor("first-user");
  const { keyboard } = first.page;
  await first.textbox.focus();
  await keyboard.insertText("👍");
  await first.pollText().toBe("👍");
  await keyboard.press("Home");
  for (const emoji of ["😁", "😂"]) await keyboard.insertText(emoji);
  await keyboard.press("Backspace");
  await keyboard.insertText("😃");
  await first.pollText().toBe("😁😃👍");
  await first.pollStatus().toBe("Saved");
  await (await openEditor("second-user")).pollText().toBe("😁😃👍");
});

test("the editor is read-only once its changes cannot be saved", async () => {
  const { cluster, textbox, pollStatus } = await (await startExample())("first-user");
  await fetch(`${cluster.nodes[0]!.client_url}/v1/docs/lexical-example`, { method: "DELETE" });
  await pollStatus().toContain("Not saved");
  await expect.poll(() => textbox.getAttribute("contenteditable")).toBe("false");
});
