/** When sessions and requests end, and what their errors say about the outcome. */
import { expect, onTestFinished, test, vi } from "vitest";
import { Deferred } from "../src/async.ts";
import { Opened, Response } from "../src/protocol.ts";
import { createClient } from "./fixtures.ts";
import { MockNode } from "./mock-node.ts";
import { createError, ScriptedDocument } from "./scripted-document.ts";

test.each([
  "permission_denied",
  "token_invalid",
  "history_changed",
  "session close",
  "client close",
])("an edit without an answer has an unknown outcome after %s", async (ending) => {
  const document = await ScriptedDocument.start();
  document.refuseAppend = () => "no answer";
  const client = createClient({ sites: document.sites });
  const session = client.open("notes");
  const result = session.append(Buffer.from("a")).catch((error: unknown) => error);
  await expect.poll(() => document.appends).toHaveLength(1);
  document.refuseOpen = () => createError(ending);
  if (ending === "session close") session.close();
  else if (ending === "client close") client.close();
  else document.dropConnections();
  expect(await result).toHaveProperty("isOutcomeUnknown", true);
  await expect(session.waitSaved()).rejects.toHaveProperty("isOutcomeUnknown", true);
});

test.each([
  ["Open", "permission_denied", false],
  ["Append", "document_too_large", false],
  ["Append", "client_expired", true],
  ["Append", "already_applied", true],
])("a first %s that gets %s has isOutcomeUnknown %s", async (command, code, isOutcomeUnknown) => {
  const document = await ScriptedDocument.start();
  document[command === "Open" ? "refuseOpen" : "refuseAppend"] = () =>
    createError(code, { nextClientSeq: 2 });
  const session = createClient({ sites: document.sites }).open("notes", { clientId: "worker" });
  await expect(session.append(Buffer.from("a"))).rejects.toMatchObject({ code, isOutcomeUnknown });
});

test("already_applied confirms no edit that the session has not sent", async () => {
  const document = await ScriptedDocument.start();
  document.refuseAppend = () => createError("already_applied", { nextClientSeq: 401 });
  const session = createClient({ sites: document.sites }).open("notes");
  for (let index = 0; index < 400; index++) session.submit(Buffer.from("a"));
  await expect(session.waitSaved()).rejects.toHaveProperty("code", "already_applied");
  expect(session.listPendingEdits()).toHaveLength(400);
});

test("a request that was sent before the client closed has an unknown outcome", async () => {
  const node = await MockNode.start("paris");
  const client = createClient({ sites: [node.describeSite()] });
  node.answerMessage = () => (client.close(), []);
  await expect(client.delete("notes")).rejects.toMatchObject({
    code: "closed",
    isOutcomeUnknown: true,
  });
});

test("a terminal error of getToken at a refresh ends the session", async () => {
  const node = await MockNode.start("paris");
  node.answerMessage = ({ open }) =>
    open ? [{ opened: Opened.decode(new Uint8Array()) }, { tokenExpiring: {} }] : [];
  const getToken = vi
    .fn()
    .mockResolvedValueOnce("first")
    .mockRejectedValue(createError("signed_out"));
  const session = createClient({ sites: [node.describeSite()], getToken, subject: "" }).open(
    "notes",
  );
  await expect.poll(() => session.state.error?.code).toBe("signed_out");
});

/** Resolves with the error codes of `calls` that have ended before any timer can fire. */
async function listImmediateCodes(calls: Promise<unknown>[], closeClient: () => void) {
  const codes: string[] = [];
  for (const call of calls) call.catch(({ code }: { code: string }) => codes.push(code));
  closeClient();
  await new Promise((resolve) => setImmediate(resolve));
  return codes;
}

test("close ends the sessions and requests that wait for getToken", async () => {
  const token = new Deferred<string>();
  onTestFinished(() => token.resolve("late"));
  const client = createClient({ sites: [], getToken: () => token.promise, subject: "" });
  const calls = [client.open("notes").waitSynced(), client.read("notes")];
  expect(await listImmediateCodes(calls, () => client.close())).toEqual(["closed", "closed"]);
});

test("close ends the sessions and requests that wait for a retry", async () => {
  const node = await MockNode.start("paris");
  const error = createError("unavailable", { retryable: true, retryAfterMs: 60_000 });
  const response = { ...Response.decode(new Uint8Array()), error };
  node.answerMessage = ({ open }) => [open ? { closed: error } : { response }];
  const client = createClient({ sites: [node.describeSite()] });
  await client.waitConnected();
  const request = client.locate("notes");
  const session = client.open("notes");
  await new Promise((resolve) => session.on("warning", resolve));
  const calls = [session.waitSynced(), request];
  expect(await listImmediateCodes(calls, () => client.close())).toEqual(["closed", "closed"]);
});
