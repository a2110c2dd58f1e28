# Stored typing was never sent between an undone paste and a paste that does not fit

## Who found it

The model that rewrote the sender of stored Yjs updates suspected it. A test then showed it.

## How it showed

A stored queue had a paste that does not fit, some typing, the undo of that paste, and another such paste. A client without the document sent none of it.

## Cause

After a refusal the sender halved the number of updates. Each half contained the first paste without its undo.

## Fix

It divides at the middle of the bytes after the first update, so a prefix ends right before a large paste. A queue that fits as a whole was never affected.

## A second cause

The node must be able to parse the whole upload. A value that it refuses as invalid, or more than 192 MiB, therefore stops the queue even if a later
update deletes that content. After such a refusal the sender now loads the `yjs` package, replaces the deleted content by its length, and uploads that.
It rewrites the structs itself. Applying them to a copy of the document would also drop them, but would hide a conflict of IDs from the node. The tests are
`update-rewriter.test.ts`, and "a stored update has an invalid value that a later one deletes" in `yjs-known-issues.test.ts`.

## Cost

None is known. Nothing was measured.

## Test

"sends an undone paste and the typing after it" in `sdk/typescript/test/yjs-background.test.ts`.
