import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { DevCluster, runCommand } from "../../../web/testing/cluster.ts";
import { startNginx } from "../../../web/testing/nginx.ts";
import { getTokenFlags, signToken } from "../../../web/testing/token-server.ts";

const DOCUMENT_ID = "team//a/../é?#%";
const LARGE_TEXT_LENGTH = 2_000_000;

test("deploy/nginx.conf serves a site whose nodes advertise only its URL", async () => {
  const cluster = await DevCluster.start(["--sites", "3", "--nodes-per-site", "3"]);
  onTestFinished(() => cluster.stop());
  const nodes = cluster.nodes.filter(({ site }) => site === "paris");
  const { url, certificatePath } = await startNginx(
    cluster.directory,
    nodes.map((node) => node.client_url),
  );
  const flags = [...(await getTokenFlags(cluster)), "--client-advertise", url];
  for (const node of nodes) {
    await cluster.killNode(node);
    await cluster.restartNode(node, flags);
  }
  const token = await signToken({ prefix: "", permissions: ["read", "write", "snapshot"] });

  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(await serveBundle(join(import.meta.dirname, "library-page"), "main.ts"));
  const parameters = { url, token, documentId: DOCUMENT_ID };
  await page.evaluate(({ url, token, documentId }) => {
    const content = `connect-src ${url} ${url.replace("http", "ws")}`;
    const policy = { httpEquiv: "Content-Security-Policy", content };
    document.head.append(Object.assign(document.createElement("meta"), policy));
    app.token = token;
    app.createClient({ urls: [url] });
    app.openDocument(documentId);
  }, parameters);
  const saveText = (length: number) =>
    page.evaluate(async (length) => {
      app.text.insert(0, "x".repeat(length));
      await app.provider.waitSaved();
      return app.client.endpoint!;
    }, length);
  const { node: firstNode } = await saveText(LARGE_TEXT_LENGTH);
  await cluster.killNode(nodes.find(({ name }) => name === firstNode)!);
  expect(await saveText(1)).toMatchObject({ site: "paris", url });

  const text = await page.evaluate(
    ({ url, documentId }) => app.readThroughNearestSite([url], documentId),
    parameters,
  );
  expect(text).toHaveLength(LARGE_TEXT_LENGTH + 1);
  const snapshotBytes = await page.evaluate(
    async ([documentId, length]) => {
      const { seq } = await app.client.open(documentId).append(new Uint8Array());
      await app.client.writeSnapshot(documentId, seq, new Uint8Array(length));
      return (await app.client.read(documentId)).snapshot?.data.length;
    },
    [`${DOCUMENT_ID}/plain`, LARGE_TEXT_LENGTH] as const,
  );
  expect(snapshotBytes).toBe(LARGE_TEXT_LENGTH);
  // A browser sends the cookies of a parent domain, and nginx's default buffers refuse 8 KiB of them.
  const headers = { Cookie: `session=${"x".repeat(12_000)}` };
  expect((await page.request.get(`${url}/v1/sites`, { headers })).status()).toBe(200);
  const command = ["site", "nearest", "--url", url, "--ca-file", certificatePath];
  expect((await runCommand(cluster.binaryPath, command)).stdout).toBe(`${url}\n`);

  const readLog = (name: string) => readFile(join(cluster.directory, `bivane-${name}.log`), "utf8");
  await expect.poll(() => readLog("access")).toContain("/yjs/");
  expect((await readLog("access")) + (await readLog("error"))).not.toContain(token);
});
