/** Whose edits the store holds when a browser profile changes its user. */
import type { Page } from "playwright-core";
import { beforeEach, describe, expect, test } from "vitest";
import { countBatches, listWarnings, signIn, useBrowserProfile } from "./store-fixtures.ts";

const { getDocumentId, openPage, openSession, connectPage, saveSession, readEdits } =
  useBrowserProfile();

/** Stores the edit "payment" without metadata, as the first release does. */
function storeEditWithoutAuthor(page: Page, clientId: string): Promise<void> {
  return page.evaluate(
    async (key) => {
      const transaction = (await app.openDatabase()).transaction("edits", "readwrite");
      const batch = [{ clientSeq: 1, data: new TextEncoder().encode("payment") }];
      transaction.objectStore("edits").put(batch, [key, 1]);
      await new Promise((resolve) => (transaction.oncomplete = resolve));
    },
    [getDocumentId(), 1, clientId],
  );
}

test("an edit without a token stays with the client's user when another signs in", async () => {
  const page = await openPage();
  await openSession(page, ["earlier"], `${getDocumentId()}/earlier`);
  await saveSession(page);
  await expect.poll(() => countBatches(page)).toBe(0);
  await signIn(page, null);
  await openSession(page, ["draft"]);
  await expect.poll(() => listWarnings(page)).toContain("token_unavailable");

  await signIn(page, "bob");
  await expect(saveSession(page)).rejects.toThrow("another subject");
  await openSession(page, ["other"]);
  await saveSession(page);
  await connectPage(await openPage());
  await expect
    .poll(() => readEdits())
    .toEqual([
      { text: "other", subject: "bob" },
      { text: "draft", subject: "alice" },
    ]);
});

/** Stores a draft of Alice. Bob then types in her page or in a new one, while his getToken fails. */
async function typeAsNextUser(isSameClient: boolean): Promise<Page> {
  let page = await openPage();
  await openSession(page, ["draft"]);
  await expect.poll(() => page.evaluate(() => window.session.subject)).toBe("alice");
  await page.evaluate(() => window.session.close());
  await expect.poll(() => countBatches(page)).toBe(1);
  if (!isSameClient) page = await openPage(null);
  await signIn(page, null);
  await openSession(page, ["word"]);
  await expect.poll(() => listWarnings(page)).toContain("token_unavailable");
  await expect.poll(() => countBatches(page)).toBe(2);
  await signIn(page, "bob");
  return page;
}

test("a new client's edit belongs to its first token, also after getToken has failed", async () => {
  const page = await typeAsNextUser(false);
  await saveSession(page);
  expect(await readEdits()).toEqual([{ text: "word", subject: "bob" }]);
});

test("a failure of getToken shows nobody the stored edits of the client's last user", async () => {
  const page = await typeAsNextUser(true);
  await saveSession(page).catch(() => {});
  expect(await page.evaluate(() => window.session.state.pendingCount)).toBe(1);
});

test("the edit of a page that never had a token stays with the profile's last user", async () => {
  const authorPage = await openPage();
  await openSession(authorPage, ["earlier"], `${getDocumentId()}/earlier`);
  await saveSession(authorPage);
  await expect.poll(() => countBatches(authorPage)).toBe(0);
  await authorPage.close();
  const page = await openPage(null);
  await openSession(page, ["draft"]);
  await expect.poll(() => countBatches(page)).toBe(1);
  await page.close();

  const nextPage = await openPage("bob");
  await openSession(nextPage, ["other"]);
  await saveSession(nextPage);
  await connectPage(await openPage());
  await expect
    .poll(() => readEdits())
    .toEqual([
      { text: "other", subject: "bob" },
      { text: "draft", subject: "alice" },
    ]);
});

describe("known issue: a client's next user types while their first getToken fails", () => {
  let edits: unknown;
  beforeEach(async () => {
    await saveSession(await typeAsNextUser(true)).catch(() => {});
    edits = await readEdits();
  });
  test.fails("the edit is saved as that user's", () => {
    expect(edits).toEqual([{ text: "word", subject: "bob" }]);
  });
});

describe("known issue: a user types on a new page without a token, and another signs in", () => {
  let edits: unknown;
  beforeEach(async () => {
    await saveSession(await typeAsNextUser(false)).catch(() => {});
    edits = await readEdits();
  });
  test.fails("the edit is not saved as the other user's", () => {
    expect(edits).not.toContainEqual({ text: "word", subject: "bob" });
  });
});

