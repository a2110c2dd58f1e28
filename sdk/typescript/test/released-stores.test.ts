/**
 * Each file in testdata is the IndexedDB database and localStorage that a released library left in
 * Chromium. Offline, Alice has typed four words into a session and a YjsProvider, and has reloaded
 * the page during the write of the last. Never replace one of these files.
 */
import { execFileSync } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { build } from "esbuild";
import { beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { countBatches, useBrowserProfile } from "./store-fixtures.ts";

const { getDocumentId, openPage, openSession, saveSession, startClient, readTexts } =
  useBrowserProfile();

test.each(["4039bb0", "6312968", "990357c9", "06756a73"])(
  "the browser store of %s opens whole",
  async (release) => {
    const [logId, textId] = [`${getDocumentId()}/log`, `${getDocumentId()}/text`];
    const path = join(import.meta.dirname, "testdata", `browser-store-${release}.json`);
    const fixture = (await readFile(path, "utf8")).replace(
      /(?<=")(log|text)(?=\\?")/g,
      `${getDocumentId()}/$1`,
    );
    const page = await openPage();
    await page.evaluate(async (json) => {
      const { records, items } = JSON.parse(json, (name, value: number[]) =>
        name === "data" ? Uint8Array.from(value) : value,
      ) as { records: [IDBValidKey, unknown][]; items: Record<string, string> };
      const transaction = (await app.openDatabase()).transaction("edits", "readwrite");
      for (const [key, value] of records) transaction.objectStore("edits").put(value, key);
      await new Promise((resolve) => (transaction.oncomplete = resolve));
      Object.assign(localStorage, items);
    }, fixture);

    await openSession(page, [], logId);
    await page.evaluate((id) => app.openDocument(id), textId);
    await saveSession(page);
    await page.evaluate(() => app.provider.waitSaved());
    expect(await readTexts(logId)).toEqual(["one ", "two ", "three ", "four"]);
    await expect.poll(() => countBatches(page)).toBe(0);
    expect(await page.evaluate(() => localStorage.length)).toBe(0);
    await page.evaluate((id) => app.openDocument(id), textId);
    await page.evaluate(() => app.provider.waitSynced());
    expect(await page.evaluate(() => app.text.toJSON())).toBe("one two three four");
  },
);

test("a tab with a released library finds none of the current queues", async () => {
  const page = await openPage();
  await openSession(page, ["written"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("injected failure", "QuotaExceededError");
    };
    window.session.submit(new TextEncoder().encode("copied"));
  });
  await page.reload();
  // No release claims a key beyond this range, or moves an item with another prefix.
  const found = await page.evaluate(async (id) => {
    const store = (await app.openDatabase()).transaction("edits").objectStore("edits");
    const request = store.count(IDBKeyRange.bound([[id]], [[id, [Infinity]]]));
    await new Promise((resolve) => (request.onsuccess = resolve));
    const isCopyVisible = Object.keys(localStorage).map((name) =>
      /^bivane:"bivane-edits\/[12]":/.test(name),
    );
    return { batchCount: request.result, isCopyVisible };
  }, getDocumentId());
  expect(found).toEqual({ batchCount: 0, isCopyVisible: [false] });
});

/** Returns the script of the library page as `commit` has it, which replaces `app` in a page. */
async function bundleRelease(commit: string): Promise<string> {
  const root = join(import.meta.dirname, "../../..");
  const directory = await mkdtemp(join(tmpdir(), "bivane-release-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const archive = join(directory, "sdk.tar");
  execFileSync("git", ["-C", root, "archive", "--output", archive, commit, "sdk/typescript"]);
  execFileSync("tar", ["--extract", "--file", archive, "--directory", directory]);
  const { outputFiles } = await build({
    entryPoints: [join(directory, "sdk/typescript/test/library-page/main.ts")],
    nodePaths: [join(root, "node_modules")],
    conditions: ["bivane-source"],
    tsconfigRaw: {},
    bundle: true,
    write: false,
  });
  return outputFiles[0]!.text;
}

// journal/bugs/libraries-drop-residency.md
describe("a tab of 0.4.0 opens a document with a newer tab's offline edit", () => {
  let texts: string[];
  beforeEach(async () => {
    const newerPage = await openPage();
    await openSession(newerPage, ["first"]);
    await expect.poll(() => countBatches(newerPage)).toBe(1);
    await newerPage.close();

    const page = await openPage();
    await page.evaluate(() => app.client.close());
    await page.addScriptTag({ content: await bundleRelease("06756a73") });
    await startClient(page);
    await openSession(page, ["second"]);
    await saveSession(page);
    texts = await readTexts();
    expect(texts).toContain("second");
  });
  test.fails("its edit follows that one", () => expect(texts).toEqual(["first", "second"]));
});
