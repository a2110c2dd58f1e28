/** The provider must work with the oldest Yjs that its peer dependency accepts. */
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { expect, test, vi } from "vitest";
import * as Y from "yjs";
import { useCluster } from "./fixtures.ts";
import { useYjsDocument } from "./yjs-fixtures.ts";

vi.mock("yjs", () => vi.importActual("yjs-13.6.0"));

const { openEditor } = useYjsDocument(useCluster());

test("the provider uses only exports of Yjs 13.6.0", async () => {
  const { warnings } = await build({
    entryPoints: [fileURLToPath(new URL("../src/yjs/index.ts", import.meta.url))],
    alias: { yjs: "yjs-13.6.0" },
    conditions: ["bivane-source"],
    format: "esm",
    bundle: true,
    write: false,
  });
  expect(warnings.map(({ text }) => text)).toEqual([]);
});

test("editors with Yjs 13.6.0 converge on every kind of content", async () => {
  const editors = [openEditor("paris"), openEditor("london")];
  for (const [index, { provider, doc, text }] of editors.entries()) {
    const map = doc.getMap(`map ${index}`);
    map.set("value", { title: "hello" });
    map.set("type", new Y.Text("nested"));
    map.set("bytes", new Uint8Array([index]));
    doc.getArray("subdocuments").push([new Y.Doc()]);
    text.insert(0, "text", { bold: true });
    text.insertEmbed(0, { image: "a.png" });
    await provider.waitSaved();
  }
  for (const { provider, doc, text } of editors) {
    await expect.poll(() => text.length).toBe(10);
    expect(doc.getArray("subdocuments").length).toBe(2);
    for (const index of editors.keys()) {
      const expected = {
        value: { title: "hello" },
        type: "nested",
        bytes: new Uint8Array([index]),
      };
      expect(doc.getMap(`map ${index}`).toJSON()).toEqual(expected);
    }
    expect([provider.state.error, provider.state.refusal]).toEqual([undefined, undefined]);
  }
});
