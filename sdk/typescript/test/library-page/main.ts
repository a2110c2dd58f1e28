import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import { IndexeddbPersistence } from "y-indexeddb";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { Client, findNearestUrl, type ClientOptions } from "../../src/index.ts";
import { YjsProvider } from "../../src/yjs/index.ts";

/** An application whose every step a test decides. */
class Application {
  client!: Client;
  provider!: YjsProvider;
  hocuspocus!: HocuspocusProvider;
  /** The Y.Docs of openWithEachProvider, and how often the sockets of its other providers have closed. */
  docs: Y.Doc[] = [];
  closeCount = 0;
  /** The result of getToken, which fails while this is undefined. */
  token?: string = "";
  readonly warningCodes: string[] = [];

  get text(): Y.Text {
    return this.provider.doc.getText();
  }

  createClient(options: ClientOptions): void {
    const getToken = () => this.token ?? Promise.reject(new Error("the backend is unreachable"));
    this.client = new Client({ subject: "", ...options, getToken });
    this.client.on("warning", (warning) =>
      this.warningCodes.push(String(Reflect.get(warning, "code"))),
    );
  }

  openDocument(documentId: string, initialText = ""): void {
    const doc = new Y.Doc();
    doc.getText().insert(0, initialText);
    this.attachProvider(documentId, doc);
  }

  openCache(name: string): IndexeddbPersistence {
    return new IndexeddbPersistence(name, new Y.Doc());
  }

  attachProvider(documentId: string, doc: Y.Doc): void {
    this.provider = new YjsProvider(this.client, documentId, doc);
    this.provider.on("warning", ({ code }) => this.warningCodes.push(code));
  }

  /** Adds an instance of the subdocument `guid` to the provider's Y.Doc, under `key`. */
  addSubdocument(key: string, guid: string): Y.Doc {
    return this.provider.doc.getMap<Y.Doc>("pages").set(key, new Y.Doc({ guid }));
  }

  /** Returns the text of `documentId` as a y-websocket client of the nearest site gets it. */
  async readThroughNearestSite(urls: string[], documentId: string): Promise<string> {
    const url = await findNearestUrl(urls, { documentId });
    const serverUrl = `${url.replace("http", "ws")}/yjs`;
    const options = { params: { token: this.token! }, disableBc: true };
    const provider = new WebsocketProvider(
      serverUrl,
      encodeURIComponent(documentId),
      new Y.Doc(),
      options,
    );
    await new Promise((resolve) => provider.once("sync", resolve));
    provider.destroy();
    return provider.doc.getText().toJSON();
  }

  /** Opens `documentId` with each of the three kinds of provider, which all use the client's node. */
  openWithEachProvider(documentId: string): void {
    const WebSocketPolyfill = this.client.createYjsWebSocketClass();
    const [token, docs] = [this.token!, [new Y.Doc(), new Y.Doc()] as const];
    const options = { WebSocketPolyfill, params: { token }, disableBc: true };
    const plain = new WebsocketProvider("ws://ignored/yjs", documentId, docs[0], options);
    const websocketProvider = new HocuspocusProviderWebsocket({
      url: "ws://ignored/hocuspocus",
      WebSocketPolyfill,
    });
    this.hocuspocus = new HocuspocusProvider({
      websocketProvider,
      name: documentId,
      token,
      document: docs[1],
    });
    this.hocuspocus.attach();
    plain.on("connection-close", () => this.closeCount++);
    websocketProvider.on("close", () => this.closeCount++);
    this.openDocument(documentId);
    this.docs = [this.provider.doc, ...docs];
  }

  /** Opens the default store's database as the first release does. */
  async openDatabase(): Promise<IDBDatabase> {
    const request = indexedDB.open("bivane-edits", 1);
    request.onupgradeneeded = () => request.result.createObjectStore("edits");
    await new Promise((resolve) => (request.onsuccess = resolve));
    return request.result;
  }

  async countBatches(): Promise<number> {
    const store = (await this.openDatabase()).transaction("edits").objectStore("edits");
    const request = store.count(IDBKeyRange.lowerBound([]));
    await new Promise((resolve) => (request.onsuccess = resolve));
    return request.result;
  }
}

declare global {
  var app: Application;
}

globalThis.app = new Application();
