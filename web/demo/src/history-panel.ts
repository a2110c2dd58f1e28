import type { Client, Version } from "@bivane/client";
import { getElement } from "../../shared/dom.ts";

const REQUEST_TIMEOUT_MS = 10_000;

/** What the panel needs of the user who has opened it. */
export interface HistoryUser {
  client: Client;
  documentId: string;
  restoreVersion: (seq: number, signal: AbortSignal) => Promise<void>;
}

/** A dialog that shows the document after any of its edits, and restores that text. */
export class HistoryPanel {
  private readonly dialog = getElement<HTMLDialogElement>("#history");
  private readonly slider = getElement<HTMLInputElement>("input", this.dialog);
  private readonly restoreButton = getElement<HTMLButtonElement>(".restore", this.dialog);
  private user?: HistoryUser;
  /** Ends the request in progress, whose result a later choice has made obsolete. */
  private controller = new AbortController();

  constructor() {
    this.slider.addEventListener("input", () => this.showVersion(this.slider.valueAsNumber));
    this.restoreButton.addEventListener("click", () => {
      this.runRequest("Restoring…", async (user, signal) => {
        await user.restoreVersion(this.slider.valueAsNumber, signal);
        this.dialog.close();
      });
    });
    this.dialog.addEventListener("close", () => this.controller.abort());
  }

  open(user: HistoryUser): void {
    this.user = user;
    this.slider.disabled = true;
    getElement("pre", this.dialog).textContent = "";
    getElement("ol", this.dialog).replaceChildren();
    this.dialog.showModal();
    this.runRequest("Loading…", async ({ client, documentId }, signal) => {
      const { versions } = await client.listVersions(documentId, { signal });
      const items = versions.map((version) => this.createItem(version));
      getElement("ol", this.dialog).replaceChildren(...items);
      this.slider.max = String(versions[0]?.seq ?? 0);
      this.slider.disabled = false;
      this.showVersion(versions[0]?.seq ?? 0);
    });
  }

  private createItem({ seq, timeMs, subjects }: Version): HTMLElement {
    const item = document.createElement("li");
    const button = item.appendChild(document.createElement("button"));
    button.type = "button";
    button.textContent = [new Date(timeMs).toLocaleString(), ...subjects].join(", ");
    button.addEventListener("click", () => this.showVersion(seq));
    return item;
  }

  private showVersion(atSeq: number): void {
    this.slider.valueAsNumber = atSeq;
    this.runRequest("Loading…", async ({ client, documentId }, signal) => {
      const doc = await client.readYDoc(documentId, { atSeq, signal });
      signal.throwIfAborted();
      getElement("pre", this.dialog).textContent = doc.getText("text").toJSON();
      this.setStatus(`After edit ${atSeq} of ${this.slider.max}`);
      this.restoreButton.disabled = false;
    });
  }

  private runRequest(
    status: string,
    request: (user: HistoryUser, signal: AbortSignal) => Promise<void>,
  ): void {
    this.controller.abort();
    const controller = (this.controller = new AbortController());
    const { signal } = controller;
    this.restoreButton.disabled = true;
    this.setStatus(status);
    const timer = setTimeout(() => {
      if (!signal.aborted) this.setStatus(`No answer within ${REQUEST_TIMEOUT_MS / 1000} s`);
      controller.abort();
    }, REQUEST_TIMEOUT_MS);
    request(this.user!, signal)
      .catch((error: unknown) => {
        if (!signal.aborted) this.setStatus(String(error));
      })
      .finally(() => clearTimeout(timer));
  }

  private setStatus(text: string): void {
    getElement("output", this.dialog).textContent = text;
  }
}
