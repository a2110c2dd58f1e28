import { beforeAll, expect, test } from "vitest";
import { requireTokens, signToken } from "../../../web/testing/token-server.ts";
import { createClient, selectSite, useCluster } from "./fixtures.ts";

const getCluster = useCluster();

/** Returns a client whose tokens are dated back by each of `agesSeconds` in turn, and then not at all. */
function connect(sub: string, ...agesSeconds: number[]) {
  const getToken = () => {
    const iat = Math.floor(Date.now() / 1000) - (agesSeconds.shift() ?? 0);
    return signToken({ sub, iat, prefix: "team/", permissions: ["admin"] });
  };
  return createClient({ sites: selectSite(getCluster()), subject: sub, getToken });
}

beforeAll(async () => {
  for (const node of getCluster().nodes) await requireTokens(getCluster(), node);
});

async function connectRevoked(sub: string, ...agesSeconds: number[]) {
  await connect("backend").revoke(sub, "team/");
  return connect(sub, ...agesSeconds);
}

test("a session continues while its refused tokens are issued ever later", async () => {
  const client = await connectRevoked("ana", 900, 600);
  const session = client.open("team/session");
  expect(await session.append(Uint8Array.of(1))).toMatchObject({ seq: 1 });
});

test("a request continues while its refused tokens are issued ever later", async () => {
  const client = await connectRevoked("ben", 900, 600);
  await expect(client.locate("team/missing")).rejects.toMatchObject({
    code: "not_found",
  });
});

test("a request ends without effect if its next token is no later", async () => {
  const client = await connectRevoked("cai", 600, 900);
  await expect(client.create("team/refused")).rejects.toMatchObject({
    code: "token_revoked",
    retryable: false,
    isOutcomeUnknown: false,
  });
});
