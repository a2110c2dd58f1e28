/** The intervals at which the background tries to send a stored queue. */
import { expect, onTestFinished, test, vi } from "vitest";
import type { EditStore } from "../src/edit-store.ts";
import { BivaneError } from "../src/errors.ts";
import { StoredEdits, type StoredEditsContext } from "../src/stored-edits.ts";

test.each([
  ["token_unavailable", 36],
  ["permission_denied", 6],
])("while getToken fails with %s, 70 s have %i attempts", async (code, expectedCount) => {
  vi.useFakeTimers();
  const controller = new AbortController();
  onTestFinished(() => {
    controller.abort();
    vi.useRealTimers();
  });
  const fetchSubject = vi.fn().mockRejectedValue(new BivaneError(code, "no token"));
  const store: Partial<EditStore> = {
    listQueues: () => Promise.resolve([{ documentId: "notes", clientId: "client" }]),
  };
  const context: Partial<StoredEditsContext> = { fetchSubject, reportWarning: () => {} };
  const storedEdits = new StoredEdits(store as EditStore, context as StoredEditsContext);
  void storedEdits.sendInBackground(controller.signal);
  await vi.advanceTimersByTimeAsync(70_000);
  expect(fetchSubject).toHaveBeenCalledTimes(expectedCount);
});
