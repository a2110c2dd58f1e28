import type { Location } from "@bivane/client";
import { WorldMap, type Link, type Marker, type Position } from "../../shared/world-map.ts";
import { getElement } from "../../shared/dom.ts";
import { formatName, type DemoSite } from "./sites.ts";

const MAX_PREVIOUS_OWNERS = 2;

/** Shows the document's owner, its replicas and its editors on the world map and a regional one. */
export class PlacementView {
  private readonly worldMap = new WorldMap(getElement("#world"));
  private readonly regionMap = new WorldMap(getElement("#region"));
  private readonly previousOwners: DemoSite[] = [];
  private editorSites: DemoSite[] = [];
  private owner?: DemoSite;
  private replicas: DemoSite[] = [];

  constructor(private readonly sites: Map<string, DemoSite>) {
    this.worldMap.setView(addMargin([...sites.values()], 36, 20), 0);
  }

  setEditorSites(editorSites: DemoSite[]): void {
    this.editorSites = editorSites;
    this.renderMaps();
  }

  setLocation(location: Location): void {
    getElement("#epoch").textContent = `epoch ${location.epoch}`;
    const owner = this.sites.get(location.owner);
    const replicas = [...this.sites.values()].filter(
      (site) => site !== owner && location.replicas.some((replica) => replica.site === site.name),
    );
    const replicaNames = replicas.map((site) => formatName(site.name)).join(", ");
    if (!owner || (owner === this.owner && replicaNames === getElement("#replicas").textContent))
      return;

    if (this.owner && owner !== this.owner) this.recordPreviousOwner(this.owner);
    this.owner = owner;
    this.replicas = replicas;
    getElement("#owner").textContent = formatName(owner.name);
    getElement("#replicas").textContent = replicaNames;
    this.regionMap.setView(addMargin([owner, ...replicas], 5, 1), 24);
    this.renderMaps();
  }

  /** Keeps the last location on the map, and says that it may be out of date. */
  markUnconfirmed(): void {
    if (this.owner) getElement("#epoch").textContent = "last known; the cluster does not answer";
  }

  private recordPreviousOwner(site: DemoSite): void {
    if (this.previousOwners.push(site) > MAX_PREVIOUS_OWNERS) this.previousOwners.shift();
    const names = this.previousOwners.map(({ name }) => formatName(name));
    getElement("#previous-owners").textContent = names.join(" → ");
  }

  private renderMaps(): void {
    const markers = this.listMarkers();
    // At world scale, the labels of neighbouring replicas would overlap.
    this.worldMap.setMarkers(
      markers.map((marker) => (marker.id === "owner" ? marker : { ...marker, label: "" })),
    );
    this.regionMap.setMarkers(markers);
    for (const map of [this.worldMap, this.regionMap]) map.setLinks(this.listLinks());
  }

  /** The IDs of roles are constant, so a marker moves to the role's new site with a transition. */
  private listMarkers(): Marker[] {
    const createMarker = (
      site: DemoSite,
      id: string,
      className: string,
      radius: number,
    ): Marker => {
      const tooltip = formatName(site.name);
      const hasLabel = className === "owner" || className === "replica";
      return { ...site, id, className, radius, tooltip, label: hasLabel ? tooltip : "" };
    };
    return [
      ...[...this.sites.values()].map((site) =>
        createMarker(site, `site-${site.name}`, "site", 2.5),
      ),
      ...this.previousOwners.map((site) => createMarker(site, `previous-${site.name}`, "move", 4)),
      ...this.editorSites.map((site, index) =>
        createMarker(site, `editor-${index}`, `editor editor-${index}`, 11 + 4 * index),
      ),
      ...this.replicas.map((site, index) => createMarker(site, `replica-${index}`, "replica", 4.5)),
      ...(this.owner ? [createMarker(this.owner, "owner", "owner", 6.5)] : []),
    ];
  }

  private listLinks(): Link[] {
    const { owner } = this;
    if (!owner) return [];
    return [
      ...this.previousOwners.map((site, index) => ({
        from: site,
        to: this.previousOwners[index + 1] ?? owner,
        className: "move",
      })),
      ...this.replicas.map((site) => ({ from: owner, to: site, className: "replica" })),
      ...this.editorSites.map((site, index) => ({
        from: site,
        to: owner,
        className: `editor editor-${index}`,
      })),
    ];
  }
}

function addMargin(
  positions: Position[],
  longitudeMargin: number,
  latitudeMargin: number,
): Position[] {
  const clampValue = (value: number, limit: number) => Math.max(-limit, Math.min(limit, value));
  return positions.flatMap(({ longitude, latitude }) =>
    [-1, 1].map((sign) => ({
      longitude: clampValue(longitude + sign * longitudeMargin, 180),
      latitude: clampValue(latitude + sign * latitudeMargin, 90),
    })),
  );
}
