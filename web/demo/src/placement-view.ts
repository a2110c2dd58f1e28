import type { Location } from "@bivane/client";
import { WorldMap, type Link, type Marker, type Position } from "../../shared/world-map.ts";
import { getElement } from "../../shared/dom.ts";
import { formatName, type DemoSite } from "./sites.ts";

const MAX_PREVIOUS_OWNERS = 2;

/** A replica, or a former owner. */
interface Holder {
  site: DemoSite;
  node: string;
}

/** Shows the document's owner, its replicas and its editors on the world map and a regional one. */
export class PlacementView {
  private readonly worldMap = new WorldMap(getElement("#world"));
  private readonly regionMap = new WorldMap(getElement("#region"));
  private readonly previousOwners: { site: DemoSite; cause: "move" | "failover" }[] = [];
  private editorSites: DemoSite[] = [];
  private owner?: Holder;
  private replicas: Holder[] = [];
  private downNodes = new Set<string>();
  /** The holders that are drawn, because drawing them again would restart the animations. */
  private renderedState = "";

  constructor(private readonly sites: Map<string, DemoSite>) {
    this.worldMap.setView(addMargin([...sites.values()], 36, 20), 0);
  }

  /** The nodes of the last known location. */
  get nodes(): string[] {
    return this.owner ? [this.owner, ...this.replicas].map(({ node }) => node) : [];
  }

  setEditorSites(editorSites: DemoSite[]): void {
    this.editorSites = editorSites;
    this.renderMaps();
  }

  /** Precedes each setLocation and markUnconfirmed. */
  setDownNodes(downNodes: Set<string>): void {
    this.downNodes = downNodes;
  }

  setLocation(location: Location): void {
    getElement("#epoch").textContent = `epoch ${location.epoch}`;
    const holders = [...this.sites.values()].flatMap((site) =>
      location.replicas
        .filter((replica) => replica.site === site.name)
        .map(({ node }) => ({ site, node })),
    );
    const owner = holders.find(({ site }) => site.name === location.owner);
    if (!owner) return;
    if (this.owner && owner.site !== this.owner.site) this.recordPreviousOwner(this.owner);
    this.owner = owner;
    this.replicas = holders.filter((holder) => holder !== owner);
    this.renderHolders();
  }

  /** Keeps the last location on the map, and says that it may be out of date. */
  markUnconfirmed(): void {
    if (!this.owner) return;
    getElement("#epoch").textContent = "last known; the cluster does not answer";
    this.renderHolders();
  }

  markDeleted(): void {
    this.owner = undefined;
    this.replicas = [];
    getElement("#owner").textContent = "None";
    getElement("#epoch").textContent = "the document is deleted";
    getElement("#replicas").textContent = "None";
    this.renderMaps();
  }

  private isDown({ node }: Holder): boolean {
    return this.downNodes.has(node);
  }

  private formatHolder(holder: Holder): string {
    return formatName(holder.site.name) + (this.isDown(holder) ? " (down)" : "");
  }

  private renderHolders(): void {
    const { owner, replicas } = this;
    const state = [owner!, ...replicas].map((holder) => this.formatHolder(holder)).join();
    if (state === this.renderedState) return;
    this.renderedState = state;
    const createName = (holder: Holder) =>
      Object.assign(document.createElement("span"), {
        textContent: this.formatHolder(holder),
        className: this.isDown(holder) ? "down" : "",
      });
    getElement("#owner").replaceChildren(createName(owner!));
    getElement("#replicas").replaceChildren(
      ...replicas.flatMap((holder) => [", ", createName(holder)]).slice(1),
    );
    this.regionMap.setView(
      addMargin(
        [owner!, ...replicas].map(({ site }) => site),
        5,
        1,
      ),
      24,
    );
    this.renderMaps();
  }

  private recordPreviousOwner(holder: Holder): void {
    const { previousOwners } = this;
    const cause = this.isDown(holder) ? "failover" : "move";
    if (previousOwners.push({ site: holder.site, cause }) > MAX_PREVIOUS_OWNERS)
      previousOwners.shift();
    getElement("#previous-owners").textContent = previousOwners
      .map(({ site, cause }) => formatName(site.name) + (cause === "failover" ? " (failed)" : ""))
      .join(" → ");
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
      return { ...site, id, className, radius, tooltip };
    };
    const createHolderMarker = (holder: Holder, id: string, role: string, radius: number) => ({
      ...createMarker(holder.site, id, this.isDown(holder) ? "down" : role, radius),
      label: this.formatHolder(holder),
    });
    return [
      ...[...this.sites.values()].map((site) =>
        createMarker(site, `site-${site.name}`, "site", 2.5),
      ),
      ...this.previousOwners.map(({ site, cause }) =>
        createMarker(site, `previous-${site.name}`, cause, 4),
      ),
      ...this.editorSites.map((site, index) =>
        createMarker(site, `editor-${index}`, `editor editor-${index}`, 11 + 4 * index),
      ),
      ...this.replicas.map((holder, index) =>
        createHolderMarker(holder, `replica-${index}`, "replica", 4.5),
      ),
      ...(this.owner ? [createHolderMarker(this.owner, "owner", "owner", 6.5)] : []),
    ];
  }

  private listLinks(): Link[] {
    const owner = this.owner?.site;
    if (!owner) return [];
    return [
      ...this.previousOwners.map(({ site, cause }, index) => ({
        from: site,
        to: this.previousOwners[index + 1]?.site ?? owner,
        className: cause,
      })),
      ...this.replicas
        .filter((holder) => !this.isDown(holder))
        .map(({ site }) => ({ from: owner, to: site, className: "replica" })),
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
