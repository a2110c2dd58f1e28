import { expect, test } from "vitest";
import { mergeSites, type Site } from "../src/sites.ts";

const makeSites = (...names: string[]): Site[] =>
  names.map((name) => ({ name, failureDomain: name, urls: [] }));

test("a short site list keeps the known sites", () => {
  expect(mergeSites([], makeSites("a", "b"))).toEqual(makeSites("a", "b"));
  expect(mergeSites(makeSites("b"), makeSites("a", "b", "c"))).toEqual(makeSites("b", "a", "c"));
  expect(mergeSites(makeSites("c", "b"), makeSites("a", "b"))).toEqual(makeSites("c", "b"));
});
