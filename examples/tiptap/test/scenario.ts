import { setTimeout as sleep } from "node:timers/promises";
import { getSchema } from "@tiptap/core";
import { StarterKit } from "@tiptap/starter-kit";
import { yXmlFragmentToProseMirrorRootNode } from "@tiptap/y-tiptap";
import * as prng from "lib0/prng";
import * as Y from "yjs";
import type { TokenServer } from "../../../web/testing/token-server.ts";
import { waitUntil } from "../../../web/testing/wait.ts";
import type { Deployment } from "./deployment.ts";
import type { EditorPage, Observation } from "./editor-page.ts";

const SAVE_TIMEOUT_MS = 180_000;
const SCHEMA = getSchema([StarterKit]);
const WORDS = ["edit ", "owner ", "<b>é</b> ", "東京", "👩‍💻", "\n", "\n# ", "\n- ", "\n> "];
const CANDIDATES = ["k", "か", "顔", "😀", "😁", "🐀", "𠮷", "𠮟", "😀😁"];
const SHORTCUTS = ["ControlOrMeta+z", "ControlOrMeta+Shift+z", "ControlOrMeta+b", "Backspace"];

/** Seeded input and faults for the editors of one document, and the checks after each step. */
export class Scenario {
  /** The steps so far, for the report of a failure. */
  readonly log: string[] = [];
  /** How often a page that said "Saved" was compared with a new client, character by character. */
  comparisonCount = 0;
  private readonly random: prng.PRNG;
  /** Every state that a page was seen in. The document must contain each of them in the end. */
  private readonly snapshots: Y.Snapshot[] = [];
  private backupPath?: string;

  private readonly inputs: Record<string, (editor: EditorPage) => Promise<unknown>> = {
    typeWords: ({ page }) => page.keyboard.type(this.drawItems(WORDS).join("")),
    composeText: (editor) => editor.composeText(this.drawItems(CANDIDATES)),
    pasteText: (editor) => editor.pasteParagraphs("<em>pasted</em> 😀 text", this.drawInteger(200)),
    pressShortcuts: async ({ page }) => {
      for (const key of this.drawItems(SHORTCUTS)) await page.keyboard.press(key);
    },
  };

  /** Each event happens at least once in a scenario, in a random order. */
  private readonly events: Record<string, (editor: EditorPage) => unknown> = {
    pasteLargeText: async (editor) => {
      await editor.pasteParagraphs("0123456789 ".repeat(400), 960 + this.drawInteger(200));
      if (prng.bool(this.random)) await editor.page.keyboard.press("ControlOrMeta+z");
    },
    deleteAllAndUndo: async ({ page }) => {
      for (const key of ["ControlOrMeta+a", "Backspace", "ControlOrMeta+z"]) {
        await page.keyboard.press(key);
      }
    },
    reloadPage: async (editor) => {
      await this.runInput(editor);
      this.snapshots.push((await editor.observePage()).snapshot);
      await editor.reloadPage();
    },
    disconnectNetwork: () =>
      this.deployment.setNetworkMode(prng.oneOf(this.random, ["refuse", "drop-all"] as const)),
    slowNetwork: () =>
      this.deployment.setLinkSpeed(this.drawInteger(4) * 500_000, this.drawInteger(300)),
    expireTokens: async () => {
      this.tokenServer.isAvailable = false;
      await waitUntil("the tokens have expired", () => Date.now() > this.tokenServer.lastExpiryMs);
    },
    crashOwner: (editor) =>
      this.deployment.crashOwner(this.documentId, () => this.runInput(editor)),
    backUpOrRestore: () => this.backUpOrRestore(),
    recoverAndSave: () => this.recoverAndSave(),
  };

  constructor(
    seed: number,
    private readonly documentId: string,
    private readonly editors: EditorPage[],
    private readonly deployment: Deployment,
    private readonly tokenServer: TokenServer,
  ) {
    this.random = prng.create(seed);
  }

  async runSteps(): Promise<void> {
    await this.recoverAndSave();
    const repeated = ["reloadPage", "reloadPage", "disconnectNetwork", "backUpOrRestore"];
    const names = [...Object.keys(this.events), ...repeated, "recoverAndSave", "recoverAndSave"];
    while (names.length > 0) {
      for (let count = this.drawInteger(3); count > 0; count--) {
        await this.runInput(prng.oneOf(this.random, this.editors));
        await sleep(prng.oneOf(this.random, [0, 0, 20, 100]));
        await this.checkEditors();
      }
      const [name = ""] = names.splice(this.drawInteger(names.length) - 1, 1);
      const editor = prng.oneOf(this.random, this.editors);
      this.recordStep(name, editor);
      await this.events[name]!(editor);
      await this.checkEditors();
    }
    await this.recoverAndSave();
    await waitUntil("every editor equals the document", () => this.checkEditors(), SAVE_TIMEOUT_MS);
    const stored = Y.snapshot(await this.deployment.readDocument(this.documentId, "provider"));
    const lostIndex = this.snapshots.findIndex((snapshot) => !containsSnapshot(stored, snapshot));
    if (lostIndex >= 0) throw new Error(`the document lacks a change of observation ${lostIndex}`);
  }

