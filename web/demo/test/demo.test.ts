import { join } from "node:path";
import type { Browser, Locator, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser } from "../../testing/browser.ts";
import { DevCluster, repositoryDirectory } from "../../testing/cluster.ts";

/** Faster polling would occupy the page and add to the latency that it shows. */
const POLL_OPTIONS = { interval: 200 };

let cluster: DevCluster;
let browser: Browser;

beforeAll(async () => {
  cluster = await DevCluster.start();
  browser = await launchBrowser();
});
afterAll(() => Promise.all([browser?.close(), cluster?.stop()]));

async function openDemo(query = "", demoUrl = cluster.demoUrl) {
  const page = await (await createBrowserContext(browser)).newPage();
  await page.goto(demoUrl + query);
  const [left, right] = [page.locator(".pane.editor-0"), page.locator(".pane.editor-1")];
  await pollText(left, ".status").toBe("Saved");
  await expect.poll(() => readDocument(right)).toContain("Type in either editor");
  return { page, left, right };
}

function pollText(parent: Page | Locator, selector: string) {
  return expect.poll(() => parent.locator(selector).textContent(), POLL_OPTIONS);
}

/** Returns the text of the editor in `pane`, without the labels of remote cursors. */
function readDocument(pane: Locator): Promise<string> {
  return pane.locator(".cm-content").evaluate((content) => {
    const copy = content.cloneNode(true) as Element;
    for (const cursor of copy.querySelectorAll(".cm-ySelectionCaret")) cursor.remove();
    return Array.from(copy.children, (line) => line.textContent).join("\n");
  });
}

async function typeText(pane: Locator, text: string): Promise<void> {
  await pane.getByRole("textbox").press("ControlOrMeta+End");
  await pane.getByRole("textbox").pressSequentially(text);
}

test("shares text and cursors between two cities, and shows the ack latency", async () => {
  const { left, right } = await openDemo("?a=paris&b=tokyo");
  await typeText(left, "<b>Paris</b> ");
  await expect.poll(() => readDocument(right)).toContain("<b>Paris</b> ");
  await pollText(right, ".cm-ySelectionInfo").toBe("Editor A");
  await typeText(right, "東京");
  await expect.poll(() => readDocument(left)).toContain("<b>Paris</b> 東京");
  await pollText(left, ".cm-ySelectionInfo").toBe("Editor B");

  await pollText(right, ".status").toBe("Saved");
  const readLatency = async (pane: Locator) =>
    Number(await pane.locator(".latency strong").textContent());
  // The RTT between the two cities is 166 ms, so at least one is far from the owner.
  expect((await readLatency(left)) + (await readLatency(right))).toBeGreaterThan(80);
});

test("the history panel brings deleted text back to both editors", async () => {
  const { page, left, right } = await openDemo("?a=paris&b=tokyo");
  await typeText(left, "Valuable");
  await expect.poll(() => readDocument(right)).toContain("Valuable");
  const expected = await readDocument(right);
  await right.getByRole("textbox").press("ControlOrMeta+A");
  await right.getByRole("textbox").press("Backspace");
  await expect.poll(() => readDocument(left)).toBe("");
  const documentId = new URL(page.url()).searchParams.get("doc")!;
  const url = `${cluster.getNode("paris").client_url}/yjs/${documentId}`;
  expect((await fetch(url, { method: "POST" })).status).toBe(200);

  await left.getByRole("button", { name: "History" }).click();
  const dialog = page.getByRole("dialog");
  await pollText(dialog, "output").toMatch(/^After edit (\d+) of \1$/);
  await dialog.getByRole("slider").press("ArrowLeft");
  await pollText(dialog, "pre").toBe(expected);
  await dialog.getByRole("button", { name: "Restore this version" }).click();
  await expect.poll(() => readDocument(right)).toBe(expected);
  await expect.poll(() => dialog.isVisible()).toBe(false);
  expect(await readDocument(left)).toBe(expected);
});

