/** Runs scenarios through the Go implementation. */
import { execFileSync } from "node:child_process";

export interface Scenario {
  updates: Uint8Array[];
  stateVector: Uint8Array;
  batchSize: number;
  keepsDeleted?: boolean;
  partBytes?: number;
}

/** See driver/main.go. Only `isValid` is set if an update was refused. */
export interface Result {
  isValid: boolean;
  hasDependencies: boolean[];
  added: Uint8Array[];
  merged: Uint8Array[];
  parts: Uint8Array[];
  missingParts: Uint8Array[];
  compacted: Uint8Array;
  stateVector: Uint8Array;
  difference: Uint8Array;
}

export function runDriver(scenarios: Scenario[]): Result[] {
  const input = JSON.stringify(scenarios, (_, value: unknown) =>
    value instanceof Uint8Array ? Buffer.from(value).toString("base64") : value,
  );
  const options = { input, cwd: import.meta.dirname, maxBuffer: Infinity };
  const output = execFileSync("go", ["run", "./driver"], options).toString();
  return JSON.parse(output, (_, value: unknown) =>
    typeof value === "string" ? new Uint8Array(Buffer.from(value, "base64")) : value,
  ) as Result[];
}
