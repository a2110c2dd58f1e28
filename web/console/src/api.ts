/** The admin API. The types mirror proto/bivane/wire/v1/operations.proto. */

const TOKEN_KEY = "bivane-admin-token";
const REQUEST_TIMEOUT_MS = 60_000;

export interface SiteSummary {
  name: string;
  failure_domain: string;
  state: string;
  node_count: number;
  reachable_nodes: number;
  rtt_ms: number;
  coordinate: number[];
  splits: number;
  replicas: number;
  sessions: number;
  edits_per_second: number;
  moves_per_minute: number;
}

export interface NodeStatus {
  name: string;
  site: string;
  state: string;
  version: string;
  uptime_seconds: number;
  safe_to_stop: boolean;
  replicas: number;
  blocked_replicas: number;
  edits_per_second: number;
  queued_transfers: number;
}

export interface OwnerChange {
  document_id: string;
  from_site: string;
  to_site: string;
  cause: string;
  age_seconds: number;
}

export interface UnavailableSplit {
  document_id?: string;
  home_shard?: number;
  condition: string;
  unreachable_nodes: string[];
  emptied_nodes: string[];
  removed_nodes: string[];
}

export interface ClusterStatus {
  cluster_id: string;
  reported_by: string;
  splits: number;
  under_replicated_splits: number;
  unavailable_splits: number;
  unreachable_nodes: number;
  sites: SiteSummary[];
  nodes: NodeStatus[];
  recent_moves: OwnerChange[];
  unreachable_documents: number;
  lost_documents: number;
  unavailable_home_shards: number;
  restoring_documents: number;
  unavailable: UnavailableSplit[];
  problems: string[];
}

export interface DocumentList {
  document_ids: string[];
  more: boolean;
}

export interface DocumentLocation {
  owner: string;
  epoch: string;
  replicas: { node: string }[];
  path: string[];
  reason: string;
  size_bytes: string;
  residency?: string;
}

/** The node requires a token, or has refused the stored one. */
export class AuthorizationError extends Error {}

/** Keeps `token` for the later requests of this tab. */
export function storeToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Requests `path`, and throws the node's explanation if it refuses. */
export async function fetchJson<T>(path: string, query: Record<string, string>): Promise<T> {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(`${path}?${new URLSearchParams(query).toString()}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return (await response.json()) as T;
  // A proxy's error page is not JSON.
  const problem = (await response.json().catch(() => ({}))) as { detail?: string };
  const message = problem.detail ?? `HTTP status ${response.status}`;
  throw [401, 403].includes(response.status) ? new AuthorizationError(message) : new Error(message);
}
