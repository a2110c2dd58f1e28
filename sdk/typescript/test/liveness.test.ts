import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { LivenessMonitor, type Expectation } from "../src/liveness.ts";

const RTT_MS = 10;

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

function startMonitor(expectation: Expectation) {
  const silences: AbortSignal[] = [];
  const monitor = new LivenessMonitor(
    {
      getExpectation: () => expectation,
      sendPing: () => {},
      handleSilence: (signal) => silences.push(signal),
    },
    RTT_MS,
  );
  monitor.recordRequest();
  const measureTimeoutMs = () => {
    const startedAt = performance.now();
    vi.runAllTimers();
    expect(silences.at(-1)?.aborted).toBe(false);
    return performance.now() - startedAt;
  };
  return { monitor, silences, measureTimeoutMs };
}

test.each([
  ["answer", 310],
  ["download", 2110],
  ["none", 12_010],
] as const)("with the expectation %s, reports silence after %d ms", (expectation, timeoutMs) =>
  expect(startMonitor(expectation).measureTimeoutMs()).toBe(timeoutMs),
);

test("with the node's short keepalive interval, an idle client reports silence within 2 s", () => {
  const { monitor, measureTimeoutMs } = startMonitor("none");
  vi.advanceTimersByTime(1000);
  monitor.recordMessage();
  monitor.setKeepaliveInterval(1400);
  expect(measureTimeoutMs()).toBe(1810);
});

test("a late Pong ends the silence and lengthens the next timeout, until it decays", () => {
  const { monitor, silences, measureTimeoutMs } = startMonitor("answer");
  measureTimeoutMs();
  monitor.recordMessage();
  monitor.recordRtt(1000);
  expect(silences[0]!.aborted).toBe(true);
  expect(measureTimeoutMs()).toBeGreaterThan(2000);

  vi.advanceTimersByTime(20_000);
  monitor.recordMessage();
  // The RTT estimate keeps an eighth of the late sample.
  expect(measureTimeoutMs()).toBe(310 + Math.ceil((1000 - RTT_MS) / 8));
});

test("a second sample corrects the RTT of a connection that opened during overload", () => {
  const rttSamplesMs = [1000, RTT_MS];
  let expectation: Expectation = "none";
  const sendPing = () => {
    const sampleMs = rttSamplesMs.shift();
    if (sampleMs) setTimeout(() => monitor.recordRtt(sampleMs), sampleMs);
  };
  const target = { getExpectation: () => expectation, sendPing, handleSilence: () => {} };
  const monitor = new LivenessMonitor(target, 1000);
  monitor.startRttSampling();
  // A connection with regular answers sends no other ping.
  for (let second = 0; second < 30; second++) {
    vi.advanceTimersByTime(1000);
    monitor.recordMessage();
  }

  expectation = "answer";
  monitor.recordRequest();
  const startedAt = performance.now();
  vi.runAllTimers();
  expect(performance.now() - startedAt).toBe(310);
});
