import { expect, onTestFinished, test } from "vitest";
import { requireTokens, TokenServer } from "../../web/testing/token-server.ts";
import { createEdits, describeLibraries, expectExactlyOnce, pollRecord } from "./scenario.ts";

describeLibraries(
  (createScenario) => {
    async function startScenario(settings: Partial<TokenServer>) {
      const scenario = createScenario();
      const tokens = Object.assign(await TokenServer.start(), settings);
      onTestFinished(() => tokens.close());
      return {
        scenario,
        tokens,
        options: { sites: [scenario.getSite("paris")], tokenUrl: tokens.url },
      };
    }

    test("refreshes a token before it expires", async () => {
      const { scenario, tokens, options } = await startScenario({ lifetimeSeconds: 3 });
      const editor = await scenario.open(options);
      const firstExpiryMs = tokens.lastExpiryMs;
      tokens.lifetimeSeconds = 600;
      await expect.poll(Date.now).toBeGreaterThan(firstExpiryMs);
      await editor.run("submit", { edits: ["a"] });
      await expectExactlyOnce(editor, ["a"]);
      const { openCount, sites } = await editor.run("getRecord");
      expect(openCount).toBeLessThanOrEqual(sites.length);
    });

    test("keeps offline edits when the token expires and the token server is down", async () => {
      const { scenario, tokens, options } = await startScenario({ lifetimeSeconds: 2 });
      const editor = await scenario.open(options);
      await editor.run("setSites", { sites: [] });
      await editor.run("submit", { edits: ["a", "b"] });
      Object.assign(tokens, { isAvailable: false, requestCount: 0, lifetimeSeconds: 600 });
      await expect.poll(Date.now).toBeGreaterThan(tokens.lastExpiryMs);

      await editor.run("setSites", { sites: options.sites });
      await expect.poll(() => tokens.requestCount).toBeGreaterThan(1);
      expect(await editor.run("getRecord")).toMatchObject({ pendingCount: 2, errorCode: "" });
      tokens.isAvailable = true;
      await expectExactlyOnce(editor, ["a", "b"]);
    });

    test("saves a backlog whose transfer outlasts a token", async () => {
      const { scenario, options } = await startScenario({ lifetimeSeconds: 2 });
      const [site, proxy] = await scenario.startProxy("paris", 20);
      proxy.bytesPerSecond = 500_000;
      const editor = await scenario.open({ ...options, sites: [site] });
      await editor.run("submit", { edits: createEdits("x".repeat(100_000), 35) });
      await editor.run("waitSaved");
      await pollRecord(editor, ({ acks }) => acks.at(-1)?.seq).toBe(35);
    });

    test("a read token ends an editor with a terminal error, and writes nothing", async () => {
      const { scenario, options } = await startScenario({ permissions: ["read"] });
      const editor = await scenario.connect(options);
      await editor.run("setSites", { sites: [] });
      await editor.run("open", {});
      await editor.run("submit", { edits: ["a"] });
      await editor.run("setSites", { sites: options.sites });
      await pollRecord(editor, (record) => record).toMatchObject({
        errorCode: "permission_denied",
        pendingCount: 1,
      });
      await expect(editor.run("writeSnapshot", { seq: 1, data: "" })).rejects.toHaveProperty(
        "code",
        "permission_denied",
      );
      await expect(editor.run("readAll")).rejects.toHaveProperty("code", "not_found");
    });

    test("a missing token is a terminal error", async () => {
      const editor = await createScenario().connect();
      await editor.run("open", {});
      await pollRecord(editor, ({ errorCode }) => errorCode).toBe("token_missing");
    });
  },
  (cluster) => requireTokens(cluster, cluster.getNode("paris")),
);
