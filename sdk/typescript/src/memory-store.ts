import type { ClaimedQueue, EditQueue, EditStore, QueueMetadata, QueueName } from "./edit-store.ts";
import type { PendingEdit } from "./outbox.ts";

interface MemoryQueue extends QueueName {
  edits: PendingEdit[];
  metadata?: QueueMetadata;
  /** Its session has not released it. */
  isLive: boolean;
  claimCount: number;
  /** Receives `edits` after each operation. */
  handleChange?: (edits: PendingEdit[]) => void;
}

/** An EditStore that lasts as long as its client. It passes edits from a closed session to the next one. */
export class MemoryEditStore implements EditStore {
  /** Oldest first. A queue leaves when it is empty and not live. */
  private readonly queues = new Set<MemoryQueue>();

  createQueue(
    documentId: string,
    clientId: string,
    handleChange?: MemoryQueue["handleChange"],
  ): EditQueue {
    const stored: MemoryQueue = {
      documentId,
      clientId,
      edits: [],
      isLive: true,
      claimCount: 0,
      handleChange,
    };
    this.queues.add(stored);
    return this.openQueue(stored, () => (stored.isLive = false));
  }

  claimQueues(documentId: string): Promise<ClaimedQueue[]> {
    const claims = [...this.queues]
      .filter((stored) => stored.documentId === documentId && !stored.isLive)
      .map((stored) => {
        stored.claimCount++;
        const { clientId, edits, metadata } = stored;
        const queue = this.openQueue(stored, () => stored.claimCount--);
        return { queue, clientId, edits: [...edits], metadata };
      });
    return Promise.resolve(claims);
  }

  listQueues(): Promise<QueueName[]> {
    return Promise.resolve([...this.queues].filter((queue) => !queue.isLive && !queue.claimCount));
  }

  private openQueue(stored: MemoryQueue, unlock: () => void): EditQueue {
    const updateQueue = (update: () => unknown) => {
      update();
      stored.handleChange?.(stored.edits);
      if (stored.edits.length === 0 && !stored.isLive) this.queues.delete(stored);
      return Promise.resolve();
    };
    return {
      addEdits: (edits, metadata) =>
        updateQueue(() => {
          for (const edit of edits) stored.edits.push(edit);
          stored.metadata = metadata;
        }),
      setMetadata: (metadata) => updateQueue(() => (stored.metadata = metadata)),
      deleteEdits: (lastClientSeq) =>
        updateQueue(() => {
          stored.edits = stored.edits.filter(({ clientSeq }) => clientSeq > lastClientSeq);
        }),
      release: () => void updateQueue(unlock),
    };
  }
}
