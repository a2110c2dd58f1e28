/** Draws the map of report.html, and hides the labels that overlap. The rest of the page is static. */
import { type Position, WorldMap } from "../../shared/world-map.ts";

interface MapSite extends Position {
  name: string;
  arrivals: number;
  departures: number;
  faults: string[] | null;
}

interface MapData {
  sites: MapSite[];
  /** The most frequent moves, with indexes into `sites`. */
  flows: { from: number; to: number; count: number }[];
}

const MIN_RADIUS = 2;
const MAX_EXTRA_RADIUS = 9;

const { sites, flows } = JSON.parse(document.getElementById("map-data")!.textContent) as MapData;
const maxArrivals = Math.max(1, ...sites.map((site) => site.arrivals));
const maxCount = Math.max(3, ...flows.map((flow) => flow.count));
const map = new WorldMap(document.getElementById("map")!);

map.setLinks(
  flows.map(({ from, to, count }) => ({
    from: sites[from]!,
    to: sites[to]!,
    className: count * 2 > maxCount ? "frequent" : "",
  })),
);
// Earlier sites keep their labels.
const rankedSites = sites.toSorted(
  (a, b) => Number(!!b.faults) - Number(!!a.faults) || b.arrivals - a.arrivals,
);
map.setMarkers(
  rankedSites.map((site) => ({
    ...site,
    id: site.name,
    label: site.name,
    className: site.faults ? "faulted" : "",
    radius: MIN_RADIUS + MAX_EXTRA_RADIUS * Math.sqrt(site.arrivals / maxArrivals),
    tooltip: [
      `${site.name}: ${site.arrivals} moves in, ${site.departures} out`,
      ...(site.faults ?? []),
    ].join("\n"),
  })),
);

const table = document.querySelector<HTMLTableElement>("#sites")!;
for (const { name, arrivals, departures, faults } of rankedSites) {
  const row = table.insertRow();
  for (const value of [name, arrivals, departures, faults?.join(", ") ?? ""]) {
    row.insertCell().textContent = String(value);
  }
}

/** Hides each label under `root` that would overlap an earlier one, or end beyond `maxRight`. */
function hideOverlappingLabels(root: Element, selector: string, maxRight: number): void {
  const labels = Array.from(root.querySelectorAll<SVGElement>(selector));
  const shown: DOMRect[] = [];
  labels
    .map((label) => label.getBoundingClientRect())
    .forEach((box, index) => {
      const isHidden =
        box.right > maxRight ||
        shown.some(
          (other) =>
            box.left < other.right + 3 &&
            other.left < box.right + 3 &&
            box.top < other.bottom &&
            other.top < box.bottom,
        );
      if (!isHidden) shown.push(box);
      labels[index]!.style.visibility = isHidden ? "hidden" : "";
    });
}

// This runs after the map's own observer, which was created first.
new ResizeObserver(() => {
  const mapElement = document.getElementById("map")!;
  hideOverlappingLabels(mapElement, "text", mapElement.getBoundingClientRect().right);
  for (const chart of document.querySelectorAll(".chart")) {
    hideOverlappingLabels(chart, ".band text, .tick", document.documentElement.clientWidth);
  }
}).observe(document.body);
