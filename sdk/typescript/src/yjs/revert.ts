import * as Y from "yjs";
import { listSurrogatePairs, repairSurrogatePairs } from "./divided-pairs.ts";

/**
 * Returns the update that gives `current` the content of `earlier`, or undefined if it has that content. `earlier` is a
 * past state of the same document with `gc: false`, and is of no use afterwards.
 *
 * It applies everything since then to `earlier` as one step, and undoes that step. The update thus deletes what is new
 * and inserts copies of what was deleted. It leaves the rest alone, so concurrent edits and cursors keep their positions.
 */
export function computeRevert(earlier: Y.Doc, current: Y.Doc): Uint8Array | undefined {
  const rootNames = new Set([...earlier.share.keys(), ...current.share.keys()]);
  if (rootNames.size === 0) return undefined;
  const undoManager = new Y.UndoManager(
    // Yjs tracks a root only if it has a class. Undoing does not depend on which.
    [...rootNames].map((name) => earlier.getMap(name)),
    // The step includes the transactions in which Yjs removes redundant formats.
    { captureTimeout: Infinity, ignoreRemoteMapChanges: true },
  );
  const pairs = listSurrogatePairs(earlier);
  Y.applyUpdate(earlier, Y.encodeStateAsUpdate(current, Y.encodeStateVector(earlier)));
  undoManager.scope = undoManager.scope.filter((root) => !isUserRegistry(root));
  const updates: Uint8Array[] = [];
  earlier.on("update", (update) => updates.push(update));
  while (undoManager.undo());
  repairSurrogatePairs(earlier, pairs);
  return updates.length > 0 ? Y.mergeUpdates(updates) : undefined;
}

/** Y.PermanentUserData records who has written what. That is not content, and it throws if a user is removed. */
function isUserRegistry(root: unknown): boolean {
  const isUser = (value: unknown) =>
    value instanceof Y.Map &&
    value.size === 2 &&
    ["ids", "ds"].every((key) => value.get(key) instanceof Y.Array);
  return root instanceof Y.Map && root.size > 0 && [...root.values()].every(isUser);
}
