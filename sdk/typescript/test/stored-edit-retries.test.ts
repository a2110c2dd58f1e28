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
  const fetchToken = vi.fn().mockRejectedValue(new BivaneError(code, "no token"));
  const store: Partial<EditStore> = {
    listQueues: () => Promise.resolve([{ documentId: "notes", clientId: "client" }]),
  };
  const context: Partial<StoredEditsContext> = { fetchToken, reportWarning: () => {} };
  const storedEdits = new StoredEdits(store as EditStore, context as StoredEditsContext);
  void storedEdits.sendInBackground(controller.signal);
  await vi.advanceTimersByTimeAsync(70_000);
  expect(fetchToken).toHaveBeenCalledTimes(expectedCount);
});

/** Each attempt is refused after `durationMs`. With `hidesQueue`, the store omits the queue meanwhile, like a claimed one. */
function createSlowAttempts(durationMs: number, hidesQueue: boolean) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const createdAt = performance.now();
  const attemptTimes: number[] = [];
  let isHidden = false;
  const store: Partial<EditStore> = {
    listQueues: () => Promise.resolve(isHidden ? [] : [{ documentId: "notes", clientId: "a" }]),
  };
  const context: Partial<StoredEditsContext> = {
    async fetchToken() {
      attemptTimes.push(performance.now() - createdAt);
      isHidden = hidesQueue;
      await new Promise((resolve) => setTimeout(resolve, durationMs));
      isHidden = false;
      throw new BivaneError("permission_denied", "no token");
    },
    reportWarning: () => {},
  };
  const storedEdits = new StoredEdits(store as EditStore, context as StoredEditsContext);
  const runConnection = async (lifetimeMs: number) => {
    const controller = new AbortController();
    void storedEdits.sendInBackground(controller.signal);
    await vi.advanceTimersByTimeAsync(lifetimeMs);
    controller.abort();
    await vi.advanceTimersByTimeAsync(0);
  };
  return { attemptTimes, runConnection };
}

test("an attempt that a disconnect aborts does not delay the next", async () => {
  const { attemptTimes, runConnection } = createSlowAttempts(60_000, false);
  for (let index = 0; index < 5; index++) await runConnection(1500);
  expect(attemptTimes).toEqual([0, 1500, 3000, 4500, 6000]);
});

test("the interval grows if a scan runs during each refused attempt", async () => {
  const { attemptTimes, runConnection } = createSlowAttempts(3000, true);
  await runConnection(70_000);
  expect(attemptTimes).toEqual([0, 4000, 8000, 16_000, 32_000, 64_000]);
});
