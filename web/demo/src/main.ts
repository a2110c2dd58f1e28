import { hasErrorCode } from "@bivane/client";
import { getElement } from "../../shared/dom.ts";
import { HistoryPanel } from "./history-panel.ts";
import { Pane } from "./pane.ts";
import { PlacementView } from "./placement-view.ts";
import { fetchSites, fetchToken, findDownNodes, type DemoSite } from "./sites.ts";
import { bindTourButton } from "./tour.ts";

const LOCATE_INTERVAL_MS = 500;
const LOCATE_TIMEOUT_MS = 2000;
/** The URL parameters with the cities of the two panes. */
const CITY_PARAMETERS = ["a", "b"];
const INITIAL_TEXT = `Type in either editor: the other one is in another city.
Move both editors to one region, and the document moves there too.
`;

const parameters = new URLSearchParams(location.search);
const documentId = parameters.get("doc") ?? `demo-${crypto.randomUUID()}`;

/** The page. Its URL names the document and the cities, so a reload or a second tab resumes it. */
class Demo {
  private readonly placement: PlacementView;
  private readonly panes: Pane[];
  private epoch = 0;
  private isLocating = false;

  constructor(sites: Map<string, DemoSite>, hasTokens: boolean) {
    const defaultSites = selectDefaultSites([...sites.values()]);
    const historyPanel = new HistoryPanel();
    this.panes = CITY_PARAMETERS.map(
      (parameter, index) =>
        new Pane({
          index,
          sites,
          historyPanel,
          documentId,
          isNewDocument: !parameters.has("doc"),
          getToken: hasTokens ? fetchToken : undefined,
          siteName: (sites.get(parameters.get(parameter) ?? "") ?? defaultSites[index]!).name,
          handleChange: () => this.handlePaneChange(),
          handleEpoch: (epoch) => {
            if (epoch > this.epoch) void this.locateDocument();
          },
        }),
    );
    this.placement = new PlacementView(sites);
    if (!parameters.has("doc")) this.panes[0]!.insertInitialText(INITIAL_TEXT);
    this.handlePaneChange();
    bindTourButton(this.panes, [...sites.values()]);
    setInterval(() => void this.locateDocument(), LOCATE_INTERVAL_MS);
  }

  private handlePaneChange(): void {
    const editorSites = this.panes.map((pane) => pane.site);
    this.placement.setEditorSites(editorSites);
    parameters.set("doc", documentId);
    editorSites.forEach((site, index) => parameters.set(CITY_PARAMETERS[index]!, site.name));
    history.replaceState(null, "", `?${parameters}`);
  }

  private async locateDocument(): Promise<void> {
    if (this.isLocating) return;
    this.isLocating = true;
    const client = this.panes.find((pane) => pane.client.endpoint)?.client;
    const signal = AbortSignal.timeout(LOCATE_TIMEOUT_MS);
    try {
      // A document without a quorum has no location, and its nodes are then the ones to check.
      const documentLocation = await client
        ?.locate(documentId, { signal })
        .catch((error: unknown) => {
          if (hasErrorCode(error, "deleted")) throw error;
        });
      // The former owner's state tells a failover from a move.
      const nodes = [
        ...this.placement.nodes,
        ...(documentLocation?.replicas ?? []).map(({ node }) => node),
      ];
      this.placement.setDownNodes(await findDownNodes([...new Set(nodes)]));
      if (!documentLocation) return this.placement.markUnconfirmed();
      this.epoch = documentLocation.epoch;
      this.placement.setLocation(documentLocation);
    } catch (error) {
      if (hasErrorCode(error, "deleted")) this.placement.markDeleted();
      else this.placement.markUnconfirmed();
    } finally {
      this.isLocating = false;
    }
  }
}

function selectDefaultSites(sites: DemoSite[]): DemoSite[] {
  const first = sites[0]!;
  return [first, sites.find((site) => site.region !== first.region) ?? sites.at(-1)!];
}

try {
  new Demo(await fetchSites(), (await fetchToken(documentId)) !== "");
} catch (error) {
  const element = getElement("#failure");
  element.textContent = `The demo did not start. ${String(error)}`;
  element.hidden = false;
}
