import { join } from "node:path";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { Opened, type ClientMessage } from "../src/protocol.ts";
import { MockNode } from "./mock-node.ts";

/** The sites lie on a line, in this order. */
const SITE_NAMES = ["seed", "middle", "end"];
const SITE_SPACING_MS = 100;
const ACCESS_RTT_MS = 20;

let browser: Browser;
beforeAll(async () => void (browser = await launchBrowser()));
afterAll(() => browser?.close());

/** Loads a page at the last site, and waits until it has connected there. */
async function startTraveller() {
  const nodes = await Promise.all(SITE_NAMES.map((name) => MockNode.start(name)));
  const proxies = await Promise.all(
    nodes.map((node) => FaultProxy.start(node.describeSite().urls[0]!)),
  );
  onTestFinished(() => proxies.forEach((proxy) => proxy.close()));
  const messages: ClientMessage[] = [];
  for (const [index, node] of nodes.entries()) {
    node.sites = nodes
      .map((other, otherIndex) => ({
        ...other.describeSite(SITE_SPACING_MS * Math.abs(index - otherIndex)),
        urls: [proxies[otherIndex]!.url],
      }))
      .sort((first, second) => first.rttMs - second.rttMs);
    node.answerMessage = (message) => {
      messages.push(message);
      return message.open ? [{ opened: Opened.decode(new Uint8Array()) }] : [];
    };
  }
  const moveUser = (userIndex: number) => {
    for (const [index, proxy] of proxies.entries()) {
      proxy.rttMs = ACCESS_RTT_MS + SITE_SPACING_MS * Math.abs(index - userIndex);
    }
  };
  const page = await (await createBrowserContext(browser)).newPage();
  const pageUrl = await serveBundle(join(import.meta.dirname, "library-page"), "main.ts");
  const [connectedSites, socketUrls]: [string[], string[]] = [[], []];
  page.on("websocket", (socket) => socketUrls.push(socket.url()));
  await page.exposeFunction("reportConnect", (site: string) => connectedSites.push(site));
  const loadPage = async () => {
    await page.goto(pageUrl);
    await page.evaluate((url) => {
      const reportConnect = Reflect.get(window, "reportConnect") as (site: string) => void;
      // Periodic attempts must not hide a change that the client has missed.
      app.createClient({ urls: [url], returnIntervalMs: 600_000 });
      app.client.on("connect", ({ site }) => reportConnect(site));
      app.openDocument("notes");
    }, proxies[0]!.url);
  };
  const expectConnects = async (...sites: string[]) => {
    await expect.poll(() => connectedSites).toEqual(sites);
    connectedSites.length = 0;
  };
  moveUser(SITE_NAMES.length - 1);
  await loadPage();
  await expectConnects("seed", "end");
  return { page, proxies, messages, socketUrls, moveUser, loadPage, expectConnects };
}

test("a return visit starts at the stored site, and leaves it on another network", async () => {
  const { page, moveUser, loadPage, expectConnects } = await startTraveller();
  await loadPage();
  await expectConnects("end");
  // A page that is still measuring its RTT would notice the move, and store another site.
  await page.goto("about:blank");
  moveUser(1);
  await loadPage();
  await expectConnects("end", "middle");
});

test("a tab that wakes elsewhere finds its nearest site, whether or not its connection survives", async () => {
  const { page, proxies, moveUser } = await startTraveller();
  moveUser(0);
  for (const proxy of proxies) proxy.resetConnections();
  await expect.poll(() => page.evaluate(() => app.client.endpoint?.site)).toBe("seed");
  // Until its search has ended, the client takes "seed" for the site of a failover.
  const readStorage = () => page.evaluate(() => JSON.stringify(Object.values(localStorage)));
  await expect.poll(readStorage).toContain("seed");
  moveUser(1);
  await page.evaluate(() => dispatchEvent(new Event("online")));
  await expect.poll(() => page.evaluate(() => app.client.endpoint?.site)).toBe("middle");
});

test("after a black hole, a tab reconnects to its site, and has failed few WebSockets", async () => {
  const { page, proxies, socketUrls, expectConnects } = await startTraveller();
  // A handshake now outlasts the interval between two attempts, which must not cancel it.
  for (const proxy of proxies) proxy.rttMs += 400;
  const { connectionTimes } = proxies.at(-1)!;
  socketUrls.length = connectionTimes.length = 0;
  for (const proxy of proxies) proxy.mode = "drop-all";
  await page.evaluate(() => app.text.insert(0, "x"));
  await expect.poll(() => connectionTimes.length).toBeGreaterThan(8);
  expect(socketUrls.length).toBeLessThanOrEqual(4);
  for (const proxy of proxies) proxy.mode = "forward";
  await expectConnects("end");
});

test("an editor reports that its tab is hidden, also after a reconnect", async () => {
  const { page, proxies, messages } = await startTraveller();
  await page.evaluate(() => {
    Object.defineProperty(document, "visibilityState", { value: "hidden" });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await expect.poll(() => messages.some(({ setHidden }) => setHidden)).toBe(true);
  expect(messages.some(({ open }) => open?.hidden)).toBe(false);
  for (const proxy of proxies) proxy.resetConnections();
  await expect.poll(() => messages.some(({ open }) => open?.hidden)).toBe(true);
});
