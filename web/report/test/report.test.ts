import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser } from "../../testing/browser.ts";
import { repositoryDirectory, runCommand } from "../../testing/cluster.ts";

test("a report's labels are legible at a phone's width, and it names every site", async () => {
  const directory = await mkdtemp(join(tmpdir(), "bivane-report-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const scenario = "cmd/bivane-bench/testdata/no-faults.toml";
  await runCommand("go", ["run", "./cmd/bivane-bench", "run", scenario, "--out", directory], {
    cwd: repositoryDirectory,
  });
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await (await createBrowserContext(browser)).newPage();
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(`file://${directory}/report.html`);

  const heights = await page
    .locator(".chart .tick")
    .evaluateAll((labels) => labels.map((label) => label.getBoundingClientRect().height));
  expect(heights.length).toBeGreaterThan(10);
  expect(Math.min(...heights)).toBeGreaterThan(10);
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
  await expect.poll(() => page.locator("#map text:visible").count()).toBeGreaterThan(0);
  const names = await page.locator("#map text").allTextContents();
  expect(await page.locator("#sites td:first-child").allTextContents()).toEqual(names);
}, 600_000);
