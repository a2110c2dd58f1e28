import { defineConfig } from "vitest/config";

export default defineConfig({
  ssr: { resolve: { conditions: ["bivane-source", "node"] } },
  test: {
    include: ["**/*.test.ts"],
    setupFiles: ["web/testing/expected-failures.ts"],
    // Most files start a cluster of processes, and the suite must pass on two cores.
    maxWorkers: "25%",
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 30_000, interval: 10 } },
  },
});
