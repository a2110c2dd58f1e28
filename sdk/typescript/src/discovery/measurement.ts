import { Deferred, raceAbort } from "../async.ts";
import type { Connection } from "../connection.ts";

/** The first ping gives a result after one RTT, and no single stall of the page delays them all. */
const SAMPLE_DELAYS_MS = [5, 15, 35, 75, 155, 315, 635];
/** This many samples show the jitter, of which MAX_JITTER_MS is believed. */
export const RELIABLE_SAMPLE_COUNT = 4;
const MAX_JITTER_MS = 10;
export const PROBE_TIMEOUT_MS = 5000;

/** The least of several RTT samples, and its distance from the second least. */
export interface Measurement {
  rttMs: number;
  jitterMs: number;
}

type SampleListener = (result: Measurement, sampleCount: number) => boolean;

/**
 * Passes the result so far to `isSufficient` after each sample, until that returns true or the samples
 * end. Rejects if `connection` closes or `signal` aborts.
 */
export async function measureConnection(
  connection: Connection,
  signal: AbortSignal,
  isSufficient: SampleListener,
): Promise<Measurement> {
  const finished = new Deferred<Measurement>();
  const samplesMs: number[] = [];
  const takeSample = async () => {
    const sampleCount = samplesMs.push(await connection.measureRtt());
    if (connection.closeReason ?? signal.aborted) return finished.reject(connection.closeReason);
    const [rttMs = 0, secondMs = 0] = samplesMs.sort((first, second) => first - second);
    const jitterMs =
      sampleCount < RELIABLE_SAMPLE_COUNT ? 0 : Math.min(secondMs - rttMs, MAX_JITTER_MS);
    const result = { rttMs, jitterMs };
    if (isSufficient(result, sampleCount) || sampleCount > SAMPLE_DELAYS_MS.length) {
      finished.resolve(result);
    }
  };
  void takeSample();
  const timers = SAMPLE_DELAYS_MS.map((delayMs) => setTimeout(() => void takeSample(), delayMs));
  return raceAbort(finished.promise, signal).finally(() => timers.forEach(clearTimeout));
}

/** Like measureConnection, but closes `connection` if its node is silent or busy. */
export async function measureProbe(
  connection: Connection,
  signal: AbortSignal,
  isSufficient: SampleListener,
): Promise<Measurement> {
  connection.isMeasured = true;
  const timer = setTimeout(() => connection.close(), PROBE_TIMEOUT_MS);
  if (connection.throttle.isBusy || connection.avoidSiteMs > 0) connection.close();
  return measureConnection(connection, signal, isSufficient).finally(() => clearTimeout(timer));
}
