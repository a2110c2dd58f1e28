import * as Y from "yjs";
import { IdSet } from "./id-set.ts";

/** The state vector fits the 64 KiB that a node accepts for a connection's first Open, with 13 bytes for each client. */
const MAX_VECTOR_CLIENT_COUNT = 4096;

/**
 * The IDs that a session has received from the document, for the state vector of its next Open.
 *
 * The state vector of the Y.Doc would hide an ID conflict: the node would omit its own content for the IDs that the
 * Y.Doc has from a cache or from a reused clientID, and the ConflictDetector would never see it.
 */
export class ReceivedIds {
  private readonly ids = new IdSet();
  /**
   * The session's own insertions, which a node does not send back if they are large. They count once the pages have
   * reached their seq, because an earlier edit may have other content under their IDs.
   */
  private acknowledged: { insertions: IdSet; seq: number }[] = [];

  recordReceived(insertions: IdSet): void {
    this.ids.addAll(insertions);
  }

  /** Takes note that the edits up to `seq` hold `insertions`. */
  recordAcknowledged(insertions: IdSet, seq: number): void {
    this.acknowledged.push({ insertions, seq });
  }

  /** Takes note that the pages have reached `lastSeq`. */
  recordLastSeq(lastSeq: number): void {
    for (const { insertions, seq } of this.acknowledged)
      if (seq <= lastSeq) this.ids.addAll(insertions);
    this.acknowledged = this.acknowledged.filter(({ seq }) => seq > lastSeq);
  }

  /** Beyond MAX_VECTOR_CLIENT_COUNT it omits the clients that have written least, whose content is sent again. */
  encodeStateVector(): Uint8Array {
    const clocks = [...this.ids]
      .filter(([, start]) => start === 0)
      .map(([client, , end]) => [client, end] as const)
      .sort(([, first], [, second]) => second - first);
    return Y.encodeStateVector(new Map(clocks.slice(0, MAX_VECTOR_CLIENT_COUNT)));
  }
}