test("a session without edits belongs to the user who signs in next", async () => {
  const page = await openPage();
  await openSession(page, ["earlier"], `${getDocumentId()}/earlier`);
  await saveSession(page);
  await signIn(page, null);
  await openSession(page);
  await expect.poll(() => listWarnings(page)).toContain("token_unavailable");
  await signIn(page, "bob");
  await page.evaluate(() => window.session.append(new TextEncoder().encode("draft")));
  expect(await readEdits()).toEqual([{ text: "draft", subject: "bob" }]);
});

test.each(["in the background", "in a session"])(
  "the next user does not repeat an applied edit of an unknown author %s",
  async (situation) => {
    const authorPage = await openPage();
    await openSession(authorPage, ["payment"]);
    await saveSession(authorPage);
    await expect.poll(() => countBatches(authorPage)).toBe(0);
    const clientId = await authorPage.evaluate(() => window.session.clientId);
    await authorPage.close();

    const page = await openPage("bob");
    await storeEditWithoutAuthor(page, clientId);
    if (situation === "in a session") await openSession(page);
    await (situation === "in a session" ? saveSession(page) : connectPage(page));
    await expect.poll(() => listWarnings(page)).toContain("client_id_taken");
    await connectPage(await openPage());
    await expect.poll(() => countBatches(page)).toBe(0);
    expect(await readEdits()).toEqual([{ text: "payment", subject: "alice" }]);
  },
);

test("any user sends an edit of an unknown author that was never applied", async () => {
  const page = await openPage("bob");
  await storeEditWithoutAuthor(page, "unused");
  await connectPage(page);
  await expect.poll(() => readEdits()).toEqual([{ text: "payment", subject: "bob" }]);
});

test.each(["unloads", "crashes"])(
  "an edit stays its author's if the page %s while it stores their subject",
  async (end) => {
    const alicePage = await openPage();
    await openSession(alicePage, ["earlier"], `${getDocumentId()}/earlier`);
    await saveSession(alicePage);
    await expect.poll(() => countBatches(alicePage)).toBe(0);
    await alicePage.close();
    const page = await openPage(null);
    await openSession(page, ["payment"]);
    await expect.poll(() => countBatches(page)).toBe(1);
    await page.evaluate(async (isCrash) => {
      if (isCrash) Storage.prototype.setItem = () => {};
      const store = (await app.openDatabase())
        .transaction("edits", "readonly")
        .objectStore("edits");
      const blockWrites = () => void (store.count().onsuccess = blockWrites);
      blockWrites();
    }, end === "crashes");
    await signIn(page, "bob");
    await saveSession(page);
    await page.goto("about:blank");
    await page.close();

    const nextPage = await openPage();
    await openSession(nextPage, ["other"]);
    await saveSession(nextPage);
    expect(await readEdits()).toEqual([
      { text: "payment", subject: "bob" },
      { text: "other", subject: "alice" },
    ]);
    // Both the session and the client's background sender may try the queue.
    const codes = [...new Set(await listWarnings(nextPage))];
    expect(codes).toEqual(end === "crashes" ? ["client_id_taken"] : []);
  },
);

test("a stored edit continues its session's alias", async () => {
  const [page, impostorPage] = [await openPage(), await openPage("bob")];
  await openSession(page);
  await connectPage(page);
  const clientId = await page.evaluate(() => window.session.clientId);
  await connectPage(impostorPage);
  await impostorPage.evaluate(
    ({ id, ...options }) => app.client.open(id, options).append(new TextEncoder().encode("taken")),
    { id: getDocumentId(), clientId },
  );
  await page.evaluate(() => window.session.append(new TextEncoder().encode("online")));
  await expect.poll(() => countBatches(page)).toBe(0);
  await page.evaluate(() => {
    WebSocket.prototype.send = () => {};
    window.session.submit(new TextEncoder().encode("offline"));
  });
  await expect.poll(() => countBatches(page)).toBe(1);
  await page.close();

  const nextPage = await openPage();
  await openSession(nextPage, ["later"]);
  await saveSession(nextPage);
  const texts = (await readEdits()).map(({ text }) => text);
  expect(texts).toEqual(["taken", "online", "offline", "later"]);
});