  private async runInput(editor: EditorPage): Promise<void> {
    const name = prng.oneOf(this.random, Object.keys(this.inputs));
    this.recordStep(name, editor);
    await editor.focusEditor();
    if (prng.bool(this.random)) {
      await editor.selectText(prng.real53(this.random), prng.oneOf(this.random, [0, 0, 5, 500]));
    }
    await this.inputs[name]!(editor);
  }

  private async backUpOrRestore(): Promise<void> {
    const { deployment } = this;
    if (!this.backupPath) return void (this.backupPath = await deployment.createBackup());
    const { mode } = deployment.proxies[0]!;
    // The old cluster is lost before the new one exists.
    deployment.setNetworkMode("refuse");
    await this.waitForStatus(/^Connecting/);
    await deployment.restoreDocument(this.documentId, this.backupPath);
    deployment.setNetworkMode(mode);
  }

  private async recoverAndSave(): Promise<void> {
    this.deployment.setNetworkMode("forward");
    this.tokenServer.isAvailable = true;
    await this.waitForStatus(/^Saved$/);
  }

  private async waitForStatus(pattern: RegExp): Promise<void> {
    for (const [index, editor] of this.editors.entries()) {
      const hasStatus = async () => {
        const status = await editor.getStatus();
        if (status.startsWith("Not saved")) throw new Error(`editor ${index} says "${status}"`);
        return pattern.test(status);
      };
      await waitUntil(`the status of editor ${index} is ${pattern}`, hasStatus, SAVE_TIMEOUT_MS);
    }
  }

  /** Checks each editor that says "Saved", and reports whether all equal the document. */
  private async checkEditors(): Promise<boolean> {
    let equalCount = 0;
    for (const editor of this.editors) {
      const observation = await editor.observePage();
      this.recordStep(`observation ${this.snapshots.length}: ${observation.status}`, editor);
      this.snapshots.push(observation.snapshot);
      if (observation.status === "Saved" && (await this.checkSaved(observation))) equalCount++;
    }
    this.comparisonCount += equalCount;
    return equalCount === this.editors.length;
  }

  /** Returns false if the texts need not be equal, because a co-editor's edit is on its way. */
  private async checkSaved({ text, snapshot }: Observation): Promise<boolean> {
    const kind = this.comparisonCount % 2 ? "provider" : "y-websocket";
    const doc = await this.deployment.readDocument(this.documentId, kind);
    const stored = Y.snapshot(doc);
    if (!containsSnapshot(stored, snapshot)) throw new Error(`a new ${kind} lacks a saved change`);
    if (this.editors.length > 1 && !containsSnapshot(snapshot, stored)) return false;
    const root = yXmlFragmentToProseMirrorRootNode(doc.getXmlFragment("default"), SCHEMA);
    const storedText = root.textBetween(0, root.content.size, "\n");
    if (storedText === text) return true;
    let index = 0;
    while (text[index] === storedText[index]) index++;
    const [shown, read] = [text, storedText].map((all) => JSON.stringify(all.substr(index, 40)));
    throw new Error(`at index ${index}, the editor has ${shown} and a new ${kind} reads ${read}`);
  }

  private recordStep(description: string, editor: EditorPage): void {
    this.log.push(`editor ${this.editors.indexOf(editor)}: ${description}`);
  }

  /** Returns an integer from 1 to `maximum`. */
  private drawInteger(maximum: number): number {
    return prng.int32(this.random, 1, maximum);
  }

  private drawItems(items: string[]): string[] {
    return Array.from({ length: this.drawInteger(4) }, () => prng.oneOf(this.random, items));
  }
}

function containsSnapshot(outer: Y.Snapshot, inner: Y.Snapshot): boolean {
  return (
    [...inner.sv].every(([client, clock]) => clock <= (outer.sv.get(client) ?? 0)) &&
    Y.equalDeleteSets(outer.ds, Y.mergeDeleteSets([outer.ds, inner.ds]))
  );
}
