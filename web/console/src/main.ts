import { getElement } from "../../shared/dom.ts";
import { AuthorizationError, fetchJson, storeToken, type ClusterStatus } from "./api.ts";
import { enableDocumentSearch, refreshLocation } from "./document-search.ts";
import { StatusView } from "./status-view.ts";

// A refresh queries every node, so a larger cluster is refreshed less often.
const MIN_REFRESH_INTERVAL_MS = 2000;
const REFRESH_INTERVAL_PER_NODE_MS = 3;
const SLOW_REFRESH_MS = 5000;

const view = new StatusView();
let refreshIntervalMs = MIN_REFRESH_INTERVAL_MS;

function showFailure(message: string): void {
  const element = getElement("#failure");
  if (element.textContent !== message) element.textContent = message;
  element.hidden = !message;
}

function showStatus(status: ClusterStatus): void {
  const cluster = status.cluster_id
    ? `Cluster ${status.cluster_id}`
    : "No cluster yet: run bivane init";
  getElement("#source").textContent =
    `${cluster} · seen from ${status.reported_by} at ${new Date().toLocaleTimeString()}`;
  getElement("main").hidden = false;
  showFailure("");
  view.setStatus(status);
  void refreshLocation();
  refreshIntervalMs = Math.max(
    MIN_REFRESH_INTERVAL_MS,
    REFRESH_INTERVAL_PER_NODE_MS * status.nodes.length,
  );
}

/** Refreshes the page while it is visible, until the node asks for a token. */
async function pollStatus(): Promise<void> {
  const slowRefreshTimer = setTimeout(() => {
    showFailure(
      `The status is out of date: the node has not answered for ${SLOW_REFRESH_MS / 1000} s`,
    );
  }, SLOW_REFRESH_MS);
  try {
    if (!document.hidden) showStatus(await fetchJson("v1/status", { fresh: "false" }));
  } catch (error) {
    showFailure(`The status cannot be refreshed: ${(error as Error).message}`);
    if (error instanceof AuthorizationError) {
      getElement("#source").textContent = "Not signed in";
      getElement("main").hidden = true;
      getElement("#sign-in").hidden = false;
      getElement("#token").focus();
      return;
    }
  } finally {
    clearTimeout(slowRefreshTimer);
  }
  setTimeout(() => void pollStatus(), refreshIntervalMs);
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement<HTMLInputElement>("#token").value.trim());
  getElement<HTMLFormElement>("#sign-in").reset();
  getElement("#sign-in").hidden = true;
  void pollStatus();
});
enableDocumentSearch();
void pollStatus();
