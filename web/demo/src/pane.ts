import { Client, type SessionState, type TokenSource } from "@bivane/client";
import { YjsProvider } from "@bivane/client/yjs";
import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";
import { AutoTyper } from "./auto-typer.ts";
import { getElement, ToggleButton } from "../../shared/dom.ts";
import { Editor } from "./editor.ts";
import type { HistoryPanel } from "./history-panel.ts";
import { LatencyChart } from "./latency-chart.ts";
import { formatName, groupByRegion, rankSites, type DemoSite } from "./sites.ts";

/** The options of a Pane. */
export interface PaneOptions {
  index: number;
  documentId: string;
  /** The page has generated the ID, so the document has no content of another application. */
  isNewDocument: boolean;
  getToken?: TokenSource;
  sites: Map<string, DemoSite>;
  siteName: string;
  historyPanel: HistoryPanel;
  /** The pane's city or connection changed. */
  handleChange: () => void;
  /** An answer of the fabric named this epoch. */
  handleEpoch: (epoch: number) => void;
}

/** One user: an editor with its own client, Y.Doc, controls and measurements. */
export class Pane {
  readonly client: Client;
  readonly autoTypeButton: ToggleButton;
  private readonly doc = new Y.Doc();
  private readonly awareness = new Awareness(this.doc);
  private readonly element: HTMLElement;
  private readonly citySelect: HTMLSelectElement;
  private readonly offlineButton: ToggleButton;
  private readonly viewOnlyButton: ToggleButton;
  private readonly editor: Editor;
  private readonly autoTyper: AutoTyper;
  private readonly chart: LatencyChart;
  private provider: YjsProvider;
  /** Typing needs "yjs", because an update would corrupt the document of another application. */
  private format: "unknown" | "yjs" | "other";

  constructor(private readonly options: PaneOptions) {
    const { documentId, getToken } = options;
    this.client = new Client({ sites: [], documentId, getToken, subject: getToken && "" });
    this.format = options.isNewDocument ? "yjs" : "unknown";
    const name = `Editor ${"AB"[options.index]}`;
    const element = (this.element = appendPaneElement(name, options));
    const color = getComputedStyle(element).getPropertyValue("--accent");
    this.awareness.setLocalStateField("user", { name, color, colorLight: `${color}40` });
    this.editor = new Editor(
      getElement(".editor-container", element),
      name,
      this.doc.getText("text"),
      this.awareness,
    );
    this.chart = new LatencyChart(
      getElement(".chart", element),
      getElement(".latency strong", element),
    );
    this.autoTyper = new AutoTyper(
      this.editor,
      () => `${formatName(this.site.name)}: `,
      options.index / 2,
    );

    this.citySelect = getElement("select", element);
    this.citySelect.addEventListener("change", () => this.moveTo(this.citySelect.value));
    const createToggle = (selector: string, handleChange: (isPressed: boolean) => void) =>
      new ToggleButton(getElement(selector, element), handleChange);
    this.autoTypeButton = createToggle(".auto-type", (isPressed) =>
      this.autoTyper.setRunning(isPressed),
    );
    this.offlineButton = createToggle(".offline", () => this.connectClient());
    this.viewOnlyButton = createToggle(".view-only", () => void this.applyViewOnly());
    getElement(".history", element).addEventListener("click", () =>
      options.historyPanel.open({
        client: this.client,
        documentId: options.documentId,
        restoreVersion: (seq, signal) => this.provider.restoreVersion(seq, { signal }),
      }),
    );

    this.client.on("connect", () => this.handleConnectionChange());
    this.client.on("disconnect", () => this.handleConnectionChange());
    this.provider = this.createProvider(false);
    this.applyEditable();
    this.connectClient();
  }

  /** The city that the user is in. */
  get site(): DemoSite {
    return this.options.sites.get(this.citySelect.value)!;
  }

