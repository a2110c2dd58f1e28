import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { SignJWT, type JWTPayload } from "jose";
import type { ClusterNode, DevCluster } from "./cluster.ts";

const keyPair = generateKeyPairSync("ed25519");

/** Returns the flags of a node that requires tokens for `keyPath`, by default those of signToken. */
export async function getTokenFlags(cluster: DevCluster, keyPath?: string): Promise<string[]> {
  if (!keyPath) {
    keyPath = join(cluster.directory, "token.pub");
    await writeFile(keyPath, keyPair.publicKey.export({ type: "spki", format: "pem" }));
  }
  return ["--token-key-files", keyPath, "--allowed-origins", "*"];
}

/** Returns a token with `claims`. `expiry` is a Unix time in seconds, or a duration. */
export function signToken(claims: JWTPayload, expiry: number | string = "1h"): Promise<string> {
  return new SignJWT(claims)
    .setProtectedHeader({ alg: "EdDSA" })
    .setExpirationTime(expiry)
    .sign(keyPair.privateKey);
}

/** Restarts `node` so that it requires tokens for `keyPath`, by default those of a TokenServer. */
export async function requireTokens(
  cluster: DevCluster,
  node: ClusterNode,
  keyPath?: string,
): Promise<void> {
  await cluster.killNode(node);
  await cluster.restartNode(node, await getTokenFlags(cluster, keyPath));
}

/** An application backend: GET /?document=ID returns a token for it. `user` sets the subject. */
export class TokenServer {
  url = "";
  permissions = ["read", "write"];
  lifetimeSeconds = 600;
  isAvailable = true;
  requestCount = 0;
  /** When the last token expires, by Date.now(). */
  lastExpiryMs = 0;

  private readonly server = createServer((request, response) => {
    this.requestCount++;
    response.setHeader("Access-Control-Allow-Origin", "*");
    if (!this.isAvailable) return void response.writeHead(503).end();
    const { document, user: sub } = Object.fromEntries(
      new URL(request.url!, this.url).searchParams,
    );
    const expirySeconds = Math.ceil(Date.now() / 1000) + this.lifetimeSeconds;
    this.lastExpiryMs = 1000 * expirySeconds;
    const claims = { document, sub, permissions: this.permissions };
    void signToken(claims, expirySeconds).then((token) => response.end(token));
  });

  static async start(): Promise<TokenServer> {
    const tokenServer = new TokenServer();
    await once(tokenServer.server.listen(0, "127.0.0.1"), "listening");
    tokenServer.url = `http://127.0.0.1:${(tokenServer.server.address() as AddressInfo).port}`;
    return tokenServer;
  }

  close(): void {
    this.server.close();
  }
}

/** Returns a token for `documentId` from the TokenServer at `url`. */
export async function requestToken(url: string, documentId: string): Promise<string> {
  const response = await fetch(`${url}/?document=${encodeURIComponent(documentId)}`);
  if (!response.ok) throw new Error(`the token server returned status ${response.status}`);
  return response.text();
}
