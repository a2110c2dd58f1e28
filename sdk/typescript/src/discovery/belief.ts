/** The probabilistic part of the search rule. The Go package client/internal/nearest explains it. */
import type * as protocol from "../protocol.ts";

const ABSOLUTE_ERROR_MS = 2;
const RELATIVE_ERROR = 0.12;
const ESTIMATE_ERROR_MS = 3;
const MIN_UNANSWERED_LIKELIHOOD = 0.05;
const TYPICAL_ACCESS_MS = 80;
const MIN_PROBABILITY_FRACTION = 0.01;
const MIN_GAIN = 0.1;
const COORDINATE_UNIT_MS = 0.1;
const UNKNOWN_RTT_MS = 300;

/** The progress of a site's probe. */
export type Phase = "unprobed" | "dialing" | "overdue" | "connected" | "measured" | "failed";

/** What a search knows about one site. */
export interface Candidate {
  site: protocol.Site;
  index: number;
  /** The RTT to each site, by its index. */
  distancesMs: number[];
  phase: Phase;
  dialedAtMs: number;
  handshakeMs: number;
  /** The client's RTT to the site, or a lower bound of it until the site is connected. */
  rttMs: number;
}

/** The client is beside one site. `distanceMs` is from that site to the nearest probed one. */
interface Hypothesis {
  siteIndex: number;
  probability: number;
  distanceMs: number;
}

/** A probability distribution of the client's location. */
export class Belief {
  private readonly hypotheses: Hypothesis[];

  /** Weighs `locations` by the RTTs of `landmarks`, and by the lower bounds of `unanswered`. */
  constructor(locations: Candidate[], landmarks: Candidate[], unanswered: Candidate[]) {
    const likelihoods = locations.map((site) => computeLikelihood(site, landmarks, unanswered));
    const total = likelihoods.reduce((sum, likelihood) => sum + likelihood);
    this.hypotheses = likelihoods
      .map((value, siteIndex) => ({ siteIndex, probability: value / total, distanceMs: Infinity }))
      .filter(({ probability }) => probability * locations.length > MIN_PROBABILITY_FRACTION);
    this.addProbes(landmarks);
  }

  addProbes(targets: Candidate[]): void {
    for (const { distancesMs } of targets) {
      for (const next of this.hypotheses) {
        next.distanceMs = Math.min(next.distanceMs, distancesMs[next.siteIndex]!);
      }
    }
  }

  /** Returns the candidate that most lowers the expected cost, if any does by MIN_GAIN. */
  selectBest(candidates: Candidate[]): Candidate | undefined {
    let best: Candidate | undefined;
    let bestGain = MIN_GAIN;
    for (const candidate of candidates) {
      let gain = 0;
      for (const { siteIndex, probability, distanceMs } of this.hypotheses) {
        const newDistanceMs = candidate.distancesMs[siteIndex]!;
        if (newDistanceMs >= distanceMs) continue;
        gain += probability * (computeCost(distanceMs) - computeCost(newDistanceMs));
      }
      if (gain > bestGain) [best, bestGain] = [candidate, gain];
    }
    return best;
  }
}

/** Returns the RTT between two sites. */
export function predictRttMs(first?: protocol.Coordinate, second?: protocol.Coordinate): number {
  if (!first || first.vector.length !== second?.vector.length) return UNKNOWN_RTT_MS;
  let sum = 0;
  for (let index = 0; index < first.vector.length; index++) {
    sum += square(first.vector[index]! - second.vector[index]!);
  }
  return COORDINATE_UNIT_MS * (Math.sqrt(sum) + first.height + second.height);
}

/** Fits the access RTT, which is part of every measurement, and rates what that leaves unexplained. */
function computeLikelihood(
  location: Candidate,
  landmarks: Candidate[],
  unanswered: Candidate[],
): number {
  const comparisons = landmarks.map((landmark) => compareRtt(location, landmark));
  let [weightedSum, totalWeight] = [0, 0];
  for (const { excessMs, errorMs } of comparisons) {
    weightedSum += excessMs / square(errorMs);
    totalWeight += 1 / square(errorMs);
  }
  const accessMs = Math.max(0, weightedSum / totalWeight);
  let likelihood = computeDensity(accessMs / TYPICAL_ACCESS_MS) / Math.sqrt(totalWeight);
  for (const { excessMs, errorMs } of comparisons) {
    likelihood *= computeDensity((excessMs - accessMs) / errorMs) / errorMs;
  }
  for (const landmark of unanswered) {
    const { excessMs, errorMs } = compareRtt(location, landmark);
    const density = computeDensity(Math.max(0, excessMs - accessMs) / errorMs);
    likelihood *= Math.max(MIN_UNANSWERED_LIKELIHOOD, density);
  }
  return likelihood;
}

function compareRtt(location: Candidate, landmark: Candidate) {
  const distanceMs = landmark.distancesMs[location.index]!;
  let errorMs = ABSOLUTE_ERROR_MS + RELATIVE_ERROR * distanceMs;
  if (landmark.phase !== "measured") errorMs += ESTIMATE_ERROR_MS;
  return { excessMs: landmark.rttMs - distanceMs, errorMs };
}

const square = (value: number) => value * value;
const computeDensity = (deviation: number) => 1 / square(1 + square(deviation));
const computeCost = (distanceMs: number) => Math.sqrt(1 + distanceMs);