test("the history panel gives up offline, and a closed one does not restore", async () => {
  const { page, left, right } = await openDemo();
  const dialog = page.getByRole("dialog");
  await typeText(left, "kept");
  await pollText(left, ".status").toBe("Saved");
  await left.getByRole("button", { name: "History" }).click();
  await pollText(dialog, "output").toMatch(/^After edit/);
  await dialog.getByRole("slider").press("ArrowLeft");
  await pollText(dialog, "pre").not.toContain("kept");
  await pollText(dialog, "output").toMatch(/^After edit/);
  const toggleOffline = () =>
    left.getByText("Offline", { exact: true }).first().dispatchEvent("click");
  await toggleOffline();
  await dialog.getByRole("button", { name: "Restore this version" }).click();
  await page.keyboard.press("Escape");
  await left.getByRole("button", { name: "History" }).click();
  await pollText(dialog, "output").toMatch(/^No answer/);
  await page.keyboard.press("Escape");
  await toggleOffline();
  await typeText(left, "!");
  await expect.poll(() => readDocument(right)).toContain("kept!");
  await left.getByRole("button", { name: "History" }).click();
  await pollText(dialog, "pre").toContain("kept!");
});

test("the owner and the replicas follow the editors on the tour", async () => {
  const { page, left } = await openDemo("?a=paris&b=london");
  await page.getByRole("button", { name: "Start world tour" }).click();
  for (const sites of ["(New York|Washington|Boston|Toronto)", "(Tokyo|Osaka|Seoul|Fukuoka)"]) {
    await pollText(page, "#owner").toMatch(new RegExp(sites));
    await pollText(page, "#replicas").toMatch(new RegExp(`^${sites}, ${sites}$`));
  }
  const getPosition = async (id: string) =>
    page
      .locator(`#world [data-id="${id}"]`)
      .evaluate((marker) => getComputedStyle(marker).transform);
  const owner = (await page.locator("#owner").innerText()).toLowerCase();
  await expect.poll(() => getPosition("owner")).toBe(await getPosition(`site-${owner}`));
  await expect.poll(() => readDocument(left), POLL_OPTIONS).toMatch(/Tokyo: .{38}/);
  // docs/images/demo.png is a copy of this file.
  await page.screenshot({ path: join(repositoryDirectory, "out/demo.png") });
});

test("a viewer does not hold the document", async () => {
  const { page, left, right } = await openDemo("?a=paris&b=paris");
  await pollText(page, "#owner").toBe("Paris");
  await left.getByRole("button", { name: "View only" }).click();
  await right.getByRole("combobox").selectOption("seoul");
  await pollText(page, "#owner").toBe("Seoul");
  await typeText(right, "from Seoul");
  await expect.poll(() => readDocument(left)).toContain("from Seoul");
});

test("offline edits are pending, and survive a reload", async () => {
  const { page, left, right } = await openDemo();
  const initialText = await readDocument(right);
  await left.getByRole("button", { name: "Offline" }).click();
  await typeText(left, "offline");
  await pollText(left, ".status").toBe("7 pending");
  expect(await readDocument(right)).toBe(initialText);

  await page.reload();
  for (const pane of [left, right]) {
    await expect.poll(() => readDocument(pane)).toBe(`${initialText}offline`);
    await pollText(pane, ".status").toBe("Saved");
  }
});

test("stores the emoji that an input method ends with", async () => {
  const { page, left, right } = await openDemo();
  const initialText = await readDocument(left);
  await typeText(left, "");
  const devtools = await page.context().newCDPSession(page);
  for (const text of ["かお", "😀", "😁", "🐁", "🐁🐀", "😀"]) {
    const selection = { selectionStart: text.length, selectionEnd: text.length };
    await devtools.send("Input.imeSetComposition", { text, ...selection });
    await expect.poll(() => readDocument(right)).toBe(initialText + text);
  }
  await devtools.send("Input.insertText", { text: "😁" });
  await pollText(left, ".status").toBe("Saved");
  expect(await readDocument(left)).toBe(`${initialText}😁`);
  await page.reload();
  await expect.poll(() => readDocument(right)).toBe(`${initialText}😁`);
});

test("a view-only pane does not undo", async () => {
  const { left } = await openDemo();
  await typeText(left, "typed");
  await left.getByRole("button", { name: "View only" }).click();
  await left.getByRole("textbox").press("ControlOrMeta+z");
  expect(await readDocument(left)).toContain("typed");
});

