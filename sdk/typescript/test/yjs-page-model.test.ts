/** Seeded sequences of edits, unloads, reloads, crashes and store failures in two tabs that share IndexedDB. */
import * as prng from "lib0/prng";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { signToken } from "../../../web/testing/token-server.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite } from "./fixtures.ts";
import { countBatches, useBrowserProfile } from "./store-fixtures.ts";

const { getCluster, getDocumentId, openPage, startClient, connectPage } = useBrowserProfile();

const SEED_COUNT = Number(process.env.SEED_COUNT ?? 8);
const STEP_COUNT = 50;
/** Each insertion is one character that no other has. */
const FIRST_CODE_POINT = 0x4e00;

interface Tab {
  page: Page;
  /** The key of this tab's instance of the subdocument. */
  key: string;
  /** What this page load has inserted, and so must be stored when its provider says isSaved. */
  characters: string[];
}

/** Edits the root, or the subdocument at `key`. It returns the character that it has inserted, or without one deleted. */
function editText(page: Page, key: string | undefined, position: number, character?: string) {
  return page.evaluate(
    (edit) => {
      if (!app.provider.state.isEditable) return undefined;
      const root = app.provider.doc;
      const text = (edit.key ? root.getMap<Y.Doc>("pages").get(edit.key)! : root).getText();
      const index = Math.floor(edit.position * text.length);
      const deleted = text.toJSON()[index];
      if (edit.character) text.insert(index, edit.character);
      else if (deleted) text.delete(index, 1);
      return edit.character ?? deleted;
    },
    { key, position, character },
  );
}

function setStoreFailing(page: Page, isFailing: boolean): Promise<void> {
  return page.evaluate((fails) => {
    const prototype: IDBObjectStore & { originalPut?: IDBObjectStore["put"] } =
      IDBObjectStore.prototype;
    prototype.originalPut ??= prototype.put; // eslint-disable-line @typescript-eslint/unbound-method
    const failPut = () => {
      throw new DOMException("injected failure", "QuotaExceededError");
    };
    prototype.put = fails ? failPut : prototype.originalPut;
  }, isFailing);
}

/** Waits for the writes of `page`, which a crash may lose, and keeps it from copying anything at its unload. */
async function prepareCrash(page: Page): Promise<void> {
  await setStoreFailing(page, false);
  const canUnload = () => dispatchEvent(new Event("beforeunload", { cancelable: true }));
  await expect.poll(() => page.evaluate(canUnload)).toBe(true);
  await page.evaluate(() => void (Storage.prototype.setItem = () => {}));
}

async function readCharacters(): Promise<string[]> {
  const getToken = () => signToken({ prefix: "", permissions: ["write"] });
  const client = createClient({ sites: selectSite(getCluster()), getToken, subject: "" });
  const characters: string[] = [];
  for (const documentId of [getDocumentId(), `${getDocumentId()}/page`]) {
    const doc = new Y.Doc();
    await new YjsProvider(client, documentId, doc, { subdocuments: false }).waitSynced();
    characters.push(...doc.getText().toJSON());
    doc.destroy();
  }
  client.close();
  return characters.sort();
}

test.each(Array.from({ length: SEED_COUNT }, (_, index) => index + 1))(
  "the document gets every edit of two tabs, seed %i",
  async (seed) => {
    const random = prng.create(seed);
    const expectedCharacters = new Set<string>();
    let nameCount = 0;
    const openDocument = async (page: Page): Promise<Tab> => {
      const key = `key-${nameCount++}`;
      await page.evaluate(
        (names) => {
          app.openDocument(names.documentId);
          app.addSubdocument(names.key, "page");
        },
        { key, documentId: getDocumentId() },
      );
      // Most pages start offline, because an edit that gets its ack at once never depends on the store.
      if (prng.int32(random, 0, 3) === 0) await connectPage(page);
      await setStoreFailing(page, prng.bool(random));
      return { page, key, characters: [] };
    };
    const selectKey = ({ key }: Tab) => (prng.int32(random, 0, 2) > 0 ? key : undefined);
    const insertCharacter = async (tab: Tab) => {
      const character = String.fromCodePoint(FIRST_CODE_POINT + nameCount++);
      if (!(await editText(tab.page, selectKey(tab), prng.real53(random), character))) return;
      expectedCharacters.add(character);
      tab.characters.push(character);
    };
    const deleteCharacter = async (tab: Tab) =>
      expectedCharacters.delete((await editText(tab.page, selectKey(tab), prng.real53(random)))!);
    const reloadPage = async (tab: Tab) => {
      await tab.page.reload();
      await startClient(tab.page);
      Object.assign(tab, await openDocument(tab.page));
    };
    const actions: ((tab: Tab) => Promise<unknown>)[] = [
      ...Array<typeof insertCharacter>(6).fill(insertCharacter),
      deleteCharacter,
      deleteCharacter,
      reloadPage,
      (tab) => prepareCrash(tab.page).then(() => reloadPage(tab)),
      ({ page }) => setStoreFailing(page, prng.bool(random)),
      ({ page }) => connectPage(page),
      ({ page }) => page.evaluate(() => app.client.setSites([])),
      ({ page }) => page.evaluate(() => (app.provider.disconnect(), app.provider.connect())),
      ...(["destroy", "load"] as const).map(
        (method) =>
          ({ page, key }: Tab) =>
            page.evaluate(
              (call) => app.provider.doc.getMap<Y.Doc>("pages").get(call.key)![call.method](),
              { key, method },
            ),
      ),
      (tab) => {
        const move = { from: tab.key, to: `key-${nameCount++}`, addsFirst: prng.bool(random) };
        tab.key = move.to;
        return tab.page.evaluate(({ from, to, addsFirst }) => {
          if (addsFirst) app.addSubdocument(to, "page");
          app.provider.doc.getMap("pages").delete(from);
          if (!addsFirst) app.addSubdocument(to, "page");
        }, move);
      },
    ];
    const tabs = [await openDocument(await openPage()), await openDocument(await openPage())];
    for (let step = 0; step < STEP_COUNT; step++)
      await prng.oneOf(random, actions)(prng.oneOf(random, tabs));

    expect(expectedCharacters.size).toBeGreaterThan(0);
    for (const { page } of tabs) await connectPage(page);
    for (const { page, characters } of tabs) {
      await expect
        .poll(() => page.evaluate(() => app.provider.state))
        .toMatchObject({ isSaved: true });
      const keptCharacters = characters.filter((character) => expectedCharacters.has(character));
      expect(await readCharacters()).toEqual(expect.arrayContaining(keptCharacters));
    }
    await expect.poll(readCharacters).toEqual([...expectedCharacters].sort());
    await expect.poll(() => countBatches(tabs[0]!.page)).toBe(0);
  },
);
