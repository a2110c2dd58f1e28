import { beforeAll, expect, test } from "vitest";
import { requireTokens, signToken } from "../../../web/testing/token-server.ts";
import { BivaneError, type ClientOptions } from "../src/index.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

const getCluster = useCluster();
const edit = new Uint8Array([1]);

beforeAll(async () => {
  for (const node of getCluster().nodes) await requireTokens(getCluster(), node);
});

function issueToken(sub: string, permission: string): Promise<string> {
  const iat = Math.floor(Date.now() / 1000);
  return signToken({ sub, iat, prefix: "team/", permissions: [permission] });
}

function connect(subject: string, getToken: ClientOptions["getToken"]) {
  return createClient({ sites: selectSite(getCluster()), subject, getToken });
}

async function revoke(subject: string): Promise<void> {
  await connect("backend", () => issueToken("backend", "admin")).revoke(subject, "team/");
}

test("a revoked session ends if the application repeats its token", async () => {
  const token = await issueToken("ana", "write");
  const session = connect("ana", () => token).open("team/ana");
  await session.append(edit);
  await revoke("ana");
  await expect(session.append(edit)).rejects.toMatchObject({ code: "token_revoked" });
});

test("a revoked session ends with the refusal of the application", async () => {
  let isRemoved = false;
  const session = connect("ben", () => {
    if (isRemoved) throw new BivaneError("permission_denied", "ben has left the team");
    return issueToken("ben", "write");
  }).open("team/ben");
  await session.append(edit);
  isRemoved = true;
  await revoke("ben");
  await expect(session.append(edit)).rejects.toMatchObject({ code: "permission_denied" });
});

test("a revoked session continues if the application still issues tokens", async () => {
  const session = connect("cai", () => issueToken("cai", "write")).open("team/cai");
  await session.append(edit);
  await revoke("cai");
  expect(await session.append(edit)).toMatchObject({ seq: 2 });
});
