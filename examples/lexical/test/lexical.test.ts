import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { createBrowserContext, launchBrowser, serveBundle } from "../../../web/testing/browser.ts";
import { DevCluster } from "../../../web/testing/cluster.ts";

test("Lexical editors share text and cursors, and React shows what is saved", async () => {
  const cluster = await DevCluster.start(["--sites", "3"]);
  onTestFinished(() => cluster.stop());
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const pageUrl = await serveBundle(join(import.meta.dirname, ".."), "main.tsx");
  const openEditor = async (user: string) => {
    const page = await (await createBrowserContext(browser)).newPage();
    await page.goto(
      `${pageUrl}?${new URLSearchParams({ url: cluster.nodes[0]!.client_url, user })}`,
    );
    const textbox = page.getByRole("textbox");
    const pollStatus = () => expect.poll(() => page.getByRole("status").textContent());
    await pollStatus().toBe("Saved");
    return { page, textbox, pollStatus, pollText: () => expect.poll(() => textbox.textContent()) };
  };

  const first = await openEditor("first-user");
  await first.textbox.pressSequentially("one");
  await first.pollStatus().toBe("Saved");
  const second = await openEditor("second-user");
  await second.pollText().toBe("one");
  await first.page.keyboard.type(" two");
  await second.pollText().toBe("one two");
  await second.page.getByText("first-user").waitFor({ state: "attached" });

  await first.page.evaluate(() => window.lexicalProvider.disconnect());
  await first.page.keyboard.type(" three");
  await first.pollStatus().toBe("Offline, with unsaved changes");
  await second.page.getByText("first-user").waitFor({ state: "detached" });
  await second.pollText().toBe("one two");
  await first.page.evaluate(() => window.lexicalProvider.connect());
  await first.pollStatus().toBe("Saved");
  await second.pollText().toBe("one two three");

  await first.page.reload();
  await first.pollText().toBe("one two three");
  expect(await first.textbox.locator("p").count()).toBe(1);
});