test("says that a document is deleted", async () => {
  const { page } = await openDemo();
  const documentId = new URL(page.url()).searchParams.get("doc")!;
  await fetch(`${cluster.getNode("paris").client_url}/v1/docs/${documentId}`, { method: "DELETE" });
  await pollText(page, "#epoch").toBe("the document is deleted");
  expect(await page.locator(".map-marker.owner, .map-marker.replica").count()).toBe(0);
});

test("does not write to a document of another format", async () => {
  const url = `${cluster.getNode("paris").client_url}/v1/docs/plain`;
  await fetch(`${url}/edits`, { method: "POST", body: "hello" });
  const page = await (await createBrowserContext(browser)).newPage();
  await page.goto(`${cluster.demoUrl}?doc=plain`);
  const pane = page.locator(".pane.editor-0");
  await typeText(pane, "before the sync");
  await pollText(pane, ".status").toBe("Read-only: not a Yjs document");
  await typeText(pane, "after it");
  expect(await readDocument(pane)).toBe("");
  expect(await (await fetch(url)).json()).toMatchObject({ seq: 1 });
});

test("fits a phone's width", async () => {
  const { page, left } = await openDemo("?a=unknown");
  await page.setViewportSize({ width: 390, height: 800 });
  await page.reload();
  await pollText(left, ".status").toBe("Saved");
  await expect.poll(() => page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
  await page.screenshot({ path: join(repositoryDirectory, "out/demo-phone.png"), fullPage: true });
});

test("editing continues when the owner's site is killed", async () => {
  const { page, left, right } = await openDemo("?a=boston&b=boston");
  await pollText(page, "#owner").toBe("Boston");
  await cluster.killNode(cluster.getNode("boston"));
  await typeText(left, "after the crash");
  await expect.poll(() => readDocument(right)).toContain("after the crash");
  await pollText(page, "#owner").toMatch(/New York|Washington|Toronto/);
  await pollText(left, ".connection").toMatch(/New York|Washington|Toronto/);
  await pollText(page, "#previous-owners").toBe("Boston (failed)");
  expect(await page.locator("#world .map-link.failover").count()).toBe(1);
  // A repair replaces the replica after 5 s.
  expect(await page.locator("#replicas").textContent()).not.toMatch(/Boston(?! \(down\))/);
  await page.screenshot({ path: join(repositoryDirectory, "out/demo-failover.png") });
});

test("marks the nodes of a document without a quorum as down", async () => {
  const { page } = await openDemo("?a=paris&b=paris");
  await pollText(page, "#owner").toBe("Paris");
  const documentId = new URL(page.url()).searchParams.get("doc")!;
  const response = await fetch(
    `${cluster.getNode("paris").client_url}/v1/docs/${documentId}/location`,
  );
  const { replicas } = (await response.json()) as { replicas: { site: string }[] };
  const pids = replicas
    .filter(({ site }) => site !== "paris")
    .map(({ site }) => cluster.getNode(site).pid);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  onTestFinished(() => pids.forEach((pid) => process.kill(pid, "SIGCONT")));
  await pollText(page, "#replicas").toMatch(/\(down\).*\(down\)/);
});

test("does not show a stopped cluster as live", async () => {
  const { page, left } = await openDemo();
  await pollText(page, "#epoch").toContain("epoch");
  const running = cluster.nodes.filter(({ site }) => site !== "boston");
  await Promise.all(running.map((node) => cluster.killNode(node)));
  await pollText(left, ".status").toBe("Offline");
  await pollText(page, "#epoch").toContain("does not answer");
});

test("works with --tokens, for its own documents only", async () => {
  const secured = await DevCluster.start(["--sites", "3", "--tokens"]);
  onTestFinished(() => secured.stop());
  expect((await fetch(`${secured.nodes[0]!.client_url}/v1/docs/notes`)).status).toBe(401);
  const { page } = await openDemo("", secured.demoUrl);
  await pollText(page, "#epoch").toContain("epoch");
  await page.goto(`${secured.demoUrl}?doc=notes`);
  await pollText(page, "#failure").toContain("opens only documents");
});
