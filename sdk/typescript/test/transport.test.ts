import { expect, onTestFinished, test, vi } from "vitest";
import { Deferred, sleep } from "../src/async.ts";
import { BivaneError, createRetryableError } from "../src/errors.ts";
import { FrameAssembler } from "../src/frame-assembler.ts";
import { LivenessMonitor } from "../src/liveness.ts";
import { Opened, Response, ServerFrame } from "../src/protocol.ts";
import { retryRequest } from "../src/requests.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";

test("assembles the messages of a frame from parts of any size", () => {
  const messages = [0, 1, 200, 20_000, 3].map((size) => ({
    id: size,
    routeToken: new Uint8Array(size).fill(0x80),
  }));
  const frame = ServerFrame.encode({ messages }).finish();
  for (const partBytes of [1, 2, 3, 7, 8192, frame.length]) {
    const assembler = new FrameAssembler();
    const received = [];
    for (let offset = 0; offset < frame.length; offset += partBytes) {
      received.push(...assembler.addPart(frame.subarray(offset, offset + partBytes)));
    }
    expect(received).toEqual(messages);
    expect(assembler.hasIncompleteMessage).toBe(false);
  }
});

test("the timeout of a request lets a transfer finish, and ends one that stalls or fails", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [finished, failed, stalled] = [new Deferred(), new Deferred(), new Deferred()];
  let isTransferring = true;
  const outcomes: string[] = [];
  for (const attempt of [finished, failed, stalled]) {
    retryRequest(
      {},
      () => attempt.promise,
      () => isTransferring,
    ).then(
      () => outcomes.push("success"),
      ({ code }: BivaneError) => outcomes.push(code),
    );
  }
  await vi.advanceTimersByTimeAsync(60_000);
  finished.resolve();
  failed.reject(createRetryableError("upload_timeout", "injected"));
  await vi.advanceTimersByTimeAsync(1000);
  expect(outcomes).toEqual(["success", "timeout"]);
  isTransferring = false;
  await vi.advanceTimersByTimeAsync(1000);
  expect(outcomes).toEqual(["success", "timeout", "timeout"]);
});

test("the timeout of a request starts again at each in_progress", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  let code = "in_progress";
  let outcome: string | undefined;
  retryRequest({}, () => Promise.reject(createRetryableError(code, "injected"))).catch(
    (error: BivaneError) => (outcome = error.code),
  );
  await vi.advanceTimersByTimeAsync(100_000);
  expect(outcome).toBeUndefined();
  code = "unavailable";
  await vi.advanceTimersByTimeAsync(30_000);
  expect(outcome).toBe("timeout");
});

test("a refusal after an attempt without an answer has an unknown outcome", async () => {
  const attempt = vi
    .fn()
    .mockRejectedValueOnce(createRetryableError("connection_lost", "injected"))
    .mockRejectedValue(new BivaneError("snapshot_beyond_end", "injected", { seq: 7 }));
  for (const isOutcomeUnknown of [true, false]) {
    await expect(retryRequest({}, attempt)).rejects.toMatchObject({ seq: 7, isOutcomeUnknown });
  }
});

test("sessions and requests leave a node that calls an unexpired token expired", async () => {
  const [skewed, healthy] = await Promise.all([
    MockNode.start("skewed"),
    MockNode.start("healthy"),
  ]);
  const error = new BivaneError("token_expired", "the token has expired");
  const response = Response.decode(new Uint8Array());
  skewed.answerMessage = ({ open }) => [
    open ? { closed: error } : { response: { ...response, error } },
  ];
  healthy.answerMessage = ({ open }) => [
    open ? { opened: Opened.decode(new Uint8Array()) } : { response },
  ];
  const claims = Buffer.from(JSON.stringify({ exp: Date.now() / 1000 + 900 })).toString(
    "base64url",
  );
  const options = {
    sites: [skewed.describeSite(), healthy.describeSite()],
    subject: "",
    getToken: () => `e30.${claims}.`,
  };
  await createClient(options).open("document").waitSynced();
  expect(await createClient(options).create("document")).toBe(false);
  expect(skewed.opens).not.toEqual([]);
});

test("a silent connection ends although no other node answers", async () => {
  const node = await MockNode.start("london");
  const client = createClient({ sites: [node.describeSite()] });
  await client.waitConnected();
  for (const socket of node.server.clients) socket.pause();
  node.server.close();
  client.open("document");
  const reason = await new Promise((resolve) => client.on("disconnect", resolve));
  expect(reason).toHaveProperty("code", "node_silent");
  expect(client.endpoint).toBeUndefined();
});

test("repeated silences extend no timeout if each connection had got its answers", async () => {
  const node = await MockNode.start("london");
  node.answerMessage = ({ open }) => (open ? [{ opened: Opened.decode(new Uint8Array()) }] : []);
  const extendTimeout = vi.spyOn(LivenessMonitor.prototype, "extendTimeout");
  onTestFinished(() => extendTimeout.mockRestore());
  const client = createClient({ sites: [node.describeSite()] });
  await client.open("document", { skipHistory: true }).waitSynced();
  for (let count = 0; count < 2; count++) {
    // The second sample of the RTT arrives within this time.
    await sleep(2200);
    for (const socket of node.server.clients) socket.pause();
    const connected = new Promise((resolve) => client.on("connect", resolve));
    client.open(`opening-${count}`, { skipHistory: true });
    await connected;
  }
  expect(extendTimeout.mock.calls.map(([factor]) => factor)).toEqual([1, 1, 1]);
});
