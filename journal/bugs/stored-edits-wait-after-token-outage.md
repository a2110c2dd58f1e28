# Stored edits waited after an outage of the token backend

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** `getToken` failed for 70 s. A stored edit of a closed document was sent 56 s after it worked again, instead of 2 s (SAVED-2).

**Cause.** The interval between attempts doubled after any failure, and not only after a refusal.

**Fix.** `token_unavailable` resets the interval.

**Cost.** While `getToken` throws a retryable error, a connected client calls it and warns every 2 s for each document with stored edits.

**Test.** `sdk/typescript/test/stored-edit-retries.test.ts`.