  /** Types `text` once the document exists, so that its latency is that of an edit alone. */
  insertInitialText(text: string): void {
    const unsubscribe = this.provider.session.on("open", () => {
      unsubscribe();
      this.editor.typeText(text);
    });
  }

  /** Moves the user to the city of `siteName`. */
  moveTo(siteName: string): void {
    if (this.autoTypeButton.isPressed) this.autoTyper.finishSentence();
    this.citySelect.value = siteName;
    this.connectClient();
    this.options.handleChange();
  }

  /** Every emulated site is equally near to the browser, so the city decides their order. */
  private connectClient(): void {
    const sites = rankSites(this.options.sites.values(), this.site);
    this.client.setSites(this.offlineButton.isPressed ? [] : sites);
    this.renderStatus();
  }

  private createProvider(readOnly: boolean): YjsProvider {
    const { documentId, handleEpoch } = this.options;
    const provider = new YjsProvider(this.client, documentId, this.doc, {
      readOnly,
      awareness: this.awareness,
    });
    provider.on("warning", ({ code }) => {
      if (code === "invalid_update" && this.format === "unknown") this.format = "other";
    });
    provider.on("state", ({ isSynced }) => {
      if (isSynced && this.format === "unknown") this.format = "yjs";
      this.renderStatus();
      // CodeMirror allows no update within the one whose change has caused this event.
      queueMicrotask(() => this.applyEditable());
    });
    provider.session.on("ack", ({ latencyMs }) => this.chart.addSample(latencyMs));
    provider.session.on("open", ({ epoch }) => handleEpoch(epoch));
    provider.session.on("page", ({ epoch }) => handleEpoch(epoch));
    return provider;
  }

  private async applyViewOnly(): Promise<void> {
    const button = this.viewOnlyButton;
    this.applyEditable();
    if (button.isPressed) await this.provider.waitSaved().catch(() => {});
    if (this.provider.session.readOnly === button.isPressed) return;
    this.provider.destroy();
    this.provider = this.createProvider(button.isPressed);
    this.renderStatus();
  }

  private applyEditable(): void {
    const isEditable = this.format === "yjs" && this.provider.state.isEditable;
    this.editor.setReadOnly(this.viewOnlyButton.isPressed || !isEditable);
  }

  private handleConnectionChange(): void {
    this.renderStatus();
    this.options.handleChange();
  }

  private renderStatus(): void {
    const { endpoint } = this.client;
    const statusElement = getElement(".status", this.element);
    [statusElement.dataset.level, statusElement.textContent] =
      this.format === "other"
        ? ["error", "Read-only: not a Yjs document"]
        : describeState(this.provider.state, !!endpoint);
    getElement(".connection", this.element).textContent = endpoint
      ? `Connected to ${formatName(endpoint.site)}`
      : "Not connected";
  }
}

function appendPaneElement(name: string, { index, sites, siteName }: PaneOptions): HTMLElement {
  const template = getElement<HTMLTemplateElement>("#pane-template");
  const element = document.importNode(getElement(".pane", template.content), true);
  element.classList.add(`editor-${index}`);
  getElement(".editor-name", element).textContent = name;
  const select = getElement<HTMLSelectElement>("select", element);
  for (const [region, regionSites] of groupByRegion(sites.values())) {
    const group = select.appendChild(document.createElement("optgroup"));
    group.label = formatName(region);
    group.append(...regionSites.map((site) => new Option(formatName(site.name), site.name)));
  }
  select.value = siteName;
  return getElement("main").appendChild(element);
}

function describeState(state: SessionState, isConnected: boolean): [level: string, text: string] {
  const failure = state.error ?? state.refusal;
  if (failure) return ["error", failure.message];
  if (state.pendingCount > 0) return ["pending", `${state.pendingCount} pending`];
  if (!isConnected) return ["idle", "Offline"];
  return state.isSynced && state.isSaved ? ["saved", "Saved"] : ["idle", "Syncing"];
}
