import type { NodeStatus, OwnerChange, SiteSummary, UnavailableSplit } from "./api.ts";
import { createElement, createLinkButton, createStateLabel, formatDuration } from "./elements.ts";
import type { Column } from "./table.ts";

const stateColumn: Column<{ state: string }> = {
  title: "State",
  getValue: (row) => row.state,
  render: (row) => createStateLabel(row.state),
};

/** Creates a numeric column whose value is unknown while the row is unreachable. */
function createReportedColumn<Row extends { state: string }>(
  title: string,
  getValue: (row: Row) => number,
): Column<Row> {
  return {
    title,
    isNumeric: true,
    getValue: (row) => (row.state === "unreachable" ? undefined : getValue(row)),
  };
}

export function listSiteColumns(selectSite: (name: string) => void): Column<SiteSummary>[] {
  return [
    {
      title: "Site",
      getValue: (site) => site.name,
      render: (site) => createLinkButton(site.name, () => selectSite(site.name)),
    },
    { title: "Failure domain", getValue: (site) => site.failure_domain },
    stateColumn,
    {
      title: "Nodes",
      isNumeric: true,
      getValue: (site) => site.node_count,
      render: (site) => `${site.reachable_nodes}/${site.node_count}`,
    },
    createReportedColumn("RTT ms", (site) => site.rtt_ms),
    createReportedColumn("Documents", (site) => site.splits),
    createReportedColumn("Sessions", (site) => site.sessions),
    createReportedColumn("Edits/s", (site) => site.edits_per_second),
    createReportedColumn("Moves/min", (site) => site.moves_per_minute),
  ];
}

export function listNodeColumns(): Column<NodeStatus>[] {
  return [
    { title: "Node", getValue: (node) => node.name },
    stateColumn,
    {
      ...createReportedColumn<NodeStatus>("Safe to stop", (node) => Number(node.safe_to_stop)),
      render: (node) => (node.safe_to_stop ? "yes" : createElement("span", "warning", "no")),
    },
    createReportedColumn("Replicas", (node) => node.replicas),
    createReportedColumn("Blocked", (node) => node.blocked_replicas),
    createReportedColumn("Edits/s", (node) => node.edits_per_second),
    createReportedColumn("Queued transfers", (node) => node.queued_transfers),
    {
      ...createReportedColumn<NodeStatus>("Uptime", (node) => node.uptime_seconds),
      render: (node) => formatDuration(node.uptime_seconds),
    },
    { title: "Version", getValue: (node) => node.version || undefined },
  ];
}

export function listMoveColumns(locateDocument: (id: string) => void): Column<OwnerChange>[] {
  return [
    {
      title: "Document",
      getValue: (move) => move.document_id,
      render: (move) => createLinkButton(move.document_id, () => locateDocument(move.document_id)),
    },
    { title: "From", getValue: (move) => move.from_site },
    { title: "To", getValue: (move) => move.to_site },
    { title: "Cause", getValue: (move) => move.cause },
    {
      title: "Age",
      isNumeric: true,
      getValue: (move) => move.age_seconds,
      render: (move) => formatDuration(move.age_seconds),
    },
  ];
}

export function listUnavailableColumns(): Column<UnavailableSplit>[] {
  const joinNames = (names: string[]) => names.join(", ") || undefined;
  return [
    { title: "Kind", getValue: (split) => (split.document_id ? "document" : "home shard") },
    { title: "ID", getValue: (split) => split.document_id ?? String(split.home_shard) },
    {
      title: "Condition",
      getValue: (split) => split.condition,
      render: (split) => createElement("span", "critical", split.condition.replace("_", " ")),
    },
    { title: "Nodes to bring back", getValue: (split) => joinNames(split.unreachable_nodes) },
    { title: "Emptied nodes", getValue: (split) => joinNames(split.emptied_nodes) },
    { title: "Removed nodes", getValue: (split) => joinNames(split.removed_nodes) },
  ];
}
