/**
 * Runs one session of the TypeScript library for the audit. Each input line is an edit in base64,
 * and each output line a history.Event.
 */
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client } from "@bivane/client";

interface Options {
  urls: string[];
  documentId: string;
  clientId: string;
  readOnly: boolean;
  tokenFile: string;
}

const { urls, documentId, clientId, readOnly, tokenFile } = JSON.parse(process.argv[2]!) as Options;
const encodeData = (data: Uint8Array) => Buffer.from(data).toString("base64");
const writeEvent = (event: object) => console.log(JSON.stringify(event));
const getToken = () => readFileSync(tokenFile, "utf8").trim();

const client = new Client(tokenFile ? { urls, getToken } : { urls });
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
    snapshot: snapshot && { seq: snapshot.seq, data: encodeData(snapshot.data) },
    edits: edits.map((edit) => ({
      seq: edit.seq,
      client_id: edit.clientId,
      client_seq: edit.clientSeq,
      data: encodeData(edit.data),
    })),
  }),
);

for await (const line of createInterface(process.stdin))
  session.submit(Buffer.from(line, "base64"));
client.close();
