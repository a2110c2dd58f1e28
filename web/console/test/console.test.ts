import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { createBrowserContext, launchBrowser } from "../../testing/browser.ts";
import { DevCluster, runCommand } from "../../testing/cluster.ts";
import { requireTokens } from "../../testing/token-server.ts";
import type { ClusterStatus } from "../src/api.ts";

let cluster: DevCluster;
let browser: Browser;

beforeAll(async () => {
  cluster = await DevCluster.start(["--sites", "5"]);
  browser = await launchBrowser();
});
afterAll(() => Promise.all([browser?.close(), cluster?.stop()]));

async function openConsole(site: string): Promise<Page> {
  const page = await (await createBrowserContext(browser)).newPage();
  await page.goto(cluster.getNode(site).admin_url);
  return page;
}

async function runBivane(...commandArguments: string[]): Promise<string> {
  const env = { BIVANE_URL: cluster.getNode("paris").client_url };
  const { stdout } = await runCommand(cluster.binaryPath, commandArguments, {
    cwd: cluster.directory,
    env,
  });
  return stdout.trim();
}

function pollFirstText(page: Page, selector: string) {
  return expect.poll(() => page.locator(selector).first().innerText());
}

test("finds documents and shows their moves, with IDs as text", async () => {
  const id = "team/<img src=x> & 東京?";
  await runBivane("doc", "append", id, "hello");
  await runBivane("doc", "move", id, "new-york");
  for (let index = 10; index < 35; index++) await runBivane("doc", "create", `notes-${index}`);
  const page = await openConsole("london");
  await pollFirstText(page, "#totals").toMatch(/Documents\s+26/);
  await pollFirstText(page, "#moves tbody tr").toMatch(/paris\s+new-york\s+move/);
  await page.getByRole("button", { name: id }).click();
  await pollFirstText(page, "#location").toMatch(/Owner\s+new-york/);
  expect(await page.locator("img").count()).toBe(0);

  const searchDocuments = async (prefix: string) => {
    await page.getByLabel("Document ID or prefix").fill(prefix);
    await page.keyboard.press("Enter");
  };
  await searchDocuments("notes-");
  await pollFirstText(page, "#matches").toMatch(/^notes-10[^]*notes-29\s+These are the first 20/);
  await searchDocuments("team/");
  await pollFirstText(page, "#location").toContain(id);
  await runBivane("doc", "create", "contract", "--residency", "europe");
  await searchDocuments("contract");
  await pollFirstText(page, "#location").toMatch(/Residency\s+europe/);
  await searchDocuments("missing");
  await pollFirstText(page, "#matches").toContain("No reachable document");
});

test("keeps the focus, the spaces of an ID and its location current", async () => {
  const id = " two  spaces";
  await runBivane("doc", "append", id, "hello");
  await runBivane("doc", "move", id, "new-york");
  const page = await openConsole("london");
  await page.locator("#moves").getByRole("button", { name: "two spaces" }).press("Enter");
  await pollFirstText(page, "#location dd").toBe(id);
  await pollFirstText(page, "#location").toMatch(/Owner\s+new-york/);

  const rowCount = await page.locator("#moves tbody tr").count();
  await runBivane("doc", "move", "notes-10", "frankfurt");
  await expect.poll(() => page.locator("#moves tbody tr").count()).toBeGreaterThan(rowCount);
  expect(await page.evaluate(() => document.activeElement!.textContent)).toBe(id);
  await runBivane("doc", "move", id, "london");
  await pollFirstText(page, "#location").toMatch(/Owner\s+london/);
  await runBivane("doc", "delete", id);
  await pollFirstText(page, "#location").toContain("deleted");
});

