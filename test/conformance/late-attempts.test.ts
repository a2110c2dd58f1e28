import { expect, test } from "vitest";
import { describeLibraries } from "./scenario.ts";

describeLibraries((createScenario) => {
  test("the first attempt of a repeated snapshot cannot replace a later snapshot", async () => {
    const scenario = createScenario();
    const [site, proxy] = await scenario.startProxy("paris");
    const driver = await scenario.open({ sites: [site] });
    await driver.run("appendIf", { seq: 0, data: "edit" });
    const firstAttempt = proxy.interceptRequest("PUT");
    await driver.run("writeSnapshot", { seq: 1, data: "earlier" });
    await driver.run("writeSnapshot", { seq: 1, data: "later" });

    const url = proxy.targetUrl + (await firstAttempt);
    expect((await fetch(url, { method: "PUT", body: "earlier" })).status).toBe(503);
    expect((await driver.run("readAll")).snapshot).toEqual({ seq: 1, data: "later" });
    expect(await driver.run("move", { site: "london" })).toBe("london");
  });
});
