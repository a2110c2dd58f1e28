import { getElement } from "../../shared/dom.ts";
import { fetchJson, type DocumentList, type DocumentLocation } from "./api.ts";
import { createDefinition, createElement, createLinkButton, formatCount } from "./elements.ts";

/** Shows the result of `load` in `container`, unless a later call has replaced the content. */
function showResult(container: HTMLElement, pendingText: string, load: Promise<Node[]>): void {
  const placeholder = createElement("p", "", pendingText);
  container.replaceChildren(placeholder);
  load.then(
    (nodes) => placeholder.replaceWith(...nodes),
    (error: Error) => placeholder.replaceWith(createElement("p", "critical", error.message)),
  );
}

async function loadLocation(id: string): Promise<Node> {
  const location = await fetchJson<DocumentLocation>("v1/location", { id });
  const definitions = Object.entries({
    Document: id,
    Owner: `${location.owner}, epoch ${location.epoch}`,
    Replicas: location.replicas.map((replica) => replica.node).join(", "),
    Residency: location.residency || "any site",
    Route: location.path.join(" → "),
    Reason: location.reason,
    Size: `${formatCount(Number(location.size_bytes))} B`,
  });
  return createElement(
    "dl",
    "",
    ...definitions.map(([term, value]) => createDefinition(term, value)),
  );
}

async function loadMatches(prefix: string): Promise<Node[]> {
  const { document_ids: ids, more } = await fetchJson<DocumentList>("v1/documents", { prefix });
  if (ids.length === 0) return [createElement("p", "", "No reachable document has this prefix.")];
  if (ids.length === 1 || ids[0] === prefix) locateDocument(ids[0]!);
  const items = ids.map((id) =>
    createElement(
      "li",
      "",
      createLinkButton(id, () => locateDocument(id)),
    ),
  );
  const note = more ? `These are the first ${ids.length} matches.` : "";
  return [createElement("ul", "", ...items), createElement("p", "", note)];
}

/** The document in #location. Each choice is a new object, which makes the answers for an earlier one obsolete. */
let selection: { id: string; isLoading: boolean } | undefined;

/** Shows the owner and the replicas of the document `id`. */
export function locateDocument(id: string): void {
  selection = { id, isLoading: false };
  getElement("#location").replaceChildren(createElement("p", "", "Asking the owner…"));
  getElement("#location").scrollIntoView({ block: "nearest" });
  void refreshLocation();
}

/** Replaces the location that is shown, if it has changed. */
export async function refreshLocation(): Promise<void> {
  const requested = selection;
  if (!requested || requested.isLoading) return;
  requested.isLoading = true;
  const content = await loadLocation(requested.id).catch((error: Error) =>
    createElement("p", "critical", `${requested.id}: ${error.message}`),
  );
  requested.isLoading = false;
  const container = getElement("#location");
  if (requested === selection && !content.isEqualNode(container.firstChild))
    container.replaceChildren(content);
}

export function enableDocumentSearch(): void {
  getElement("#documents form").addEventListener("submit", (event) => {
    event.preventDefault();
    selection = undefined;
    getElement("#location").replaceChildren();
    showResult(
      getElement("#matches"),
      "Asking every site…",
      loadMatches(getElement<HTMLInputElement>("#documents input").value),
    );
  });
}
