import { once } from "node:events";
import { rm } from "node:fs/promises";
import { isDeepStrictEqual } from "node:util";
import { gunzipSync } from "node:zlib";
import { Client } from "@bivane/client";
import { YjsProvider } from "@bivane/client/yjs";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { ServerFrame, SiteMap, SUBPROTOCOL } from "../../../sdk/typescript/src/protocol.ts";
import { DevCluster, type ClusterNode } from "../../../web/testing/cluster.ts";
import { FaultProxy } from "../../../web/testing/proxy.ts";
import { getTokenFlags, signToken } from "../../../web/testing/token-server.ts";
import { waitUntil } from "../../../web/testing/wait.ts";

const getAdminToken = () => signToken({ prefix: "", permissions: ["admin"] });

/** A cluster that requires tokens, a proxy in front of each node, and a spare cluster to restore to. */
export class Deployment {
  readonly proxies: FaultProxy[] = [];
  /** The first one is in service. */
  private readonly clusters: DevCluster[] = [];

  async start(): Promise<void> {
    const startCluster = async () => this.clusters.push(await DevCluster.start(["--sites", "4"]));
    await Promise.all([startCluster(), startCluster()]);
    for (const node of this.cluster.nodes)
      this.proxies.push(await FaultProxy.start(node.client_url));
    const configureCluster = async (cluster: DevCluster) => {
      for (const node of cluster.nodes) await this.restartNode(cluster, node);
      // A site map lags behind a restart. An editor that learned a direct URL would bypass the faults.
      for (const node of cluster.nodes) {
        await waitUntil(`${node.name} lists every proxy and nothing else`, () =>
          this.listsOnlyProxies(node),
        );
      }
    };
    await Promise.all(this.clusters.map(configureCluster));
  }

  async stop(): Promise<void> {
    for (const proxy of this.proxies) proxy.close();
    await Promise.all(this.clusters.map((cluster) => cluster.stop()));
  }

  /** Applies `mode` to the editors' network. Only "drop-all" leaves their connections open. */
  setNetworkMode(mode: FaultProxy["mode"]): void {
    for (const proxy of this.proxies) {
      if (mode === "drop-all") proxy.mode = mode;
      else if (mode !== proxy.mode) proxy.resetConnections(mode);
    }
  }

  setLinkSpeed(bytesPerSecond: number, rttMs: number): void {
    for (const proxy of this.proxies) Object.assign(proxy, { bytesPerSecond, rttMs });
  }

  /** Runs `operation` with an administrator's client, which does not use the proxies. */
  async runAsAdmin<T>(operation: (client: Client) => Promise<T>): Promise<T> {
    const sites = this.cluster.nodes.map((node) => ({ name: node.site, urls: [node.client_url] }));
    const client = new Client({ sites, getToken: getAdminToken, subject: "" });
    return operation(client).finally(() => client.close());
  }

  /** Kills the owner of `documentId`, and starts it again when `outage` has finished. */
  async crashOwner(documentId: string, outage: () => Promise<void>): Promise<void> {
    const { owner } = await this.runAsAdmin((client) => client.locate(documentId));
    await this.restartNode(this.cluster, this.cluster.getNode(owner), outage);
  }

  async createBackup(): Promise<string> {
    return this.cluster.createBackup(["--token", await getAdminToken()]);
  }

  /** Restores `documentId` to the spare cluster, and directs new connections there. */
  async restoreDocument(documentId: string, backupPath: string): Promise<void> {
    this.clusters.reverse();
    const flags = ["--document", documentId, "--token", await getAdminToken()];
    await this.cluster.runAdminCommand(["restore", backupPath, ...flags]);
    await rm(backupPath);
    for (const [index, node] of this.cluster.nodes.entries()) {
      this.proxies[index]!.targetUrl = node.client_url;
    }
  }

  /** Opens `documentId` as a new client of the given kind, and returns its detached Y.Doc. */
  async readDocument(documentId: string, kind: "provider" | "y-websocket"): Promise<Y.Doc> {
    const doc = new Y.Doc();
    if (kind === "provider") {
      await this.runAsAdmin((client) =>
        new YjsProvider(client, documentId, doc, { readOnly: true }).waitSynced(),
      );
    } else {
      const url = `${this.cluster.nodes[0]!.client_url.replace("http", "ws")}/yjs`;
      const provider = new WebsocketProvider(url, documentId, doc, {
        params: { token: await signToken({ document: documentId, permissions: ["read"] }) },
        WebSocketPolyfill: WebSocket as never,
        disableBc: true,
      });
      await new Promise((resolve) => provider.once("sync", resolve));
      provider.destroy();
    }
    doc.destroy();
    return doc;
  }

  private get cluster(): DevCluster {
    return this.clusters[0]!;
  }

  private async listsOnlyProxies(node: ClusterNode): Promise<boolean> {
    const url = `${node.client_url.replace("http", "ws")}/v1/ws?map=1`;
    const socket = new WebSocket(url, SUBPROTOCOL);
    const [frame] = (await once(socket, "message")) as [Buffer];
    socket.close();
    const hello = ServerFrame.decode(frame).messages[0]?.hello;
    if (!hello?.siteMap) return false;
    const proxyUrls = this.proxies.map((proxy) => proxy.url).sort();
    return [hello.sites, SiteMap.decode(gunzipSync(hello.siteMap)).sites].every((sites) =>
      isDeepStrictEqual(sites.flatMap((site) => site.urls).sort(), proxyUrls),
    );
  }

  private async restartNode(
    cluster: DevCluster,
    node: ClusterNode,
    outage?: () => Promise<void>,
  ): Promise<void> {
    const { url } = this.proxies[cluster.nodes.indexOf(node)]!;
    const tokenFlags = await getTokenFlags(cluster);
    await Promise.all([cluster.killNode(node), outage?.()]);
    await cluster.restartNode(node, [...tokenFlags, "--client-advertise", url]);
  }
}
