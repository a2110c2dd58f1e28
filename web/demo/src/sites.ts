import type { Site } from "@bivane/client";
import { geoDistance } from "d3-geo";
import type { Position } from "../../shared/world-map.ts";

/** An entry of sites.json. */
export interface DemoSite extends Position {
  name: string;
  region: string;
  client_urls: string[];
}

/** Returns the cluster's sites by name. */
export async function fetchSites(): Promise<Map<string, DemoSite>> {
  const response = await fetch("sites.json");
  if (!response.ok) throw new Error(`GET sites.json returned status ${response.status}`);
  return new Map(((await response.json()) as DemoSite[]).map((site) => [site.name, site]));
}

/** Returns the names of the `nodes` that are dead, paused or isolated. */
export async function findDownNodes(nodes: string[]): Promise<Set<string>> {
  const isUp = await Promise.all(
    nodes.map(
      async (node) =>
        (await fetch(`is-up?${new URLSearchParams({ node })}`)).json() as Promise<boolean>,
    ),
  );
  return new Set(nodes.filter((_, index) => !isUp[index]));
}

/** Returns "" if the cluster needs no token. */
export async function fetchToken(documentId: string): Promise<string> {
  const response = await fetch(`token?${new URLSearchParams({ document: documentId })}`);
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

/** Returns `sites` as a client at `origin` ranks them, nearest first. */
export function rankSites(sites: Iterable<DemoSite>, origin: Position): Site[] {
  const getDistance = ({ longitude, latitude }: Position) =>
    geoDistance([longitude, latitude], [origin.longitude, origin.latitude]);
  return [...sites]
    .sort((first, second) => getDistance(first) - getDistance(second))
    .map((site) => ({ name: site.name, urls: site.client_urls }));
}

/** Groups `sites` by region, in the order of their first appearance. */
export function groupByRegion(sites: Iterable<DemoSite>): Map<string, DemoSite[]> {
  const regions = new Map<string, DemoSite[]>();
  for (const site of sites) regions.set(site.region, [...(regions.get(site.region) ?? []), site]);
  return regions;
}

/** Converts "new-york" to "New York". */
export function formatName(name: string): string {
  return name.replaceAll("-", " ").replace(/(^| )\p{Ll}/gu, (start) => start.toUpperCase());
}
