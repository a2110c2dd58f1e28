/**
 * Decides which sites a client measures to find its nearest one, without I/O. The Go package
 * client/internal/nearest explains the rule and its constants, and has the test vectors of both.
 */
import type * as protocol from "../protocol.ts";
import { Belief, predictRttMs, type Candidate, type Phase } from "./belief.ts";

/** The least gain for which a client changes its site. */
export const MARGIN_MS = 2;
const MAX_PROBE_COUNT = 11;
const NEAR_CONCURRENCY = 3;
const DISTANT_CONCURRENCY = 5;
const DISTANT_RTT_MS = 200;
const DEFAULT_HANDSHAKE_ROUND_TRIPS = 3;
const HANDSHAKE_ERROR_MS = 10;
const OVERDUE_FACTOR = 1.5;
const OVERDUE_SLACK_MS = 100;

/** The state of one search. Its times count from its start. */
export class SearchRule {
  private readonly candidates = new Map<string, Candidate>();
  private readonly concurrency: number;
  private probeCount = 0;

  /** Starts from the connection that has received `hello` after a handshake of `handshakeMs`. */
  constructor(
    siteMap: protocol.Site[],
    hello: Pick<protocol.Hello, "site" | "sites">,
    handshakeMs: number,
  ) {
    const isDistant = handshakeMs > DEFAULT_HANDSHAKE_ROUND_TRIPS * DISTANT_RTT_MS;
    this.concurrency = isDistant ? DISTANT_CONCURRENCY : NEAR_CONCURRENCY;
    const current = { name: hello.site, failureDomain: "", urls: [], rttMs: 0 };
    for (const site of [...siteMap, ...hello.sites, current]) this.ensureCandidate(site);
    this.recordHello(hello.site, hello.sites, handshakeMs);
  }

  /** A site that was not measured is likely to be nearer than those that were. */
  get hasMissedSite(): boolean {
    const landmarks = this.listCandidates("connected", "measured");
    if (landmarks.some(({ rttMs }) => rttMs <= MARGIN_MS)) return false;
    const others = this.listCandidates("unprobed", "overdue", "failed");
    return this.computeBelief([]).selectBest(others) !== undefined;
  }

  /** Records that a probe has connected. The site's RTTs to `neighbours` replace the predicted ones. */
  recordHello(name: string, neighbours: protocol.Site[], nowMs: number): void {
    const probed = this.candidates.get(name)!;
    probed.phase = "connected";
    probed.handshakeMs = nowMs - probed.dialedAtMs;
    for (const site of neighbours) setDistance(probed, this.ensureCandidate(site), site.rttMs);
  }

  recordRtt(name: string, rttMs: number): void {
    Object.assign(this.candidates.get(name)!, { phase: "measured", rttMs });
  }

  recordFailure(name: string): void {
    this.candidates.get(name)!.phase = "failed";
  }

  /** Returns the sites to probe now. The caller calls it after each result, and periodically. */
  takeProbes(nowMs: number): { probes: protocol.Site[]; isFinished: boolean } {
    const probes: protocol.Site[] = [];
    const leastRttMs = this.estimateRtts(nowMs);
    const connected = this.listCandidates("connected");
    if (leastRttMs <= MARGIN_MS && connected.length === 0) return { probes, isFinished: true };
    const belief = this.computeBelief(this.listCandidates("dialing", "overdue"));
    const selectProbe = () =>
      this.probeCount < MAX_PROBE_COUNT && belief.selectBest(this.listCandidates("unprobed"));
    const inFlight = this.listCandidates("dialing");
    const isFinished =
      !belief.selectBest(inFlight) &&
      !connected.some(({ rttMs }) => rttMs <= leastRttMs + HANDSHAKE_ERROR_MS) &&
      !selectProbe();
    belief.addProbes(inFlight);
    while (inFlight.length + probes.length < this.concurrency) {
      const best = selectProbe();
      if (!best) break;
      best.phase = "dialing";
      best.dialedAtMs = nowMs;
      this.probeCount++;
      belief.addProbes([best]);
      probes.push(best.site);
    }
    return { probes, isFinished };
  }

  private ensureCandidate(site: protocol.Site): Candidate {
    const known = this.candidates.get(site.name);
    if (known) return known;
    const index = this.candidates.size;
    const times = { dialedAtMs: 0, handshakeMs: 0, rttMs: 0 };
    const added: Candidate = { site, index, distancesMs: [], phase: "unprobed", ...times };
    for (const other of this.candidates.values()) {
      setDistance(added, other, predictRttMs(site.coordinate, other.site.coordinate));
    }
    setDistance(added, added, 0);
    this.candidates.set(site.name, added);
    return added;
  }

  private computeBelief(unanswered: Candidate[]): Belief {
    const landmarks = this.listCandidates("connected", "measured");
    return new Belief([...this.candidates.values()], landmarks, unanswered);
  }

  /** Converts the durations of handshakes to RTTs, and returns the least RTT. */
  private estimateRtts(nowMs: number): number {
    let [totalHandshakeMs, totalRttMs, leastRttMs] = [DEFAULT_HANDSHAKE_ROUND_TRIPS, 1, Infinity];
    for (const { handshakeMs, rttMs } of this.listCandidates("measured")) {
      totalHandshakeMs += handshakeMs;
      totalRttMs += rttMs;
      leastRttMs = Math.min(leastRttMs, rttMs);
    }
    const roundTrips = totalHandshakeMs / totalRttMs;
    for (const probed of this.listCandidates("connected")) {
      probed.rttMs = probed.handshakeMs / roundTrips;
      leastRttMs = Math.min(leastRttMs, probed.rttMs);
    }
    for (const probed of this.listCandidates("dialing")) {
      probed.rttMs = (nowMs - probed.dialedAtMs) / roundTrips - HANDSHAKE_ERROR_MS;
      if (probed.rttMs > OVERDUE_FACTOR * leastRttMs + OVERDUE_SLACK_MS) probed.phase = "overdue";
    }
    return leastRttMs;
  }

  private listCandidates(...phases: Phase[]): Candidate[] {
    return [...this.candidates.values()].filter(({ phase }) => phases.includes(phase));
  }
}

/** Rounds to single precision, in which the Go library stores distances. */
function setDistance(first: Candidate, second: Candidate, rttMs: number): void {
  first.distancesMs[second.index] = second.distancesMs[first.index] = Math.fround(rttMs);
}
