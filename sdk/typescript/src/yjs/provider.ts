import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";
import { raceAbort } from "../async.ts";
import type { Client } from "../client.ts";
import { BivaneError } from "../errors.ts";
import type { RequestOptions } from "../requests.ts";
import type { SessionEvents } from "../session-types.ts";
import type { Session } from "../session.ts";
import { mergeStates, StateEmitter, type SessionState } from "../state.ts";
import { validateDocumentId } from "../validation.ts";
import { AwarenessBinding } from "./awareness.ts";
import { guardClientIds } from "./client-ids.ts";
import { ClosedInstances } from "./closed-instances.ts";
import { DocumentSync } from "./document-sync.ts";
import { Subdocuments } from "./subdocuments.ts";
import { UntrackedChanges } from "./untracked-changes.ts";
import { VersionRestore } from "./version-restore.ts";

/** The options of a YjsProvider. */
export interface YjsProviderOptions {
  /** Receive only. Local changes are not sent, and leave `state.isSaved` false. */
  readOnly?: boolean;
  /** Default: a new Awareness, which the provider destroys. */
  awareness?: Awareness;
  /** Whether each loaded subdocument is synced as `${documentId}/${guid}`. Default: true. */
  subdocuments?: boolean;
  /** Whether to open the document at once. Lexical needs false, and calls `connect` itself. Default: true. */
  connect?: boolean;
  /** A new document, and each new subdocument, stays at the nodes with this label. */
  residency?: string;
}

/** What an editor with a YjsProvider shows to its user. */
export interface YjsProviderState extends SessionState {
  /**
   * Typing is safe, with or without a connection. Make the editor read-only while this is false: a change could
   * never be saved, or the Y.Doc may show content that an edit in the store deletes, with whatever is typed into it.
   */
  isEditable: boolean;
}

/** The events of a YjsProvider. */
export interface YjsProviderEvents extends Pick<SessionEvents, "warning" | "error" | "broadcast"> {
  state: YjsProviderState;
  /** `state.isSynced` has changed. Editor bindings expect this event and the next two, as y-websocket has them. */
  sync: boolean;
  synced: boolean;
  status: { status: "connecting" | "connected" | "disconnected" };
}

const DESTROYED_ERROR = new BivaneError("closed", "the provider is destroyed");

/** The parts of a provider that last from `connect` to `disconnect`. */
interface Binding {
  sync: DocumentSync;
  subdocuments?: Subdocuments;
  awareness: AwarenessBinding;
}

/**
 * Synchronises a Y.Doc with a document, which y-websocket clients may edit too. `state.isSaved` is
 * true only while everything in the Y.Doc and its subdocuments is stored in two failure domains.
 */
export class YjsProvider extends StateEmitter<YjsProviderEvents, YjsProviderState> {
  readonly awareness: Awareness;
  /** It stays after `disconnect` and `destroy`, for its session and its state. */
  private binding?: Binding;
  private readonly closedInstances: ClosedInstances;
  private phase: "disconnected" | "open" | "destroyed" = "disconnected";
  private status: YjsProviderEvents["status"]["status"] = "disconnected";
  /** Set unless the phase is "open". */
  private untracked?: UntrackedChanges;
  /** A binding has compared the Y.Doc with the edits that earlier pages have left in the store. */
  private hasCheckedStore = false;

  constructor(
    private readonly client: Client,
    private readonly documentId: string,
    readonly doc: Y.Doc,
    private readonly options: YjsProviderOptions = {},
  ) {
    super();
    validateDocumentId(documentId);
    validateDoc(doc);
    guardClientIds(doc);
    this.closedInstances = new ClosedInstances(
      client,
      (error) => this.emit("warning", error),
      () => this.emitChanges(),
    );
    this.awareness = options.awareness ?? new Awareness(doc);
    doc.on("destroy", this.destroy);
    if (options.connect ?? true) this.connect();
    else this.watchUntrackedChanges([]);
  }

  /** The value of the last event "synced", as y-websocket has it. */
  get synced(): boolean {
    return this.status === "connected";
  }

  /** The session of the last `connect`. */
  get session(): Session {
    if (!this.binding) throw new BivaneError("closed", "the provider has not been connected yet");
    return this.binding.sync.session;
  }

  /** Opens the document after `connect: false` or `disconnect`, and sends what it lacks of the Y.Doc. */
  connect(): void {
    if (this.phase !== "disconnected") return;
    const { client, documentId, doc } = this;
    const { readOnly = false, subdocuments = true, residency } = this.options;
    const reportWarning = (error: BivaneError) => this.emit("warning", error);
    const handleChange = () => this.emitChanges();
    const context = { client, readOnly, residency, origin: this, reportWarning };
    const { untracked } = this;
    const untrackedDocs = untracked?.stop() ?? [];
    const { hasLocalChanges } = untracked ?? {};
    const sync = new DocumentSync(context, documentId, doc, handleChange, hasLocalChanges);
    this.binding = {
      sync,
      subdocuments: subdocuments
        ? new Subdocuments(context, documentId, doc, this.closedInstances, handleChange)
        : undefined,
      awareness: new AwarenessBinding(sync.session, this.awareness, reportWarning),
    };
    sync.session.on("error", (error) => this.emit("error", error));
    sync.session.on("broadcast", (message) => this.emit("broadcast", message));
    this.phase = "open";
    this.binding.subdocuments?.storeUnloadedDocs(untrackedDocs);
    if (this.untracked === untracked) this.untracked = undefined;
    queueMicrotask(handleChange);
  }

