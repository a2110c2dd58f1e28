import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";

/** A loopback TCP proxy that emulates the network between a client and a node. */
export class FaultProxy {
  url = "";
  /** The round trip that the proxy adds. */
  rttMs = 0;
  /** The bandwidth of each direction of each connection. */
  bytesPerSecond = Infinity;
  /** "drop-replies" and "drop-all" discard bytes silently; "refuse" resets new connections. */
  mode: "forward" | "drop-replies" | "drop-all" | "refuse" = "forward";
  /** When each connection was accepted, by performance.now(). */
  readonly connectionTimes: number[] = [];
  private interception?: { method: string; resolve: (path: string) => void };
  private readonly sockets = new Set<Socket>();
  private readonly server = createServer({ noDelay: true }, (socket) =>
    this.handleConnection(socket),
  );

  /** New connections go to `targetUrl`. */
  private constructor(public targetUrl: string) {}

  /** Listens on a free port and forwards to the loopback port of `targetUrl`. */
  static async start(targetUrl: string, rttMs = 0): Promise<FaultProxy> {
    const proxy = new FaultProxy(targetUrl);
    await once(proxy.server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${(proxy.server.address() as AddressInfo).port}`;
    proxy.rttMs = rttMs;
    return proxy;
  }

  /** Closes every connection, and applies `mode` to new ones. */
  resetConnections(mode: FaultProxy["mode"] = "forward"): void {
    this.mode = mode;
    for (const socket of this.sockets) socket.destroy();
  }

  /** Resets the connection of the next HTTP request with `method`, and resolves with its path. */
  interceptRequest(method: string): Promise<string> {
    return new Promise((resolve) => (this.interception = { method, resolve }));
  }

  close(): void {
    this.server.close();
    this.resetConnections();
  }

  private handleConnection(client: Socket): void {
    this.connectionTimes.push(performance.now());
    if (this.mode === "refuse") return void client.resetAndDestroy();
    const port = Number(new URL(this.targetUrl).port);
    const node = connect({ host: "127.0.0.1", port, noDelay: true });
    client.on("data", (data: Buffer) => {
      if (!this.interception) return;
      const [method, path] = data.toString("latin1").split(" ");
      if (method !== this.interception.method) return;
      this.interception.resolve(path!);
      this.interception = undefined;
      for (const socket of [node, client]) socket.destroy();
    });
    this.forwardBytes(client, node, () => this.mode === "drop-all");
    this.forwardBytes(node, client, () => this.mode.startsWith("drop"));
  }

  private forwardBytes(source: Socket, destination: Socket, isDropping: () => boolean): void {
    const queue: { dueAt: number; deliver: () => void }[] = [];
    let linkFreeAt = 0;
    const deliverDue = () => {
      while (queue[0] && queue[0].dueAt <= performance.now()) queue.shift()!.deliver();
      if (queue[0]) setTimeout(deliverDue, Math.ceil(queue[0].dueAt - performance.now())).unref();
    };
    const enqueue = (byteCount: number, deliver: () => void) => {
      if (isDropping()) return;
      linkFreeAt =
        Math.max(linkFreeAt, performance.now()) + (1000 * byteCount) / this.bytesPerSecond;
      if (queue.push({ dueAt: linkFreeAt + this.rttMs / 2, deliver }) === 1) deliverDue();
    };
    this.sockets.add(source);
    source.on("data", (data) => enqueue(data.length, () => destination.write(data)));
    source.on("error", () => source.destroy());
    source.on("close", () => {
      this.sockets.delete(source);
      enqueue(0, () => destination.end());
    });
  }
}
