/** Builds the application of docs/guide/tiptap.md outside the checkout, and uses it in Chromium. */
import { spawn } from "node:child_process";
import { mkdir, readFile, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser } from "../../../web/testing/browser.ts";
import { DevCluster, repositoryDirectory, runCommand } from "../../../web/testing/cluster.ts";
import { findFreeAddresses } from "../../../web/testing/nginx.ts";
import { waitUntil } from "../../../web/testing/wait.ts";
import { packLibrary } from "./pack.ts";

/** Follows the guide, and returns the URL of its backend. */
async function startApplication(cluster: DevCluster): Promise<string> {
  const [packageDirectory, cwd] = ["fabric", "project"].map((name) =>
    join(cluster.directory, name),
  ) as [string, string];
  await Promise.all([mkdir(packageDirectory), mkdir(cwd)]);
  await packLibrary(packageDirectory);
  await writeFile(join(cwd, "package.json"), "{}");
  await symlink(join(cluster.directory, "cluster"), join(cwd, ".bivane-dev"));
  const url = `http://${(await findFreeAddresses(1))[0]}`;
  const guide = (await readFile(join(repositoryDirectory, "docs/guide/tiptap.md"), "utf8"))
    .replaceAll("http://127.0.0.1:7400", cluster.getNode("new-york").client_url)
    .replaceAll("5173", new URL(url).port);
  const env = { ...process.env, npm_config_prefer_offline: "true" };
  for (const [, language, code = ""] of guide.matchAll(/^```(\w+)\n(.*?)^```/gms)) {
    if (language === "sh") await runCommand("sh", ["-ec", code], { cwd, env });
    else await writeFile(join(cwd, code.split(" ")[1]!), code);
  }
  const backend = spawn(process.execPath, ["--import", "tsx", "server.mts"], {
    cwd,
    stdio: "inherit",
  });
  onTestFinished(() => void backend.kill());
  await waitUntil("the backend answers", () => fetch(url).catch(() => undefined));
  return url;
}

const pollStatus = (page: Page) => expect.poll(() => page.getByRole("status").textContent());

/** The text of the editor, without the labels of cursors. */
const pollText = (page: Page) =>
  expect.poll(() =>
    page.locator(".tiptap").evaluate((editor) => {
      const copy = editor.cloneNode(true) as Element;
      for (const caret of copy.querySelectorAll(".collaboration-carets__caret")) caret.remove();
      return copy.textContent;
    }),
  );

async function typeText(page: Page, text: string): Promise<void> {
  await page.locator(".tiptap").press("ControlOrMeta+End");
  await page.keyboard.type(text);
  await pollStatus(page).toBe("Saved");
}

test("a Tiptap application has tokens, history, a tenant in Europe and a revoked user", async () => {
  const cluster = await DevCluster.start(["--sites", "8", "--tokens", "--archive-interval", "1s"]);
  onTestFinished(() => cluster.stop());
  const url = await startApplication(cluster);
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const openEditor = async (user: string) => {
    const page = await (await createBrowserContext(browser)).newPage();
    await page.goto(`${url}/?user=${user}`);
    await pollStatus(page).toBe("Saved");
    return page;
  };
  const [ana, ben] = [await openEditor("ana"), await openEditor("ben")];
  const token = await (await fetch(`${url}/token?user=ben`)).text();
  const sendRequest = (site: string, path: string, method = "GET") =>
    fetch(cluster.getNode(site).client_url + path, {
      method,
      headers: { Authorization: `Bearer ${token}` },
    });

  await typeText(ana, "The price is 100.");
  await pollText(ben).toBe("The price is 100.");
  await typeText(ben, " Agreed.");
  await pollText(ana).toBe("The price is 100. Agreed.");
  await ana.getByRole("button", { name: "History" }).click();
  const restoreButton = ana.getByRole("button", { name: /^Restore .* by (ana, ben|ben, ana)$/ });
  await restoreButton.waitFor();
  await ben.keyboard.press("ControlOrMeta+A");
  await ben.keyboard.type("Void");
  await pollText(ana).toBe("Void");
  // After this compaction, only the label's archive has the version.
  expect((await sendRequest("boston", "/yjs/acme%2Fcontract", "POST")).status).toBe(200);
  await restoreButton.click();
  await pollText(ben).toBe("The price is 100. Agreed.");
  for (const expected of ["Void", "The price is 100. Agreed."]) {
    await ana.locator("ol").evaluate((list) => list.replaceChildren());
    await ana.getByRole("button", { name: "History" }).click();
    await ana
      .getByRole("button", { name: /^Undo all/ })
      .first()
      .click();
    for (const page of [ana, ben]) await pollText(page).toBe(expected);
  }

  const locateSites = async () => {
    const location = (await (
      await sendRequest("boston", "/v1/docs/acme%2Fcontract/location")
    ).json()) as { replicas: { site: string }[] };
    return location.replicas.map(({ site }) => site);
  };
  const sites = await locateSites();
  expect(["paris", "london", "amsterdam", "frankfurt"]).toEqual(expect.arrayContaining(sites));
  await cluster.killNode(cluster.getNode(sites[0]!));
  await typeText(ben, " Signed.");
  await pollText(ana).toBe("The price is 100. Agreed. Signed.");

  expect((await fetch(`${url}/members?user=ben`, { method: "DELETE" })).status).toBe(204);
  await pollStatus(ben).toBe("Not saved: you have been removed");
  expect(await ben.locator(".tiptap").getAttribute("contenteditable")).toBe("false");
  expect(await (await sendRequest("boston", "/v1/docs/acme%2Fcontract")).json()).toMatchObject({
    code: "token_revoked",
  });
  await expect.poll(() => ana.locator(".collaboration-carets__caret").count()).toBe(0);
  await typeText(ana, " Secret.");
  await pollText(await openEditor("ana")).toContain("Secret.");
  await pollText(ben).toBe("The price is 100. Agreed. Signed.");
}, 600_000);