  /** Closes the session until `connect`. Meanwhile, changes are only in the Y.Doc, and not in the store. */
  disconnect(): void {
    if (this.phase === "open") this.closeBinding("disconnected");
  }

  /** See Session.broadcast. */
  broadcast(data: Uint8Array | string): boolean {
    return this.binding?.sync.session.broadcast(data) ?? false;
  }

  /**
   * Gives the Y.Doc the content that the document had at `seq`, as a new edit, and resolves when that is saved. Edits
   * that follow the call stay, and if one is another restore, it rejects with "restore_conflict". It needs the "history"
   * permission. Subdocuments have their own histories, and keep their content.
   */
  async restoreVersion(seq: number, { signal }: RequestOptions = {}): Promise<void> {
    this.requireWritable();
    const { sync } = this.binding!;
    const { session } = sync;
    const waitFor = (condition: () => boolean) => {
      const done = this.waitUntil(() => condition() || !!session.state.error);
      return signal ? raceAbort(done, signal) : done;
    };
    const content = Y.encodeStateAsUpdate(this.doc);
    const seen = { content, seq: sync.appliedSeq, historyId: session.historyId };
    const restore = new VersionRestore(this.client, this.documentId, seen, signal);
    const restoredSeq = await restore.run(seq, async () => {
      await waitFor(() => sync.state.isSynced);
      const isSaved = sync.createSavedCondition();
      await waitFor(() => isSaved() || !!sync.state.refusal);
      // The revert is computed from the Y.Doc, so the document must be able to get its changes.
      const error = session.state.error ?? sync.contentRefusal;
      if (error) throw error;
      return { isRefused: !isSaved() && sync.hasRefusedChanges };
    });
    await waitFor(() => sync.appliedSeq >= restoredSeq);
  }

  private requireWritable(): void {
    if (this.options.readOnly)
      throw new BivaneError("invalid_request", "the provider is read-only");
    if (this.phase !== "open") throw new BivaneError("closed", `the provider is ${this.phase}`);
  }

  /** Closes the session and detaches from the Y.Doc. The client sends what is in its store. */
  readonly destroy = (): void => {
    this.doc.off("destroy", this.destroy);
    this.closeBinding("destroyed");
    if (!this.options.awareness) this.awareness.destroy();
  };

  protected computeState(): YjsProviderState {
    const { sync, subdocuments } = this.binding ?? {};
    const rootState = sync?.state ?? { isSynced: false, isSaved: true, pendingCount: 0 };
    const state = mergeStates([
      subdocuments?.mergeState(rootState) ?? rootState,
      ...this.closedInstances.listStates(),
    ]);
    state.isSaved &&= this.untracked?.isEmpty ?? true;
    if (this.phase === "destroyed") state.error ??= DESTROYED_ERROR;
    if (this.phase === "disconnected") state.error = undefined;
    const isEditable = !this.options.readOnly && !state.error && !this.mayLoseTyping();
    return { ...state, isEditable };
  }

  private mayLoseTyping(): boolean {
    const { doc, binding } = this;
    // Until the store is read, content of other clients can only be from a cache.
    const hasCachedContent = doc.store.clients.size > Number(doc.store.clients.has(doc.clientID));
    return (
      (hasCachedContent && !this.hasCheckedStore && !binding?.sync.hasCheckedStore) ||
      !!binding?.sync.losesTyping ||
      !!binding?.subdocuments?.losesTyping
    );
  }

  private closeBinding(nextPhase: typeof this.phase): void {
    const binding = this.phase === "open" ? this.binding : undefined;
    this.phase = nextPhase;
    this.hasCheckedStore ||= !!binding?.sync.hasCheckedStore;
    if (binding)
      this.watchUntrackedChanges([this.doc, ...(binding.subdocuments?.listSavedDocs() ?? [])]);
    this.releaseDestroyedWatch();
    binding?.sync.destroy();
    binding?.subdocuments?.destroy();
    if (nextPhase === "destroyed") this.closedInstances.destroy();
    binding?.awareness.destroy();
    this.emitChanges();
  }

  private watchUntrackedChanges(trackedDocs: Y.Doc[]): void {
    const { subdocuments = true } = this.options;
    this.untracked = new UntrackedChanges(this.doc, subdocuments, new Set(trackedDocs), {
      handleChange: () => {
        this.releaseDestroyedWatch();
        this.emitState();
      },
      reportWarning: (error) => this.emit("warning", error),
    });
  }

  /** Nothing saves a change after `destroy`, so the first one ends `isSaved` for good. */
  private releaseDestroyedWatch(): void {
    if (this.phase === "destroyed" && this.untracked?.hasChanges) this.untracked.stop();
  }

  private emitChanges(): void {
    this.emitState();
    const { state, status: previousStatus } = this;
    const isOpen = this.phase === "open" && !state.error;
    const status = !isOpen ? "disconnected" : state.isSynced ? "connected" : "connecting";
    if (status === previousStatus) return;
    this.status = status;
    this.emit("status", { status });
    if (![status, previousStatus].includes("connected")) return;
    this.emit("synced", status === "connected");
    this.emit("sync", status === "connected");
  }
}

/** Yjs recognises its types by their classes, so another copy would load saved content as empty. */
function validateDoc(doc: unknown): void {
  if (doc instanceof Y.Doc) return;
  const message =
    "doc is not a Y.Doc of the copy of yjs 13 that this library imports. Install one version of yjs, and load it as an ES module: " +
    'a CommonJS application gets another copy from require("yjs"), and must use await import("yjs")';
  throw new BivaneError("invalid_yjs_document", message);
}
