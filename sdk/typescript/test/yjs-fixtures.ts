import { randomUUID } from "node:crypto";
import { beforeEach, onTestFinished } from "vitest";
import * as Y from "yjs";
import type { DevCluster } from "../../../web/testing/cluster.ts";
import { requireTokens, signToken } from "../../../web/testing/token-server.ts";
import { YjsProvider, type YjsProviderOptions } from "../src/yjs/index.ts";
import { createClient, selectSite } from "./fixtures.ts";

/** Gives each test of the current file a new document, and returns functions that access it. */
export function useYjsDocument(getCluster: () => DevCluster) {
  let documentId: string;
  beforeEach(() => void (documentId = randomUUID()));

  let tokenSite: string | undefined;

  /** Restarts the node of `site` with token keys. The other nodes then serve no client. */
  const requireTokensAt = (site: string) =>
    requireTokens(getCluster(), getCluster().getNode((tokenSite = site)));

  const createAdminClient = (site = "paris") =>
    createClient({
      sites: selectSite(getCluster(), tokenSite ?? site),
      subject: "",
      getToken: tokenSite ? () => signToken({ prefix: "", permissions: ["admin"] }) : undefined,
    });

  const openEditor = (site = "paris", doc = new Y.Doc(), options?: YjsProviderOptions) => {
    const client = createAdminClient(site);
    const provider = new YjsProvider(client, documentId, doc, options);
    onTestFinished(() => doc.destroy());
    return { client, provider, doc, text: doc.getText() };
  };

  const readStoredText = async (): Promise<string> => {
    const { client, provider, text } = openEditor("frankfurt", undefined, { readOnly: true });
    await provider.waitSynced().finally(() => client.close());
    return text.toJSON();
  };

  return {
    getDocumentId: () => documentId,
    requireTokensAt,
    createAdminClient,
    openEditor,
    readStoredText,
  };
}
