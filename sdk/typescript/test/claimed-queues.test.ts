/** A claimed queue may lack edits that the store gets later, or exceed the limit of one session. */
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import { MAX_EDIT_BYTES } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { encodeText, FixedStore, OPENED_METADATA } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, readStoredText } = useYjsDocument(getCluster);

test.each(["session", "provider"])(
  "a %s keeps an edit that is stored after its claim",
  async (kind) => {
    const metadata = kind === "provider" ? OPENED_METADATA : { subject: "" };
    const updates = [encodeText("claimed ", 1), encodeText("late", 2)];
    const store = new FixedStore(getDocumentId(), [updates], metadata);
    const [claimed] = await store.claimQueues();
    const partialClaims = [[{ ...claimed!, edits: claimed!.edits.slice(0, 1) }]];
    const claimQueues = store.claimQueues.bind(store);
    store.claimQueues = async () => partialClaims.pop() ?? claimQueues();
    for (const remainingCount of [1, 0]) {
      const client = createClient({ sites: selectSite(getCluster()), store });
      const doc = new Y.Doc();
      onTestFinished(() => doc.destroy());
      const sender =
        kind === "provider"
          ? new YjsProvider(client, getDocumentId(), doc)
          : client.open(getDocumentId());
      await sender.waitSaved();
      await expect.poll(() => store.editCount).toBe(remainingCount);
      client.close();
    }
    expect(await readStoredText()).toBe("claimed late");
  },
);

test("a queue above 128 MiB is sent after the edits of it that have an ack", async () => {
  const sites = selectSite(getCluster());
  const edits = Array.from({ length: 33 }, (_, index) =>
    new Uint8Array(MAX_EDIT_BYTES).fill(index),
  );
  const client = createClient({ sites });
  const earlier = client.open(getDocumentId(), { clientId: "closed-0" });
  for (const edit of edits.slice(0, 4)) await earlier.append(edit);
  await client.writeSnapshot(getDocumentId(), 4, new Uint8Array(1));
  const store = new FixedStore(getDocumentId(), [edits], { subject: "" });
  const session = createClient({ sites, store }).open(getDocumentId(), { skipHistory: true });
  const refused = new Promise((resolve) =>
    session.on("state", ({ refusal }) => refusal && resolve(refusal)),
  );
  expect(await Promise.race([session.waitSaved(), refused])).toBeUndefined();
  const page = await client.read(getDocumentId(), { after: 32 });
  expect([page.seq, page.edits[0]!.data[0]]).toEqual([33, 32]);
}, 120_000);
