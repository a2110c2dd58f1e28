import { getElement } from "../../shared/dom.ts";
import { HistoryPanel } from "./history-panel.ts";
import { Pane } from "./pane.ts";
import { PlacementView } from "./placement-view.ts";
import { fetchSites, type DemoSite } from "./sites.ts";
import { bindTourButton } from "./tour.ts";

const LOCATE_INTERVAL_MS = 500;
const LOCATE_TIMEOUT_MS = 2000;
/** The URL parameters with the cities of the two panes. */
const CITY_PARAMETERS = ["a", "b"];
const INITIAL_TEXT = `Type in either editor: the other one is in another city.
Move both editors to one region, and the document moves there too.
`;

/** The page. Its URL names the document and the cities, so a reload or a second tab resumes it. */
class Demo {
  private readonly parameters = new URLSearchParams(location.search);
  private readonly documentId = this.parameters.get("doc") ?? `demo-${crypto.randomUUID()}`;
  private readonly placement: PlacementView;
  private readonly panes: Pane[];
  private epoch = 0;
  private isLocating = false;

  constructor(sites: Map<string, DemoSite>) {
    const defaultSites = selectDefaultSites([...sites.values()]);
    const historyPanel = new HistoryPanel();
    this.panes = CITY_PARAMETERS.map(
      (parameter, index) =>
        new Pane({
          index,
          sites,
          historyPanel,
          documentId: this.documentId,
          siteName: (sites.get(this.parameters.get(parameter) ?? "") ?? defaultSites[index]!).name,
          handleChange: () => this.handlePaneChange(),
          handleEpoch: (epoch) => {
            if (epoch > this.epoch) void this.locateDocument();
          },
        }),
    );
    this.placement = new PlacementView(sites);
    if (!this.parameters.has("doc")) this.panes[0]!.insertInitialText(INITIAL_TEXT);
    this.handlePaneChange();
    bindTourButton(this.panes, [...sites.values()]);
    setInterval(() => void this.locateDocument(), LOCATE_INTERVAL_MS);
  }

  private handlePaneChange(): void {
    const editorSites = this.panes.map((pane) => pane.site);
    this.placement.setEditorSites(editorSites);
    this.parameters.set("doc", this.documentId);
    editorSites.forEach((site, index) => this.parameters.set(CITY_PARAMETERS[index]!, site.name));
    history.replaceState(null, "", `?${this.parameters}`);
  }

  private async locateDocument(): Promise<void> {
    const client = this.panes.find((pane) => pane.client.endpoint)?.client;
    if (!client) return this.placement.markUnconfirmed();
    if (this.isLocating) return;
    this.isLocating = true;
    const signal = AbortSignal.timeout(LOCATE_TIMEOUT_MS);
    const documentLocation = await client
      .locate(this.documentId, { signal })
      .catch(() => undefined);
    this.isLocating = false;
    if (!documentLocation) return this.placement.markUnconfirmed();
    this.epoch = documentLocation.epoch;
    this.placement.setLocation(documentLocation);
  }
}

function selectDefaultSites(sites: DemoSite[]): DemoSite[] {
  const first = sites[0]!;
  return [first, sites.find((site) => site.region !== first.region) ?? sites.at(-1)!];
}

try {
  new Demo(await fetchSites());
} catch (error) {
  const element = getElement("#failure");
  element.textContent = `The demo did not start. ${String(error)}`;
  element.hidden = false;
}
