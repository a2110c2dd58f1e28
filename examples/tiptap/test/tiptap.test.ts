import { join } from "node:path";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFailed, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { TokenServer } from "../../../web/testing/token-server.ts";
import { Deployment } from "./deployment.ts";
import { EditorPage } from "./editor-page.ts";
import { Scenario } from "./scenario.ts";

const FIRST_SEED = Number(process.env.TIPTAP_FIRST_SEED ?? 0);
const SEED_COUNT = Number(process.env.TIPTAP_SEED_COUNT ?? 2);
const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => FIRST_SEED + index);
/** The user of each tab. All tabs are in one browser profile. */
const TAB_USERS = [["alice"], ["alice", "bob"], ["alice"], ["alice", "alice"]];

const deployment = new Deployment();
let browser: Browser;

beforeAll(async () => {
  await deployment.start();
  browser = await launchBrowser();
});
afterAll(() => Promise.all([browser?.close(), deployment.stop()]));

test.each(SEEDS)("what says Saved is stored, with seed %i", { timeout: 900_000 }, async (seed) => {
  const tokenServer = await TokenServer.start();
  onTestFinished(() => tokenServer.close());
  tokenServer.lifetimeSeconds = 3;
  deployment.setLinkSpeed(Infinity, 0);
  const documentId = `tiptap-${seed}`;
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.ts");
  const context = await createBrowserContext(browser);
  const contactedHosts = new Set<string>();
  const recordUrl = (url: string) => contactedHosts.add(new URL(url).host);
  context.on("request", (request) => recordUrl(request.url()));
  context.on("page", (page) => page.on("websocket", (socket) => recordUrl(socket.url())));
  const editors: EditorPage[] = [];
  for (const user of TAB_USERS[seed % TAB_USERS.length]!) {
    const query = new URLSearchParams({ doc: documentId, user, tokenUrl: tokenServer.url });
    for (const { url } of deployment.proxies) query.append("url", url);
    editors.push(await EditorPage.open(context, `${pageUrl}/?${query}`));
  }

  const scenario = new Scenario(seed, documentId, editors, deployment, tokenServer);
  context.on("console", (message) => {
    if (message.type() === "warning") scenario.log.push(`  ${message.text()}`);
  });
  context.on("weberror", (event) => scenario.log.push(`  ${event.error().stack}`));
  onTestFailed(() => console.log(scenario.log.join("\n")));
  await scenario.runSteps();
  expect(scenario.comparisonCount).toBeGreaterThan(editors.length);
  // A connection to a node itself would bypass the network faults.
  for (const url of [pageUrl, tokenServer.url]) contactedHosts.delete(new URL(url).host);
  expect(contactedHosts.size).toBeGreaterThan(0);
  for (const { url } of deployment.proxies) contactedHosts.delete(new URL(url).host);
  expect([...contactedHosts]).toEqual([]);
  await deployment.runAsAdmin((client) => client.delete(documentId));
});
