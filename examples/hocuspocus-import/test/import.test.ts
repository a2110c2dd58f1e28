import { copyFile } from "node:fs/promises";
import { join } from "node:path";
import sqlite from "node-sqlite3-wasm";
import { expect, onTestFinished, test } from "vitest";
import * as Y from "yjs";
import {
  createProvider,
  createSocket,
  isSaved,
} from "../../../internal/gateway/yjs/hocuspocus/test/providers.ts";
import { DevCluster, runCommand } from "../../../web/testing/cluster.ts";

const CONTENT = "<paragraph><bold>Written</bold> on Hocuspocus 👍</paragraph>";

test("imports a real database, and merges a client that still has the old document", async () => {
  const cluster = await DevCluster.start(["--sites", "3", "--tokens"]);
  onTestFinished(() => cluster.stop());
  const token = await cluster.createToken(["--all", "--permissions", "write"]);
  const [url, path] = [cluster.nodes[0]!.client_url, join(cluster.directory, "old.sqlite")];
  await copyFile(join(import.meta.dirname, "testdata/server-4.11.sqlite"), path);
  const runImport = () =>
    runCommand("npx", ["tsx", join(import.meta.dirname, "../import.ts"), path, "--url", url], {
      env: { ...process.env, BIVANE_TOKEN: token },
    });
  const expectedResult = {
    code: 1,
    stdout: "2 documents imported, 1 failed\n",
    stderr: expect.stringMatching(/^"x{300}": .*invalid_document_id/) as string,
  };
  await expect(runImport()).rejects.toMatchObject(expectedResult);

  const database = new sqlite.Database(path);
  const document = new Y.Doc();
  Y.applyUpdate(
    document,
    database.get("SELECT data FROM documents WHERE name = 'notes'")!.data as Uint8Array,
  );
  // The second import reads a database in WAL mode.
  database.exec("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL");
  database.close();
  document.getXmlFragment("default").push([new Y.XmlElement("hr")]);
  const returning = createProvider(4, createSocket(4, url), "notes", { token, document });
  await expect.poll(() => isSaved(returning)).toBe(true);
  await expect(runImport()).rejects.toMatchObject(expectedResult);

  const socket = createSocket(4, cluster.nodes[1]!.client_url);
  const readers = ["notes", "team 7/plan é?#%"].map((name) =>
    createProvider(4, socket, name, { token }),
  );
  await expect.poll(() => readers.every(isSaved)).toBe(true);
  expect(readers.map(({ document }) => document.getXmlFragment("default").toJSON())).toEqual([
    `${CONTENT}<hr></hr>`,
    CONTENT,
  ]);
});
