import { getElement } from "../../shared/dom.ts";
import type { ClusterStatus, SiteSummary } from "./api.ts";
import {
  listMoveColumns,
  listNodeColumns,
  listSiteColumns,
  listUnavailableColumns,
} from "./columns.ts";
import { locateDocument } from "./document-search.ts";
import { createDefinition, createElement, formatCount } from "./elements.ts";
import { drawLatencyMap } from "./latency-map.ts";
import { SortableTable } from "./table.ts";

/** Shows a cluster's status. Only the selected site's nodes are listed, which bounds the page's size. */
export class StatusView {
  private readonly filter = getElement<HTMLInputElement>("#site-filter");
  private readonly sites = new SortableTable(
    getElement("#sites table"),
    listSiteColumns((name) => this.selectSite(name)),
    "No site matches the filter.",
    (site) => site.name,
  );
  private readonly nodes = new SortableTable(
    getElement("#nodes table"),
    listNodeColumns(),
    "The site has no nodes.",
    (node) => node.name,
  );
  private readonly moves = new SortableTable(
    getElement("#moves table"),
    listMoveColumns(locateDocument),
    "No document has moved since the nodes started.",
    (move) => JSON.stringify([move.document_id, move.from_site, move.to_site]),
  );
  private readonly unavailable = new SortableTable(
    getElement("#unavailable table"),
    listUnavailableColumns(),
    "Every split is available.",
    (split) => JSON.stringify([split.document_id, split.home_shard]),
  );
  private status?: ClusterStatus;
  private selectedSite = "";

  constructor() {
    this.filter.addEventListener("input", () => this.drawStatus());
  }

  setStatus(status: ClusterStatus): void {
    this.status = status;
    this.selectedSite ||= status.nodes.find((node) => node.name === status.reported_by)?.site ?? "";
    this.drawStatus();
  }

  private selectSite(name: string): void {
    this.selectedSite = name;
    this.drawStatus();
    getElement("#nodes").scrollIntoView({ block: "nearest" });
  }

  private drawStatus(): void {
    const { status, selectedSite } = this;
    if (!status) return;
    const query = this.filter.value.trim().toLowerCase();
    this.sites.setRows(
      status.sites
        .filter((site) =>
          `${site.name} ${site.failure_domain} ${site.state}`.toLowerCase().includes(query),
        )
        .sort((a, b) => Number(a.state === "healthy") - Number(b.state === "healthy")),
    );
    getElement("#nodes h2").textContent = `Nodes of ${selectedSite}`;
    this.nodes.setRows(status.nodes.filter((node) => node.site === selectedSite));
    this.moves.setRows(status.recent_moves);
    drawLatencyMap(getElement("#map svg"), status, selectedSite, (name) => this.selectSite(name));
    this.unavailable.setRows(status.unavailable);
    drawTotals(status);
    drawFaults(status);
  }
}

function drawFaults(status: ClusterStatus): void {
  const problems = getElement("#problems");
  problems.hidden = status.problems.length === 0;
  problems.replaceChildren(...status.problems.map((problem) => createElement("li", "", problem)));
  getElement("#unavailable").hidden = status.unavailable.length === 0;
  getElement("#unavailable p").textContent = [
    `${formatCount(status.unavailable.length)} of ${formatCount(status.unavailable_splits + status.restoring_documents)} listed`,
    `documents without a reachable replica: ${formatCount(status.unreachable_documents)}`,
    `lost: ${formatCount(status.lost_documents)}`,
    `home shards: ${formatCount(status.unavailable_home_shards)}`,
  ].join(" · ");
}

function drawTotals(status: ClusterStatus): void {
  const formatSum = (getValue: (site: SiteSummary) => number) =>
    formatCount(status.sites.reduce((sum, site) => sum + getValue(site), 0));
  const createRatio = (term: string, total: number, unreachable: number) =>
    createDefinition(
      term,
      `${formatCount(total - unreachable)} / ${formatCount(total)}`,
      unreachable ? "warning" : "",
    );
  const createFaultCount = (term: string, count: number, className: string) =>
    createDefinition(term, formatCount(count), count ? className : "");
  getElement("#totals").replaceChildren(
    createRatio(
      "Sites reachable",
      status.sites.length,
      status.sites.filter((site) => site.state === "unreachable").length,
    ),
    createRatio("Nodes reachable", status.nodes.length, status.unreachable_nodes),
    createFaultCount("Unavailable splits", status.unavailable_splits, "critical"),
    createFaultCount("Under-replicated splits", status.under_replicated_splits, "warning"),
    createDefinition("Documents", formatCount(status.splits)),
    createDefinition(
      "Sessions",
      formatSum((site) => site.sessions),
    ),
    createDefinition(
      "Edits/s",
      formatSum((site) => site.edits_per_second),
    ),
    createDefinition(
      "Moves/min",
      formatSum((site) => site.moves_per_minute),
    ),
  );
}
