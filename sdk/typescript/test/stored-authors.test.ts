/** Whose edits the store holds when a browser profile changes its user. */
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { countBatches, listWarnings, signIn, useBrowserProfile } from "./store-fixtures.ts";

const { getDocumentId, startClient, openPage, openSession, connectPage, saveSession, readEdits } =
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
  await page.evaluate(() => app.client.close());
  await startClient(page, "bob");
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

test("a client with getToken needs a subject", async () => {
  const page = await openPage();
  await expect(
    page.evaluate(() => app.createClient({ sites: [], subject: undefined })),
  ).rejects.toThrow("needs subject");
});

test("a user who types while their first getToken fails is the author, and sees no other user's edits", async () => {
  const page = await openPage();
  await openSession(page, ["draft"]);
  await page.evaluate(() => app.client.close());
  await expect.poll(() => countBatches(page)).toBe(1);
  await startClient(page, null, { subject: "bob" });
  await openSession(page, ["word"]);
  await expect.poll(() => listWarnings(page)).toContain("token_unavailable");
  expect(await page.evaluate(() => window.session.state.pendingCount)).toBe(1);
  await signIn(page, "bob");
  await saveSession(page);
  expect(await readEdits()).toEqual([{ text: "word", subject: "bob" }]);
});

test("an edit of a page that never had a token is not saved as that of a user who signs in there", async () => {
  const page = await openPage(null);
  await openSession(page, ["word"]);
  await expect.poll(() => listWarnings(page)).toContain("token_unavailable");
  await signIn(page, "bob");
  await expect(saveSession(page)).rejects.toThrow("another subject");
  await connectPage(await openPage());
  await expect.poll(() => readEdits()).toEqual([{ text: "word", subject: "alice" }]);
});

test("a user exports and discards only their own stored edits", async () => {
  const [page, otherPage] = [await openPage(), await openPage("bob")];
  await openSession(otherPage, ["other"]);
  await otherPage.evaluate(() => window.session.close());
  await openSession(page, ["first", "second"]);
  await openSession(page, ["elsewhere"], `${getDocumentId()}/more`);
  const listTexts = (documentId?: string) =>
    page.evaluate(async (id) => {
      const queues = await app.client.exportStoredEdits(id);
      return queues
        .flatMap(({ edits }) => edits.map(({ data }) => new TextDecoder().decode(data)))
        .sort();
    }, documentId);
  await page.evaluate(() => app.client.close());
  expect(await listTexts()).toEqual(["elsewhere", "first", "second"]);
  expect(await listTexts(getDocumentId())).toEqual(["first", "second"]);

  await page.evaluate(() => app.client.discardStoredEdits());
  expect(await listTexts()).toEqual([]);
  await connectPage(await openPage());
  await connectPage(otherPage);
  await expect.poll(() => countBatches(page)).toBe(0);
  expect(await readEdits()).toEqual([{ text: "other", subject: "bob" }]);
});

test("the edit of a page that never had a token stays with the client's subject", async () => {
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

/** Stores a record as release 0.3.0 does. */
function storeRecord(page: Page, key: unknown, metadata: object): Promise<void> {
  return page.evaluate(
    async (record) => {
      const transaction = (await app.openDatabase()).transaction("edits", "readwrite");
      const batch = [
        { clientSeq: 1, data: new TextEncoder().encode("payment"), metadata: record.metadata },
      ];
      transaction.objectStore("edits").put(batch, [record.key as IDBValidKey, 1]);
      await new Promise((resolve) => (transaction.oncomplete = resolve));
    },
    { key, metadata },
  );
}

test("an applied edit whose author release 0.3.0 has presumed wrongly is not applied again", async () => {
  const authorPage = await openPage("bob");
  await openSession(authorPage, ["payment"]);
  await saveSession(authorPage);
  await expect.poll(() => countBatches(authorPage)).toBe(0);
  const clientId = await authorPage.evaluate(() => window.session.clientId);
  await authorPage.close();

  const page = await openPage();
  const metadata = { subject: "alice", ownsClientSeqs: true, isClientIdGenerated: true };
  await storeRecord(page, [getDocumentId(), [1], clientId], metadata);
  await openSession(page, ["other"]);
  await saveSession(page);
  expect(await readEdits()).toEqual([
    { text: "payment", subject: "bob" },
    { text: "other", subject: "alice" },
  ]);
  expect(await listWarnings(page)).toContain("client_id_taken");
});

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

test("a sign-out exports and discards what the user typed after losing access", async () => {
  const page = await openPage();
  await signIn(page, "bob");
  await page.evaluate((id) => app.openDocument(id), getDocumentId());
  await expect
    .poll(() => page.evaluate(() => app.provider.state.error?.code))
    .toBe("permission_denied");
  await page.evaluate(() => app.text.insert(0, "refused"));
  await expect.poll(() => countBatches(page)).toBe(1);
  const exportedCount = await page.evaluate(async () => {
    app.client.close();
    app.text.insert(0, "after the sign-out");
    const exported = await app.client.exportStoredEdits();
    await app.client.discardStoredEdits();
    return exported.length;
  });
  expect(exportedCount).toBeGreaterThan(0);
  expect(await countBatches(page)).toBe(0);
});
