import { readdirSync, readFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";
import ts from "typescript";
import { expect, test } from "vitest";

const sourceDirectory = join(import.meta.dirname, "../src");

function listImports(path: string): string[] {
  return ts
    .preProcessFile(readFileSync(path, "utf8"))
    .importedFiles.filter(({ fileName }) => fileName.startsWith("."))
    .map(({ fileName }) => join(dirname(path), fileName));
}

test("the library has no import cycle, even of types", () => {
  const cycles: string[] = [];
  const finished = new Set<string>();
  const visit = (path: string, ancestors: string[]) => {
    if (ancestors.includes(path)) {
      const cycle = ancestors.slice(ancestors.indexOf(path));
      cycles.push(cycle.map((file) => relative(sourceDirectory, file)).join(" > "));
    } else if (!finished.has(path)) {
      for (const imported of listImports(path)) visit(imported, [...ancestors, path]);
      finished.add(path);
    }
  };
  for (const name of readdirSync(sourceDirectory, { recursive: true, encoding: "utf8" })) {
    if (name.endsWith(".ts")) visit(join(sourceDirectory, name), []);
  }
  expect(finished.size).toBeGreaterThan(50);
  expect(cycles).toEqual([]);
});
