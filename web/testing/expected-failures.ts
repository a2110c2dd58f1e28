import { afterEach } from "vitest";

// Vitest inverts the result of `test.fails` even if a beforeEach has failed. A failed set-up is no symptom, so it must fail the test.
afterEach(({ task }) => {
  if (task.result?.hooks?.beforeEach === "run") Object.assign(task, { fails: false });
});
