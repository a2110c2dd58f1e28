import { BivaneError } from "../src/index.ts";
import { Opened, type Append } from "../src/protocol.ts";
import { MockNode } from "./mock-node.ts";

const PLACEMENT = { epoch: 1, owner: "paris", storedAt: [], historyId: 0 };

/** A MockNode with one document at `seq`, which applies every Append that `refuseAppend` lets pass. */
export class ScriptedDocument {
  readonly texts: string[] = [];
  readonly appends: Append[] = [];
  refuseOpen: () => BivaneError | undefined = () => undefined;
  refuseAppend: (text: string, append: Append) => BivaneError | "no answer" | undefined = () =>
    undefined;

  private constructor(
    readonly node: MockNode,
    seq: number,
  ) {
    const refusedIds = new Set<number>();
    node.answerMessage = ({ id, open, append }) => {
      if (open) {
        const closed = this.refuseOpen();
        refusedIds[closed ? "add" : "delete"](id);
        return [closed ? { closed } : { opened: { ...Opened.decode(new Uint8Array()), seq } }];
      }
      if (!append || refusedIds.has(id)) return [];
      this.appends.push(append);
      const { firstClientSeq } = append;
      const texts = append.edits.map((data) => Buffer.from(data).toString());
      const error = this.refuseAppend(texts[0]!, append);
      if (error === "no answer") return [];
      if (error) return [{ appendResult: { firstClientSeq, acks: [], error } }];
      const ack = {
        firstSeq: seq + this.texts.length + 1,
        count: texts.length,
        placement: PLACEMENT,
      };
      this.texts.push(...texts);
      return [{ appendResult: { firstClientSeq, acks: [ack] } }];
    };
  }

  static async start(seq = 0): Promise<ScriptedDocument> {
    return new ScriptedDocument(await MockNode.start("paris"), seq);
  }

  get sites() {
    return [this.node.describeSite()];
  }

  dropConnections(): void {
    for (const socket of this.node.server.clients) socket.terminate();
  }
}

export function createError(code: string, details?: Partial<BivaneError>): BivaneError {
  return new BivaneError(code, "injected", details);
}
