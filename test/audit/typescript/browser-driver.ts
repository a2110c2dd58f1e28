/** Runs the audit's session in Chromium, where the library keeps pending edits in IndexedDB. */
import { join } from "node:path";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import which from "which";
import { host, options, readEdits } from "./process.ts";
import type { Host, openSession } from "./session.ts";

declare const audit: { openSession: typeof openSession };

const bundle = await build({
  entryPoints: [join(import.meta.dirname, "session.ts")],
  conditions: ["bivane-source"],
  globalName: "audit",
  bundle: true,
  write: false,
});
const browser = await chromium.launch({
  executablePath: await which(process.env.CHROMIUM ?? "chromium"),
});
const page = await browser.newPage();
page.on("pageerror", (error) => {
  throw error;
});
await page.exposeFunction("readToken", host.readToken);
await page.exposeFunction("writeLine", host.writeLine);
// The route answers in place of the node, which may be down. IndexedDB needs such an origin.
const pageUrl = new URL("/audit", options.urls[0]).href;
await page.route(pageUrl, (route) => route.fulfill({ contentType: "text/html", body: "" }));
await page.goto(pageUrl);
await page.unrouteAll();
await page.context().grantPermissions(["local-network-access"]);
await page.addScriptTag({ content: bundle.outputFiles[0]!.text });

const session = await page.evaluateHandle(
  (options) => audit.openSession(options, window as unknown as Host),
  options,
);
for await (const edit of readEdits())
  await session.evaluate((session, edit) => session.submitEdit(edit), edit);
await session.evaluate((session) => session.closeClient());
await browser.close();
