/** A second user signs in while a subdocument has an unsaved draft of the first. */
import { describe, expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { signToken } from "../../../web/testing/token-server.ts";
import type { EditStore, QueueMetadata } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

const getCluster = useCluster();
const { getDocumentId } = useYjsDocument(getCluster);

const waitForTask = () => new Promise(setImmediate);

/** Records the content and the author of each queue. */
class RecordingStore implements EditStore {
  private readonly queues: { content: string; subject?: string }[] = [];

  listAuthors(text: string) {
    const queues = this.queues.filter(({ content }) => content.includes(text));
    return [...new Set(queues.map(({ subject }) => subject))];
  }

  readonly claimQueues = () => Promise.resolve([]);

  readonly createQueue: EditStore["createQueue"] = () => {
    const queue: (typeof this.queues)[number] = { content: "" };
    this.queues.push(queue);
    const setMetadata = ({ subject }: QueueMetadata) =>
      Promise.resolve(void (queue.subject = subject));
    return {
      setMetadata,
      addEdits: (edits, metadata) => {
        queue.content += Buffer.concat(edits.map(({ data }) => data)).toString();
        return setMetadata(metadata);
      },
      deleteEdits: () => Promise.resolve(),
      release() {},
    };
  };
}

/** Returns an offline provider with the first user's draft. Without `account.user`, getToken fails. */
async function openDraft(hasStore = true) {
  const tokens: Record<string, string> = {};
  for (const sub of ["first", "second"])
    tokens[sub] = await signToken({ sub, prefix: "", permissions: ["admin"] });
  const account: { user?: string } = { user: "first" };
  const getToken = () => tokens[account.user!] ?? Promise.reject(new Error("offline"));
  const [store, doc] = [new RecordingStore(), new Y.Doc()];
  const client = createClient({
    sites: [],
    getToken,
    subject: "first",
    store: hasStore ? store : null,
  });
  onTestFinished(() => doc.destroy());
  const provider = new YjsProvider(client, getDocumentId(), doc);
  const pages = doc.getMap<Y.Doc>("pages");
  pages
    .set("page", new Y.Doc({ guid: "page" }))
    .getText()
    .insert(0, "draft");
  await waitForTask();
  const replacePage = (mode = "reloaded") => {
    if (mode === "reloaded") pages.get("page")!.destroy();
    else {
      pages.set("moved", new Y.Doc({ guid: "page" }));
      pages.delete("page");
    }
    const [page] = pages.values();
    page!.load();
    return page!.getText("body");
  };
  return { account, store, client, provider, pages, replacePage };
}

describe.each(["reloaded", "moved"])("a %s subdocument", (mode) => {
  test("keeps the author of what the first user types without a token", async () => {
    const { account, store, provider, replacePage } = await openDraft();
    account.user = undefined;
    replacePage(mode).insert(0, "typed");
    await waitForTask();
    account.user = "second";
    await expect(provider.waitSaved()).rejects.toMatchObject({ code: "permission_denied" });
    await waitForTask();
    expect(store.listAuthors("typed")).toEqual(["first"]);
  });
});

test("an unloaded instance that outlasts disconnect refuses the next user's token", async () => {
  const { account, client, provider, pages } = await openDraft(false);
  account.user = undefined;
  const page = pages.set("other", new Y.Doc());
  page.getText().insert(0, "typed");
  page.destroy();
  provider.disconnect();
  account.user = "second";
  provider.connect();
  await expect.poll(() => provider.state.error?.code).toBe("permission_denied");
  account.user = "first";
  provider.disconnect();
  provider.connect();
  client.setSites(selectSite(getCluster()));
  await expect.poll(() => provider.state.isSaved).toBe(true);
  expect((await client.readAll(`${getDocumentId()}/${page.guid}`)).seq).toBeGreaterThan(0);
});

test.each(["reloads", "moves"])(
  "the provider ends when the next user %s an instance that has a draft",
  async (action) => {
    const { account, store, provider, pages, replacePage } = await openDraft();
    account.user = "second";
    if (action === "reloads") replacePage();
    else {
      const page = pages.get("page")!;
      pages.delete("page");
      pages.set("moved", page);
    }
    await expect(provider.waitSaved()).rejects.toMatchObject({ code: "permission_denied" });
    expect(store.listAuthors("draft")).toEqual(["first"]);
  },
);
