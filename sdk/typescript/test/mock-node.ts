import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { onTestFinished } from "vitest";
import { WebSocketServer, type WebSocket } from "ws";
import * as protocol from "../src/protocol.ts";

const LIMITS = {
  maxEditBytes: 0,
  maxMessageBytes: 0,
  maxPresenceBytes: 0,
  maxSessions: 0,
  maxUnacknowledgedEdits: 256,
  maxRequests: 0,
};

/** A scripted node, for distances and answers that a cluster on loopback does not produce. */
export class MockNode {
  sites: protocol.Site[] = [];
  /** Returns the answers to a message other than Ping. */
  answerMessage: (message: protocol.ClientMessage) => Partial<protocol.ServerMessage>[] = () => [];
  isLoaded = false;
  reconnectSpreadMs?: number;
  acceptsStandby?: boolean;
  readonly opens: protocol.Open[] = [];
  private readonly httpServer = createServer((_, response) =>
    response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).end(),
  ).listen(0, "127.0.0.1");
  readonly server = new WebSocketServer({ server: this.httpServer });

  private constructor(
    readonly name: string,
    public pongDelayMs: number,
  ) {
    this.server.on("connection", (socket, { url }) => {
      if (!url!.startsWith("/yjs/")) this.handleConnection(socket);
    });
  }

  /** Starts a node that stops when the current test ends. */
  static async start(name: string, pongDelayMs = 0): Promise<MockNode> {
    const node = new MockNode(name, pongDelayMs);
    onTestFinished(() => void node.httpServer.close());
    await once(node.server, "listening");
    return node;
  }

  /** Describes this node's site as a node at `rttMs` from it does. */
  describeSite(rttMs = 0): protocol.Site {
    const url = `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
    return { name: this.name, failureDomain: this.name, urls: [url], rttMs };
  }

  private handleConnection(socket: WebSocket): void {
    const send = (...messages: protocol.ServerMessage[]) =>
      socket.send(protocol.ServerFrame.encode({ messages }).finish());
    const { name, sites, isLoaded, acceptsStandby } = this;
    const hello = { site: name, node: name, sites, limits: LIMITS, isLoaded, acceptsStandby };
    // A search estimates RTTs from handshakes, so a distant node's must be slow too.
    setTimeout(() => send({ id: 0, hello }), 2 * this.pongDelayMs);
    socket.on("message", (data: Buffer) => {
      for (const message of protocol.ClientFrame.decode(data).messages) {
        if (message.open) this.opens.push(message.open);
        const { ping } = message;
        // A Pong with the value from the time of its Ping would replace one that a test has sent since.
        const sendPong = (nonce: number) =>
          send({
            id: 0,
            pong: { nonce, keepaliveMs: 0, reconnectSpreadMs: this.reconnectSpreadMs },
          });
        if (ping) setTimeout(() => sendPong(ping.nonce), this.pongDelayMs);
        else send(...this.answerMessage(message).map((answer) => ({ id: message.id, ...answer })));
      }
    });
  }
}
