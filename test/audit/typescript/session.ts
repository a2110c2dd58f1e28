/** One session of the TypeScript library, for Node and for browsers. */
import { Client } from "@bivane/client";
import { fromBase64, toBase64 } from "lib0/buffer";

/** The argument that the audit passes to a driver. */
export interface Options {
  urls: string[];
  documentId: string;
  clientId: string;
  readOnly: boolean;
  tokenFile: string;
  /** The "sub" of that token. */
  subject: string;
}

/** What a session needs from its driver's process. */
export interface Host {
  readToken: () => string | Promise<string>;
  /** Receives a history.Event as JSON. */
  writeLine: (line: string) => void;
}

/** Opens the session. Its edits are in base64. */
export function openSession(options: Options, host: Host) {
  const { urls, documentId, clientId, readOnly, tokenFile, subject } = options;
  const writeEvent = (event: object) => host.writeLine(JSON.stringify(event));
  const client = new Client(tokenFile ? { urls, getToken: host.readToken, subject } : { urls });
  const session = client.open(documentId, { clientId, readOnly });
  session.on("open", ({ seq, epoch, owner }) => writeEvent({ kind: "open", seq, epoch, owner }));
  session.on("error", (error) => writeEvent({ kind: "closed", error: { detail: String(error) } }));
  session.on("ack", ({ clientSeq, seq, epoch, owner, storedAt }) =>
    writeEvent({ kind: "append", client_seq: clientSeq, seq, epoch, owner, stored_at: storedAt }),
  );
  session.on("page", ({ snapshot, edits, ...head }) =>
    writeEvent({
      ...head,
      kind: "delivery",
      snapshot: snapshot && { seq: snapshot.seq, data: toBase64(snapshot.data) },
      edits: edits.map((edit) => ({
        seq: edit.seq,
        client_id: edit.clientId,
        client_seq: edit.clientSeq,
        subject: edit.subject,
        data: toBase64(edit.data),
      })),
    }),
  );
  return {
    submitEdit: (edit: string) => void session.submit(fromBase64(edit)),
    closeClient: () => client.close(),
  };
}
