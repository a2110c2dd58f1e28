import { Awareness } from "y-protocols/awareness";
import type * as Y from "yjs";
import type { Client } from "../client.ts";
import type { BivaneError } from "../errors.ts";
import type { SessionEvents } from "../session-types.ts";
import type { Session } from "../session.ts";
import { StateEmitter, type SessionState } from "../state.ts";
import { AwarenessBinding } from "./awareness.ts";
import { DocumentSync } from "./document-sync.ts";
import { Subdocuments } from "./subdocuments.ts";

/** The options of a YjsProvider. */
export interface YjsProviderOptions {
  /** Receive only. Local changes are not sent, and leave `state.isSaved` false. */
  readOnly?: boolean;
  /** Default: a new Awareness, which the provider destroys. */
  awareness?: Awareness;
  /** Whether each loaded subdocument is synced as `${documentId}/${guid}`. Default: true. */
  subdocuments?: boolean;
}

/** The events of a YjsProvider. */
export type YjsProviderEvents = Pick<SessionEvents, "state" | "warning" | "error">;

/**
 * Synchronises a Y.Doc with a document, which y-websocket clients may edit too. `state.isSaved` is
 * true only while everything in the Y.Doc and its subdocuments is stored in two failure domains.
 */
export class YjsProvider extends StateEmitter<YjsProviderEvents> {
  readonly session: Session;
  readonly awareness: Awareness;
  private readonly awarenessBinding: AwarenessBinding;
  private readonly sync: DocumentSync;
  private readonly subdocuments?: Subdocuments;

  constructor(
    client: Client,
    documentId: string,
    readonly doc: Y.Doc,
    private readonly options: YjsProviderOptions = {},
  ) {
    super();
    const { readOnly = false, subdocuments = true } = options;
    const reportWarning = (error: BivaneError) => this.emit("warning", error);
    const handleChange = () => this.emitState();
    const context = { client, readOnly, origin: this, reportWarning };
    this.sync = new DocumentSync(context, documentId, doc, handleChange);
    this.session = this.sync.session;
    if (subdocuments) this.subdocuments = new Subdocuments(context, documentId, doc, handleChange);
    this.awareness = options.awareness ?? new Awareness(doc);
    this.awarenessBinding = new AwarenessBinding(this.session, this.awareness, reportWarning);
    this.session.on("error", (error) => this.emit("error", error));
    doc.on("destroy", this.destroy);
  }

  get state(): SessionState {
    return this.subdocuments?.mergeState(this.sync.state) ?? this.sync.state;
  }

  /** Closes the session and detaches from the Y.Doc. The client sends what is in its store. */
  readonly destroy = (): void => {
    this.doc.off("destroy", this.destroy);
    this.sync.destroy();
    this.subdocuments?.destroy();
    this.awarenessBinding.destroy();
    if (!this.options.awareness) this.awareness.destroy();
  };
}
