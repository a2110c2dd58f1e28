import { randomUUID } from "node:crypto";
import { join } from "node:path";
import type { Browser, BrowserContext, Page } from "playwright-core";
import { afterAll, beforeAll, beforeEach } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { requireTokens, signToken } from "../../../web/testing/token-server.ts";
import type { ClientOptions } from "../src/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

/** Gives each test of the current file a browser profile and a document. Paris requires tokens. */
export function useBrowserProfile() {
  const getCluster = useCluster();
  let browser: Browser;
  let context: BrowserContext;
  let pageUrl: string;
  let documentId: string;

  beforeAll(async () => {
    await requireTokens(getCluster(), getCluster().getNode("paris"));
    browser = await launchBrowser();
  });
  afterAll(() => browser?.close());
  beforeEach(async () => {
    context = await createBrowserContext(browser);
    pageUrl = await serveBundle(join(import.meta.dirname, "library-page"), "main.ts");
    documentId = randomUUID();
  });

  /** Gives `page` an offline client of `user`. With null, it is Alice's, and its getToken fails. */
  const startClient = async (
    page: Page,
    user: string | null = "alice",
    options?: ClientOptions,
  ) => {
    await signIn(page, user);
    const subject = options?.subject ?? user ?? "alice";
    await page.evaluate((overrides) => app.createClient({ sites: [], ...overrides }), {
      ...options,
      subject,
    });
  };

  const openPage = async (user: string | null = "alice", options?: ClientOptions) => {
    const page = await context.newPage();
    await page.goto(pageUrl);
    await startClient(page, user, options);
    return page;
  };

  /** Opens `window.session`, which submits `texts`. */
  const openSession = (page: Page, texts: string[] = [], id = documentId) =>
    page.evaluate(
      (parameters) => {
        window.session = app.client.open(parameters.id);
        window.session.on("warning", ({ code }) => app.warningCodes.push(code));
        for (const text of parameters.texts) window.session.submit(new TextEncoder().encode(text));
      },
      { id, texts },
    );

  const connectPage = (page: Page) =>
    page.evaluate((sites) => app.client.setSites(sites), selectSite(getCluster()));

  const saveSession = async (page: Page) => {
    await connectPage(page);
    await page.evaluate(() => window.session.waitSaved());
  };

  const readEdits = async (id = documentId) => {
    const client = createClient({
      sites: selectSite(getCluster()),
      getToken: () => signUserToken("reader"),
      subject: "reader",
    });
    await client.create(id);
    const { edits } = await client.readAll(id).finally(() => client.close());
    return edits.map(({ data, subject }) => ({ text: Buffer.from(data).toString(), subject }));
  };

  const readTexts = async (id = documentId) => (await readEdits(id)).map(({ text }) => text);
  const getDocumentId = () => documentId;
  return {
    getCluster,
    getDocumentId,
    startClient,
    openPage,
    openSession,
    connectPage,
    saveSession,
    readEdits,
    readTexts,
  };
}

function signUserToken(sub: string): Promise<string> {
  return signToken({ sub, prefix: "", permissions: ["write"] });
}

/** With `sub` null, the getToken of `page` fails. */
export async function signIn(page: Page, sub: string | null): Promise<void> {
  const token = sub ? await signUserToken(sub) : undefined;
  await page.evaluate((value) => (app.token = value), token);
}

export function countBatches(page: Page): Promise<number> {
  return page.evaluate(() => app.countBatches());
}

export function listWarnings(page: Page): Promise<string[]> {
  return page.evaluate(() => app.warningCodes);
}
