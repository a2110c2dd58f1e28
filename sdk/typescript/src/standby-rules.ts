/** The rules of a standby connection. Go's client/internal/standby has the same, and their test vectors. */

/** This many sites take turns, so that one without capacity or a working node is not the only choice. */
const MAX_CANDIDATE_COUNT = 2;
/** This and two RTTs are the time for an answer from a node that another one takes for failed. */
const PONG_MARGIN_MS = 25;
const QUEUEING_FACTOR = 3;

/** A site in the client's order of preference. */
export interface StandbySite {
  failureDomain?: string;
  /** False for a site that has no usable URL, or has sent the client away. */
  isUsable: boolean;
}

/**
 * Returns the index of the site for a standby, or -1. It omits the sites before `currentIndex`, which
 * the client has left. `failureCount` is the number of consecutive attempts that have failed.
 */
export function chooseSite(
  sites: StandbySite[],
  currentIndex: number,
  failureCount: number,
): number {
  if (currentIndex < 0) return -1;
  const domains = new Set([sites[currentIndex]!.failureDomain]);
  const candidates: number[] = [];
  for (const [index, { failureDomain, isUsable }] of sites.entries()) {
    if (index <= currentIndex || !isUsable || (failureDomain && domains.has(failureDomain)))
      continue;
    domains.add(failureDomain);
    if (candidates.push(index) === MAX_CANDIDATE_COUNT) break;
  }
  return candidates[failureCount % candidates.length] ?? -1;
}

/**
 * The state of the connection that the client uses: without an unanswered ping, with one, with a busy
 * notice or a large transfer, ended without a reason from its node, or ended with "site_isolated".
 */
export type PrimaryState = "answering" | "pinged" | "excused" | "lost" | "isolated";

/** What a client with an open standby connection knows. The times describe a primary that is "pinged". */
export interface Situation {
  primary: PrimaryState;
  /** The standby's node has just called the primary failed. */
  hasFailureWarning: boolean;
  /** No edit or request waits. */
  isIdle: boolean;
  pingAgeMs: number;
  rttMs: number;
  queueingDelayMs: number;
}

/**
 * Returns after how many milliseconds the standby replaces the primary unless that answers, or undefined
 * if it does not. A warning alone never suffices: the two nodes may only have lost each other.
 * An idle client needs one, because the standby's node paces them, and so lets the typists of a crowd in first.
 */
export function computeTakeoverDelayMs(situation: Situation): number | undefined {
  const { primary, hasFailureWarning, isIdle, pingAgeMs, rttMs, queueingDelayMs } = situation;
  if (primary === "isolated" && !isIdle) return 0;
  if ((primary === "isolated" || primary === "lost") && hasFailureWarning) return 0;
  if (primary !== "pinged" || !hasFailureWarning) return undefined;
  return Math.max(0, 2 * rttMs + PONG_MARGIN_MS + QUEUEING_FACTOR * queueingDelayMs - pingAgeMs);
}
