import * as Y from "yjs";
import type { ClaimedQueue, EditQueue, EditStore, QueueMetadata } from "../src/index.ts";

/** The metadata of a provider's queue, if its session was opened. */
export const OPENED_METADATA: QueueMetadata = {
  subject: "",
  yjs: { keepDeleted: false },
  historyId: 1,
};

/** Holds the queues that closed providers of one document have left, and stores nothing new. */
export class FixedStore implements EditStore {
  private readonly queues: ClaimedQueue[];

  constructor(
    private readonly documentId: string,
    updatesByQueue: Uint8Array[][],
    metadata: QueueMetadata | null = OPENED_METADATA,
  ) {
    this.queues = updatesByQueue.map((updates, queueIndex) => {
      const claimed: ClaimedQueue = {
        clientId: `closed-${queueIndex}`,
        edits: updates.map((data, index) => ({ clientSeq: index + 1, data })),
        metadata: metadata ?? undefined,
        queue: {
          ...this.createQueue(),
          deleteEdits: (lastClientSeq) => {
            claimed.edits = claimed.edits.filter(({ clientSeq }) => clientSeq > lastClientSeq);
            return Promise.resolve();
          },
        },
      };
      return claimed;
    });
  }

  /** Set it to have a client send the queues without a session. */
  listQueues?: EditStore["listQueues"];

  get editCount(): number {
    return this.queues.flatMap(({ edits }) => edits).length;
  }

  enableBackgroundSending(): this {
    const { documentId } = this;
    this.listQueues = async () =>
      (await this.claimQueues()).map(({ clientId }) => ({ documentId, clientId }));
    return this;
  }

  createQueue(): EditQueue {
    return { addEdits: async () => {}, deleteEdits: async () => {}, release() {} };
  }

  claimQueues(): Promise<ClaimedQueue[]> {
    const queues = this.queues.filter(({ edits }) => edits.length > 0);
    return Promise.resolve(queues.map((claimed) => ({ ...claimed })));
  }
}

/** Runs `change` as one transaction of `doc`, and returns its update. */
export function captureTransaction(doc: Y.Doc, change: () => unknown): Uint8Array {
  let update!: Uint8Array;
  doc.once("update", (data) => (update = data));
  doc.transact(change);
  return update;
}

/** Returns the update with which `clientID` inserts `text` into an empty Y.Doc. */
export function encodeText(text: string, clientID: number): Uint8Array {
  const doc = Object.assign(new Y.Doc(), { clientID });
  return captureTransaction(doc, () => doc.getText().insert(0, text));
}
