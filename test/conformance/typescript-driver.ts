import { Client, type Page, type Session } from "@bivane/client";
import { requestToken } from "../../web/testing/token-server.ts";
import type { Commands, Content, Driver, SessionRecord } from "./driver.ts";

const decodeText = (data: Uint8Array) => Buffer.from(data).toString();

/** Returns a driver of the TypeScript library. */
export function createTypeScriptDriver(): Driver {
  let client: Client;
  let session: Session;
  let documentId: string;
  const record: SessionRecord = {
    snapshot: null,
    edits: [],
    sites: [],
    openCount: 0,
    acks: [],
    presence: {},
    pendingCount: 0,
    errorCode: "",
  };
  const commands: Commands = {
    connect({ urls, sites, tokenUrl, ...input }) {
      documentId = input.documentId;
      const getToken = tokenUrl ? (id: string) => requestToken(tokenUrl, id) : undefined;
      client = new Client({
        urls,
        sites,
        documentId,
        getToken,
        subject: "",
        returnIntervalMs: 2000,
      });
      client.on("connect", ({ site }) => record.sites.push(site));
    },
    setSites: ({ sites }) => client.setSites(sites),
    open: (options) => recordSession((session = client.open(documentId, options)), record),
    submit: ({ edits }) => edits.forEach((data) => session.submit(Buffer.from(data))),
    appendIf: async ({ seq, data }) => (await session.appendIf(seq, Buffer.from(data))).seq,
    setPresence: ({ data }) => session.setPresence(Buffer.from(data)),
    waitSaved: () => session.waitSaved(),
    closeSession: () => session.close(),
    getRecord: () => structuredClone(record),
    readAll: async () => addPage({ snapshot: null, edits: [] }, await client.readAll(documentId)),
    writeSnapshot: ({ seq, data }) => client.writeSnapshot(documentId, seq, Buffer.from(data)),
    create: () => client.create(documentId),
    locate: async () => (await client.locate(documentId)).owner,
    move: async ({ site }) => (await client.move(documentId, site)).owner,
    delete: () => client.delete(documentId),
  };
  const run = async (name: keyof Commands, input: never) => await commands[name](input);
  return { run: run as Driver["run"], close: () => client.close() };
}

function recordSession(session: Session, record: SessionRecord): void {
  session.on("open", () => record.openCount++);
  session.on("page", (page) => addPage(record, page));
  session.on("ack", ({ clientSeq, seq, owner, storedAt }) =>
    record.acks.push({ clientSeq, seq, owner, storedAt }),
  );
  session.on("state", ({ pendingCount }) => (record.pendingCount = pendingCount));
  session.on("error", ({ code }) => (record.errorCode = code));
  session.on("presence", (changes) => {
    for (const { clientId, data, removed } of changes) {
      if (removed) delete record.presence[clientId];
      else record.presence[clientId] = decodeText(data);
    }
  });
}

function addPage(content: Content, { snapshot, edits }: Page): Content {
  if (snapshot) {
    content.snapshot = { seq: snapshot.seq, data: decodeText(snapshot.data) };
    content.edits = [];
  }
  for (const { seq, clientSeq, data } of edits)
    content.edits.push({ seq, clientSeq, data: decodeText(data) });
  return content;
}
