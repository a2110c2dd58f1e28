/** The standby connection and createYjsWebSocketClass in Chromium, with and without nginx. */
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { DevCluster, type ClusterNode } from "../../../web/testing/cluster.ts";
import { startNginx } from "../../../web/testing/nginx.ts";
import type { Site } from "../src/index.ts";

const DOCUMENT_ID = "notes";

/** Opens a page that has only the APIs of the oldest supported browsers. */
async function openPage(sites: Site[], token: string): Promise<Page> {
  const browser = await launchBrowser();
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  onTestFinished(async () => {
    await browser.close();
    expect(errors).toEqual([]);
  });
  await page.addInitScript(
    "delete AbortSignal.any; delete URL.canParse; delete URL.parse; delete Promise.withResolvers;",
  );
  await page.goto(await serveBundle(join(import.meta.dirname, "library-page"), "main.ts"));
  await page.evaluate(
    ([sites, token, documentId]) => {
      app.token = token;
      app.createClient({ sites });
      app.openWithEachProvider(documentId);
    },
    [sites, token, DOCUMENT_ID] as const,
  );
  return page;
}

/** Types one character with each provider, and waits until all have `expectedLength` and know that it is saved. */
async function typeAndWait(page: Page, expectedLength: number): Promise<void> {
  await page.evaluate(() => app.docs.forEach((doc) => doc.getText().insert(0, "x")));
  const getState = () => ({
    lengths: app.docs.map((doc) => doc.getText().length),
    isSaved: app.provider.state.isSaved && !app.hocuspocus.hasUnsyncedChanges,
  });
  // The providers' own timeouts are 30 s.
  await expect
    .poll(() => page.evaluate(getState), { timeout: 20_000 })
    .toEqual({ lengths: Array(3).fill(expectedLength), isSaved: true });
}

async function countStandbys(nodes: ClusterNode[], token: string): Promise<number> {
  const counts = nodes.map(async ({ admin_url }) => {
    const response = await fetch(`${admin_url}/metrics`, {
      headers: { Authorization: `Bearer ${token}` },
    });
    return Number(/^bivane_gateway_standby_connections\S* (\d+)/m.exec(await response.text())![1]);
  });
  return (await Promise.all(counts)).reduce((sum, count) => sum + count);
}

function pauseNode({ pid }: ClusterNode): void {
  process.kill(pid, "SIGSTOP");
  onTestFinished(() => void process.kill(pid, "SIGCONT"));
}

async function startCluster(nodesPerSite: number) {
  const cluster = await DevCluster.start([
    "--sites",
    "4",
    "--nodes-per-site",
    String(nodesPerSite),
    "--tokens",
  ]);
  onTestFinished(() => cluster.stop());
  const token = await cluster.createToken(["--all", "--permissions", "admin"]);
  const listNodes = (name: string) => cluster.nodes.filter(({ site }) => site === name);
  return { cluster, token, listNodes };
}

test("each provider leaves a paused node through the standby connection", async () => {
  const { cluster, token, listNodes } = await startCluster(1);
  const sites = ["paris", "london"].map((name) => ({
    name,
    urls: [cluster.getNode(name).client_url],
  }));
  const page = await openPage(sites, token);
  await typeAndWait(page, 3);
  await expect.poll(() => countStandbys(listNodes("london"), token)).toBe(1);
  pauseNode(cluster.getNode("paris"));
  await typeAndWait(page, 6);
  expect(await page.evaluate(() => [app.client.endpoint?.site, app.closeCount])).toEqual([
    "london",
    0,
  ]);
});

test("behind nginx, each provider leaves a paused node, and does not wait for its handshake", async () => {
  const { cluster, token, listNodes } = await startCluster(3);
  const sites: Site[] = [];
  for (const name of ["paris", "london"]) {
    const directory = join(cluster.directory, name);
    await mkdir(directory);
    const { url } = await startNginx(
      directory,
      listNodes(name).map((node) => node.client_url),
    );
    sites.push({ name, urls: [url] });
  }
  const page = await openPage(sites, token);
  await typeAndWait(page, 3);
  await expect.poll(() => countStandbys(listNodes("london"), token)).toBe(1);
  const getEndpoint = () => page.evaluate(() => app.client.endpoint!);
  const pauseNodeIf = (matches: (node: ClusterNode) => boolean) =>
    pauseNode(cluster.nodes.find(matches)!);
  const first = await getEndpoint();
  pauseNodeIf(({ name }) => name === first.node);
  await typeAndWait(page, 6);

  // nginx keeps passing new connections to a paused node, whose kernel accepts them.
  const second = await getEndpoint();
  pauseNodeIf(({ name, site }) => site === second.site && name !== second.node);
  for (const length of [9, 12]) {
    await page.evaluate((documentId) => app.openWithEachProvider(documentId), DOCUMENT_ID);
    await typeAndWait(page, length);
  }
});
