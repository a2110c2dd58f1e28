import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { repositoryDirectory } from "../../../web/testing/cluster.ts";
import { SearchRule } from "../src/discovery/search-rule.ts";
import type { Coordinate, Site } from "../src/protocol.ts";

interface Step {
  timeMs: number;
  event: "hello" | "rtt" | "failure" | "tick";
  site: string;
  rttMs: number;
  probes?: string[];
  isFinished?: boolean;
}

const path = join(repositoryDirectory, "client/internal/nearest/testdata/searches.json");
const { sites, searches } = JSON.parse(readFileSync(path, "utf8")) as {
  sites: {
    name: string;
    coordinate: Pick<Coordinate, "vector">;
    neighbourRttsMs: Record<string, number>;
  }[];
  searches: { seed: string; handshakeMs: number; steps: Step[]; hasMissedSite: boolean }[];
};

function createSite(name: string, rttMs: number, coordinate?: Coordinate): Site {
  return { name, rttMs, coordinate, failureDomain: name, urls: [] };
}

function listNeighbours(siteName: string): Site[] {
  const { neighbourRttsMs } = sites.find(({ name }) => name === siteName)!;
  return Object.entries(neighbourRttsMs).map(([name, rttMs]) => createSite(name, rttMs));
}

test.each(searches)("search %# probes the same sites as in the Go library", (expected) => {
  const siteMap = sites.map(({ name, coordinate }) =>
    createSite(name, 0, { height: 0, ...coordinate }),
  );
  const hello = { site: expected.seed, sites: listNeighbours(expected.seed) };
  const rule = new SearchRule(siteMap, hello, expected.handshakeMs);
  for (const { timeMs, event, site, rttMs, probes = [], isFinished = false } of expected.steps) {
    if (event === "hello") rule.recordHello(site, listNeighbours(site), timeMs);
    if (event === "rtt") rule.recordRtt(site, rttMs);
    if (event === "failure") rule.recordFailure(site);
    const actual = rule.takeProbes(timeMs);
    expect([actual.probes.map(({ name }) => name), actual.isFinished]).toEqual([
      probes,
      isFinished,
    ]);
  }
  expect(rule.hasMissedSite).toBe(expected.hasMissedSite);
});
