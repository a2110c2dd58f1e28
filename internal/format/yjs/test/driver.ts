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
  accepted: Uint8Array[];
  added: Uint8Array[];
  merged: Uint8Array[];
  parts: Uint8Array[];
  missingParts: Uint8Array[];
  compacted: Uint8Array;
  stateVector: Uint8Array;
  difference: Uint8Array;
}

export function runDriver(scenarios: Scenario[]): Result[] {
  return runGoProgram(import.meta.dirname, scenarios) as Result[];
}

/** Exchanges JSON with the program in `directory`/driver. Every string in it stands for bytes. */
export function runGoProgram(directory: string, request: unknown): unknown {
  const input = JSON.stringify(request, (_, value: unknown) =>
    value instanceof Uint8Array ? Buffer.from(value).toString("base64") : value,
  );
  const options = { input, cwd: directory, maxBuffer: Infinity };
  const output = execFileSync("go", ["run", "./driver"], options).toString();
  return JSON.parse(output, (_, value: unknown) =>
    typeof value === "string" ? new Uint8Array(Buffer.from(value, "base64")) : value,
  );
}
