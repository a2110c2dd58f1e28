/** Imports every document of a database of @hocuspocus/extension-sqlite. It is safe to repeat. */
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import sqlite from "node-sqlite3-wasm";

const CONCURRENCY = 16;
const MAX_ATTEMPTS = 20;

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    url: { type: "string", default: "http://127.0.0.1:7400" },
    prefix: { type: "string", default: "" },
    "keep-deleted": { type: "boolean", default: false },
  },
});
if (positionals.length !== 1) {
  console.error("usage: import.ts DATABASE [--url URL] [--prefix PREFIX] [--keep-deleted]");
  process.exit(2);
}

/** Resolves when `update` is stored in two failure domains. */
async function storeUpdate(documentId: string, update: Uint8Array<ArrayBuffer>): Promise<void> {
  const path = `/yjs/${encodeURIComponent(documentId)}?gc=${!options["keep-deleted"]}`;
  const token = process.env.BIVANE_TOKEN;
  const headers = token ? { Authorization: `Bearer ${token}` } : undefined;
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(options.url.replace(/\/$/, "") + path, {
      method: "PATCH",
      headers,
      body: update,
    }).catch(
      (error: Error) =>
        new Response(String(error.cause instanceof Error ? error.cause : error), { status: 503 }),
    );
    const body = await response.text();
    if (response.ok) return;
    const isRetryable = response.status === 429 || response.status >= 500;
    if (!isRetryable || attempt === MAX_ATTEMPTS) throw new Error(body.trim());
    await sleep(1000 * Number(response.headers.get("Retry-After") ?? 1));
  }
}

const database = new sqlite.Database(positionals[0], { readOnly: true, fileMustExist: true });
// This build of SQLite has no shared memory, so it reads a database in WAL mode only with this lock.
database.exec("PRAGMA locking_mode = EXCLUSIVE");
const names = database
  .all("SELECT name FROM documents ORDER BY name DESC")
  .map(({ name }) => name as string);
let importedCount = 0;
let failedCount = 0;

async function runWorker(): Promise<void> {
  for (let name; (name = names.pop()) !== undefined;) {
    const { data } = database.get("SELECT data FROM documents WHERE name = ?", [name])!;
    try {
      await storeUpdate(options.prefix + name, data as Uint8Array<ArrayBuffer>);
      importedCount++;
    } catch (error) {
      console.error(`${JSON.stringify(name)}: ${(error as Error).message}`);
      failedCount++;
    }
  }
}

await Promise.all(Array.from({ length: CONCURRENCY }, runWorker));
database.close();
console.log(`${importedCount} documents imported, ${failedCount} failed`);
process.exitCode = failedCount > 0 ? 1 : 0;
