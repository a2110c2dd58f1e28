# Stored Yjs updates deleted saved text when their dependency was lost (partly open)

## Who found it

A model acting as an independent tester.

## How it showed

After a restore that lost one saved character, or after one failed write to the browser's store, a stored replacement deleted the
saved sentence. None of the stored typing appeared, and `isSaved` was true.

## Cause

Each insertion of a Yjs client depends on its earlier ones. The provider sent a stored update whose dependency was missing, in the hope
that another client had it. The sender without an open document did not look at updates at all. Every reader then applied the
deletions and held back the insertions.

## Fix

- The provider neither applies nor sends such an update, nor the later ones of its queue. They stay in the store, are reported as
  `missing_yjs_dependency`, and are applied when a cache or another client supplies the dependency. They block no new typing.
- A client without the document has no `yjs` package, so the node checks for it. The client uploads the whole queue, concatenated, and
  the node stores it as one edit only if it has the dependencies. After a refusal the client halves the upload, which stores the
  updates before the first refused one.
- The store repeats a failed write before any later one. For that attempt the provider encodes the unwritten updates again without
  deleted content, so typing is stored once the image that exceeded the quota is removed.

Two ways to apply an update without its dependency were rejected without a trial. Filling the gap with tombstones would destroy the
lost content when another editor sends it again. Copying the insertions to a new client ID would double them if a cache has the
originals, and text whose neighbour is lost still has no position.

## Cost

Each queue that is sent without its document makes a node load that document's history once.

## Still open

Such an update is never applied unless its dependency returns, although stored edits are promised to apply after a restore. Its text has
no position without the lost neighbour, and the store does not have that neighbour, which had an ack. The expected failure is "a restore has
lost the dependency of a stored update" in `yjs-known-issues.test.ts`.

## Test

`sdk/typescript/test/yjs-restored.test.ts`: the seeded property test, with both senders, and the tests of a missing dependency and of
the quota. `TestHasDependencies` in `internal/format/yjs`.
