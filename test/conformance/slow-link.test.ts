import { expect, test } from "vitest";
import { describeLibraries, pollRecord } from "./scenario.ts";

describeLibraries((createScenario) => {
  test("transfers at 1 Mbit/s keep their connection, although another site is idle", async () => {
    const scenario = createScenario();
    const [slowSite, proxy] = await scenario.startProxy("paris");
    const editor = await scenario.open({ sites: [slowSite, scenario.getSite("london")] });
    // The second site can win the first race on a busy machine.
    await pollRecord(editor, ({ sites }) => sites.at(-1)).toBe("paris");
    const { sites } = await editor.run("getRecord");
    proxy.bytesPerSecond = 125_000;

    // The edit and its delivery take 4 s each, which is above every timeout of a ping without a transfer.
    await editor.run("submit", { edits: ["x".repeat(500_000)] });
    await pollRecord(editor, ({ edits }) => edits.length).toBe(1);
    expect((await editor.run("getRecord")).sites).toEqual(sites);
  });
});
