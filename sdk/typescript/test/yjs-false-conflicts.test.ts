/** Different encodings of the same Yjs content are no ID conflict, for a node or for a provider. */
import * as prng from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { generateUpdates } from "../../../internal/format/yjs/test/workload.ts";
import type { BivaneError } from "../src/index.ts";
import { YjsProvider } from "../src/yjs/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";
import { FixedStore } from "./yjs-store.ts";

const getCluster = useCluster();
const { getDocumentId, createAdminClient } = useYjsDocument(getCluster);

const CASES = ["a provider", "a client without the document"].flatMap((sender) =>
  Array.from({ length: 10 }, (_, seed) => [sender, seed] as const),
);

/** Returns a Y.Doc with a random prefix of `updates`. */
function loadPrefix(random: prng.PRNG, updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc({ gc: prng.bool(random) });
  const prefix = updates.slice(0, prng.int32(random, 1, updates.length));
  for (const update of prefix) Y.applyUpdate(doc, update, "cache");
  return doc;
}

test.each(CASES)("%s saves updates that overlap the document, seed %i", async (sender, seed) => {
  const random = prng.create(seed);
  const updates = generateUpdates(random, 150);
  const admin = createAdminClient();
  const session = admin.open(getDocumentId());
  const saved = updates.slice(0, prng.int32(random, 1, updates.length));
  await Promise.all(saved.map((update) => session.append(update)));
  if (prng.bool(random)) await admin.compactYjsDocument(getDocumentId());

  const queues = [[Y.encodeStateAsUpdate(loadPrefix(random, updates))], updates];
  const store = new FixedStore(getDocumentId(), queues);
  if (sender !== "a provider") store.enableBackgroundSending();
  const client = createClient({ sites: selectSite(getCluster()), store });
  const messages: string[] = [];
  const recordWarning = (warning: Error) => {
    if (!(warning as BivaneError).retryable) messages.push(warning.message);
  };
  client.on("warning", recordWarning);
  if (sender === "a provider") {
    const options = { subdocuments: false };
    const provider = new YjsProvider(client, getDocumentId(), loadPrefix(random, updates), options);
    provider.on("warning", recordWarning);
  }
  await expect.poll(() => store.editCount === 0 || messages.length > 0).toBe(true);
  expect(messages).toEqual([]);
});
