# One failed getToken showed a stored draft to the next user

## Who found it

A model acting as an independent tester. It was a regression from [an earlier fix](stored-edit-sent-as-next-user.md), and was never released.

## How it showed

Alice left an unsent draft. Bob loaded the page, and typed while his token endpoint was failing. He saw her draft, his token then
ended his session with `permission_denied`, and his word was later stored as hers.

## Cause

After a failed `getToken`, a session with edits took the browser profile's last user for its own, as if a token had named them.

## Fix

A presumed user only labels the session's own stored edits. Only a token or the `subject` option unlocks the edits of earlier sessions.
The presumption is final only if it comes from the same client's last token. In a new client, the session's first token replaces it,
as it does in the released library.

## Still open

If Alice types on such a page and Bob then signs in, the library sees the same calls, and stores her edit as his. Only the `subject` option tells the two apart.
The expected failure is "a user types on a new page without a token, and another signs in".

## Cost

A page without a token or `subject` does not show the stored edits of earlier pages.

## Test

In `sdk/typescript/test/stored-authors.test.ts`: "a new client's edit belongs to its first token", and the two tests after it.

## Outcome

Fixed by [a fixed subject and one hand-over](../decisions/store-hand-over.md).
