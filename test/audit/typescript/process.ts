/** A driver's interface to the audit. Each input line is an edit, and each output line an event. */
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import type { Host, Options } from "./session.ts";

export const options = JSON.parse(process.argv[2]!) as Options;

export const host: Host = {
  readToken: () => readFileSync(options.tokenFile, "utf8").trim(),
  writeLine: (line) => console.log(line),
};

export const readEdits = () => createInterface(process.stdin);
