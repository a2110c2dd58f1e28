import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import { setIfUndefined } from "lib0/map";
import {
  applyAwarenessUpdate,
  encodeAwarenessUpdate,
  outdatedTimeout,
  removeAwarenessStates,
  type Awareness,
} from "y-protocols/awareness";
import type * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import type { Presence } from "../protocol.ts";
import type { Session } from "../session.ts";

/** Peers renew their states every 18 s or less, so an answer to them precedes their timeout. */
const RENEWAL_AGE_MS = outdatedTimeout / 3;

/** Lets peers that reconnect together share one renewal. */
const RECONNECT_RENEWAL_DELAY_MS = 1000;
const MAX_SEEN_IDS = 4096;

/** The Awareness that was last bound for each Y.Doc. */
const lastAwarenessByDoc = new WeakMap<Y.Doc, Awareness>();

type AwarenessChanges = Record<"added" | "updated" | "removed", number[]>;

/** The state that one session announces for one awareness ID. */
interface Announcement {
  subject: string;
  /** An awareness update with only this state. */
  update: Uint8Array;
}

/** Carries Yjs awareness as presence, in the encoding that nodes use for y-websocket clients. */
export class AwarenessBinding {
  /** The awareness IDs that each session has last announced, by client ID. */
  private readonly announcedIds = new Map<string, number[]>();
  /** By awareness ID and client ID. A client that reconnects has two sessions for a while. */
  private readonly announcements = new Map<number, Map<string, Announcement>>();
  /** The subject that each awareness ID belongs to, while any session announces that ID. */
  private readonly owners = new Map<number, string>();
  /** The awareness IDs that any session has announced, from the oldest to the newest. */
  private readonly seenIds = new Set<number>();
  private renewalTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly session: Session,
    private readonly awareness: Awareness,
    private readonly reportWarning: (error: BivaneError) => void,
  ) {
    continueClock(awareness);
    awareness.on("update", this.handleUpdate);
    session.on("presence", (changes) => this.handlePresence(changes));
    // A peer that has removed this state ignores it until its clock rises.
    session.on("open", () => this.renewLocalState());
  }

  destroy(): void {
    this.awareness.off("update", this.handleUpdate);
    clearTimeout(this.renewalTimer);
  }

  private renewLocalState(): void {
    this.awareness.setLocalState(this.awareness.getLocalState());
  }

  private readonly handleUpdate = ({ added, updated, removed }: AwarenessChanges): void => {
    const { awareness } = this;
    if (![...added, ...updated, ...removed].includes(awareness.clientID)) return;
    const data =
      awareness.getLocalState() && encodeAwarenessUpdate(awareness, [awareness.clientID]);
    try {
      this.session.setPresence(data);
    } catch (error) {
      // The previous state is out of date.
      this.session.setPresence(null);
      this.reportWarning(error as BivaneError);
    }
  };

  private handlePresence(changes: Presence[]): void {
    const changedIds = new Set(changes.flatMap((change) => this.recordPresence(change)));
    changedIds.delete(this.awareness.clientID);
    for (const id of changedIds) this.applyAnnouncements(id);
    // A browser delays the timer with which a hidden tab renews its state, but not its messages.
    const { lastUpdated = 0 } = this.awareness.meta.get(this.awareness.clientID) ?? {};
    if (Date.now() - lastUpdated > RENEWAL_AGE_MS) this.renewLocalState();
  }

  /** Replaces the announcements of one session, and returns the awareness IDs that this affects. */
  private recordPresence({ clientId, subject, data, removed }: Presence): number[] {
    const previousIds = this.announcedIds.get(clientId) ?? [];
    this.announcedIds.delete(clientId);
    for (const id of previousIds) this.announcements.get(id)?.delete(clientId);
    if (removed) return previousIds;
    const updates = this.splitUpdate(clientId, data);
    this.announcedIds.set(clientId, [...updates.keys()]);
    const [ownId] = updates.keys();
    if (previousIds.length === 0 && ownId !== undefined) this.handleNewSession(ownId);
    for (const [id, update] of updates) {
      const bySession = setIfUndefined(this.announcements, id, () => new Map());
      bySession.set(clientId, { subject, update });
    }
    return [...previousIds, ...updates.keys()];
  }

  /** A y-websocket client that reconnects ignores this client's state until its clock rises. */
  private handleNewSession(id: number): void {
    if (this.seenIds.delete(id)) {
      this.renewalTimer ??= setTimeout(() => {
        this.renewalTimer = undefined;
        this.renewLocalState();
      }, RECONNECT_RENEWAL_DELAY_MS);
    }
    this.seenIds.add(id);
    const [oldestId] = this.seenIds;
    if (this.seenIds.size > MAX_SEEN_IDS) this.seenIds.delete(oldestId!);
  }

  /** Returns one awareness update for each ID in `data`. */
  private splitUpdate(clientId: string, data: Uint8Array): Map<number, Uint8Array> {
    const updates = new Map<number, Uint8Array>();
    try {
      const decoder = decoding.createDecoder(new Uint8Array(data));
      for (let count = decoding.readVarUint(decoder); count > 0; count--) {
        const start = decoder.pos;
        const id = decoding.readVarUint(decoder);
        decoding.readVarUint(decoder); // The clock.
        JSON.parse(decoding.readVarString(decoder));
        const encoder = encoding.createEncoder();
        encoding.writeVarUint(encoder, 1);
        encoding.writeUint8Array(encoder, data.subarray(start, decoder.pos));
        updates.set(id, encoding.toUint8Array(encoder));
      }
    } catch (cause) {
      const message = `the presence of client ${clientId} is not a Yjs awareness update`;
      this.reportWarning(new BivaneError("invalid_presence", message, { cause }));
      updates.clear();
    }
    return updates;
  }

  /** Shows what the owner of the awareness ID `id` announces, and nothing that another user does. */
  private applyAnnouncements(id: number): void {
    const announcements = [...(this.announcements.get(id)?.values() ?? [])];
    const subjects = new Set(announcements.map(({ subject }) => subject));
    // If two users announce an ID before this client connects, neither is known to own it.
    if (!this.owners.has(id) && subjects.size === 1) this.owners.set(id, announcements[0]!.subject);
    const accepted = announcements.filter(({ subject }) => subject === this.owners.get(id));
    for (const { update } of accepted) applyAwarenessUpdate(this.awareness, update, this);
    if (accepted.length > 0) return;
    removeAwarenessStates(this.awareness, [id], this);
    // Without its clock, the same state is accepted again after this client reconnects.
    this.awareness.meta.delete(id);
    if (announcements.length > 0) return;
    this.announcements.delete(id);
    this.owners.delete(id);
  }
}

/** A new Awareness starts at clock 0, but peers ignore its ID up to the clock of its predecessor. */
function continueClock(awareness: Awareness): void {
  const { doc, clientID, meta } = awareness;
  const previousClock = lastAwarenessByDoc.get(doc)?.meta.get(clientID)?.clock ?? 0;
  const current = meta.get(clientID);
  if (current) current.clock = Math.max(current.clock, previousClock);
  lastAwarenessByDoc.set(doc, awareness);
}
