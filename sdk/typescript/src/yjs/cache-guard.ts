/**
 * Keeps the y-indexeddb caches of a Y.Doc free of gaps.
 *
 * y-indexeddb skips a failed write, as of a paste that exceeds the quota, and stores the later updates. The next page would
 * show a deletion without the content beside it, and an editor deletes a parent that it finds empty, for every user.
 */
import type * as Y from "yjs";

const UPDATE_STORE = "updates";
const guardedDatabases = new WeakSet<IDBDatabase>();

/** Guards each cache that `doc` has or gets. */
export function guardCaches(doc: Y.Doc): void {
  if (typeof IDBDatabase === "undefined") return;
  // A cache is the origin of the transaction that loads it.
  doc.on("beforeTransaction", ({ origin }: { origin?: { db?: unknown } | null }) => {
    if (origin?.db instanceof IDBDatabase) guardDatabase(origin.db);
  });
  // A Y.Doc has no reference to a cache that has loaded already, so only the next write shows its database.
  const emit = doc.emit.bind(doc);
  let hasUpdated = false;
  doc.emit = (name, parameters) => {
    if (name !== "update" || hasUpdated) return emit(name, parameters);
    hasUpdated = true;
    guardUsedDatabases(() => emit(name, parameters));
  };
}

/** Guards the databases on which `run` starts a transaction. */
function guardUsedDatabases(run: () => void): void {
  const { prototype } = IDBDatabase;
  const startTransaction = Reflect.get(prototype, "transaction");
  Reflect.set(prototype, "transaction", function (this: IDBDatabase, ...parameters: unknown[]) {
    guardDatabase(this);
    return Reflect.apply(startTransaction, this, parameters) as IDBTransaction;
  });
  try {
    run();
  } finally {
    Reflect.set(prototype, "transaction", startTransaction);
  }
}

/** After a failed write, it aborts every later write of a single update. The cache thus stays a prefix of the updates. */
function guardDatabase(database: IDBDatabase): void {
  const isCache = [...database.objectStoreNames].join() === `custom,${UPDATE_STORE}`;
  if (!isCache || guardedDatabases.has(database)) return;
  guardedDatabases.add(database);
  let hasFailed = false;
  database.addEventListener("abort", ({ target }) => {
    hasFailed ||= isUpdateWrite(target as IDBTransaction);
  });
  /** y-indexeddb reads all updates before it writes the whole state, which has no gap. */
  const stateWrites = new WeakSet<IDBTransaction>();
  // Transactions on one store run in order, and a request that has succeeded leaves y-indexeddb no rejected promise.
  const abortAfterFailure = ({ target }: Event) => {
    const request = target as IDBRequest<unknown>;
    const transaction = request.transaction!;
    if (Array.isArray(request.result)) stateWrites.add(transaction);
    if (hasFailed && isUpdateWrite(transaction) && !stateWrites.has(transaction))
      transaction.abort();
  };
  database.addEventListener("success", abortAfterFailure, { capture: true });
}

function isUpdateWrite({ mode, objectStoreNames }: IDBTransaction): boolean {
  return mode === "readwrite" && objectStoreNames.contains(UPDATE_STORE);
}
