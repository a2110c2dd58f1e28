import { expect, test, vi } from "vitest";
import { BivaneError, type EditQueue, type EditStore } from "../src/index.ts";
import { Opened } from "../src/protocol.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

test.each([
  [{ nextClientSeq: 1 }, 9000],
  [{ clientId: "worker" }, undefined],
  [{ clientId: "worker", nextClientSeq: 1 }, 1],
])("a session with the options %o sends the known_seq %s", async (options, expected) => {
  const node = await MockNode.start("paris");
  const knownSeqs: (number | undefined)[] = [];
  node.answerMessage = ({ open, append }) => {
    if (append) knownSeqs.push(append.knownSeq);
    return open ? [{ opened: { ...Opened.decode(new Uint8Array()), seq: 9000 } }] : [];
  };
  const client = createClient({ sites: [node.describeSite()] });
  const session = client.open("notes", { ...options, skipHistory: true });
  await session.waitSynced();
  session.submit(Buffer.from("x"));
  await expect.poll(() => knownSeqs).toEqual([expected]);
});

test("a stored edit of an expired client causes a warning, and stays in the store", async () => {
  const node = await MockNode.start("paris");
  const error = new BivaneError("client_expired", "the document has forgotten the client");
  const placement = { epoch: 1, owner: "paris", storedAt: [], historyId: 0 };
  node.answerMessage = ({ open, append }) => {
    if (!append) return open ? [{ opened: Opened.decode(new Uint8Array()) }] : [];
    const { firstClientSeq } = append;
    const result =
      firstClientSeq === 7 ? { acks: [], error } : { acks: [{ firstSeq: 1, count: 1, placement }] };
    return [{ appendResult: { firstClientSeq, ...result } }];
  };
  const queue: EditQueue = { addEdits: async () => {}, deleteEdits: async () => {}, release() {} };
  const deleteEdits = vi.fn(async () => {});
  const edits = [{ clientSeq: 7, data: Buffer.from("stored") }];
  const store: EditStore = {
    createQueue: () => queue,
    claimQueues: () =>
      Promise.resolve([{ queue: { ...queue, deleteEdits }, clientId: "old", edits }]),
  };

  const session = createClient({ sites: [node.describeSite()], store }).open("notes");
  const codes: string[] = [];
  session.on("warning", ({ code }) => codes.push(code));
  await expect(session.append(Buffer.from("new"))).resolves.toHaveProperty("seq", 1);
  expect(codes).toEqual(["client_expired"]);
  expect(deleteEdits).not.toHaveBeenCalled();
});