test("filters and sorts 303 sites of 8 nodes", async () => {
  const page = await openConsole("paris");
  const response = await fetch(`${cluster.getNode("paris").admin_url}/v1/status`);
  const status = (await response.json()) as ClusterStatus;
  const sites = Array.from({ length: 303 }, (_, index) => ({
    ...status.sites[index % 5]!,
    name: `site-${index}`,
    sessions: index,
  }));
  const nodes = sites.flatMap((site) =>
    Array.from({ length: 8 }, (_, index) => ({
      ...status.nodes[0]!,
      site: site.name,
      name: `${site.name}-${index}`,
    })),
  );
  await page.route("**/v1/status?*", (route) =>
    route.fulfill({ json: { ...status, sites, nodes } }),
  );
  await expect.poll(() => page.locator("#map circle").count()).toBe(303);
  await page.locator("#sites").getByRole("button", { name: "Sessions" }).click();
  await pollFirstText(page, "#sites tbody td").toBe("site-302");
  await page.getByLabel("Filter sites").fill("Site-17");
  expect(await page.locator("#sites tbody tr").count()).toBe(11);
  await page.getByRole("button", { name: "site-171" }).click();
  await pollFirstText(page, "#nodes tbody td").toBe("site-171-0");
  expect(await page.locator("#nodes tbody tr").count()).toBe(8);
});

test("asks for an admin token, and a monitor token reads only the metrics", async () => {
  const node = cluster.getNode("frankfurt");
  await runBivane("token", "keygen");
  await requireTokens(cluster, node, join(cluster.directory, "token.pub"));
  const monitorToken = await runBivane("token", "--all", "--permissions", "monitor");
  const headers = { Authorization: `Bearer ${monitorToken}` };
  expect((await fetch(`${node.admin_url}/metrics`)).status).toBe(401);
  expect((await fetch(`${node.admin_url}/metrics`, { headers })).status).toBe(200);
  expect((await fetch(`${node.client_url}/v1/docs/notes-10`, { headers })).status).toBe(403);

  const page = await openConsole("frankfurt");
  await page.getByLabel("Admin token").fill(monitorToken);
  await page.keyboard.press("Enter");
  await pollFirstText(page, "#failure").toContain('does not grant "admin"');
  await page
    .getByLabel("Admin token")
    .fill(await runBivane("token", "--all", "--permissions", "admin"));
  await page.keyboard.press("Enter");
  await pollFirstText(page, "#totals").toMatch(/Sites reachable\s+5 \/ 5/);

  // The other nodes serve again once no node has token keys.
  await cluster.killNode(node);
  await cluster.restartNode(node);
  for (const { admin_url } of cluster.nodes)
    await expect.poll(async () => (await fetch(`${admin_url}/readyz`)).status).toBe(200);
});

test("reports that its node is paused", async () => {
  const page = await openConsole("london");
  await pollFirstText(page, "#source").toContain("seen from london");
  process.kill(cluster.getNode("london").pid, "SIGSTOP");
  try {
    await expect.poll(() => page.locator("#failure").textContent()).toContain("out of date");
  } finally {
    process.kill(cluster.getNode("london").pid, "SIGCONT");
  }
  await expect.poll(() => page.locator("#failure").isHidden()).toBe(true);
});

test("lists a failed site first, and reports the failure of its own node", async () => {
  const [observer, failed] = [await openConsole("paris"), await openConsole("london")];
  await pollFirstText(failed, "#source").toContain("seen from london");
  await cluster.killNode(cluster.getNode("london"));
  await pollFirstText(observer, "#sites tbody tr").toMatch(/london[^]*unreachable/);
  await pollFirstText(failed, "#failure").toContain("cannot be refreshed");
  await cluster.restartNode(cluster.getNode("london"));
  await expect.poll(() => failed.locator("#failure").isHidden()).toBe(true);
});

test("lists a document without a reachable replica, with the nodes to bring back", async () => {
  const id = "<b>stranded</b>";
  await runBivane("doc", "create", id);
  const { replicas } = JSON.parse(await runBivane("doc", "locate", id, "--json")) as {
    replicas: { site: string; node: string }[];
  };
  const page = await openConsole("new-york");
  await pollFirstText(page, "#totals").toMatch(/Unavailable splits\s+0/);
  expect(await page.locator("#unavailable").isHidden()).toBe(true);
  for (const { site } of replicas) await cluster.killNode(cluster.getNode(site));
  for (const expected of [id, "unreachable", ...replicas.map(({ node }) => node)]) {
    await pollFirstText(page, "#unavailable tbody tr").toContain(expected);
  }
  await pollFirstText(page, "#unavailable p").toContain("home shards: 1,024");
  await pollFirstText(page, "#problems").toContain("needs 3 failure domains, and only 2");
});
