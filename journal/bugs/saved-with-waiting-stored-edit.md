# isSaved was true while a refused edit waited in the store

## Who found it

A model that compared the client's documentation with its promises. It came from earlier fixes, and was never released in this form.

## How it showed

With `missing_yjs_dependency`, `yjs_id_conflict` or `already_applied`, a stored edit stayed unsaved, and `isSaved` was true. An application that
clears the store at sign-out once `isSaved` is true would erase it.

## Cause

These refusals may last for ever, so they were treated like `client_expired`, the one documented exception.

## Fix

Such edits count in `pendingCount`, and keep `isSaved` false.

## Cost

`waitSaved()` does not resolve in that browser until the edit is accepted or the store is cleared. `state.refusal` says why.

## Test

"an update without its dependency blocks no typing" in `sdk/typescript/test/yjs-restored.test.ts`, and "after already_applied" in `persistence.test.ts`.
