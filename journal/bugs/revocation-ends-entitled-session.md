# A revocation ended the session of a user who still got tokens

## Who found it

An independent test.

## How it showed

After a reconnect or a key reload in the second of a revocation, a session ended for good with `token_revoked`, in both libraries. So did one that had waited offline with an earlier token,
and an upload stopped all saving for 5 minutes. The TypeScript test of this case failed in 3 of 8 runs, and 0.4.0 changed the test instead.

## Cause

One refusal of a new token was final. But that token may have been fetched before the revocation or in its second, and some issuers date `iat` minutes back.

## Fix

Sessions and requests fetch another token after at least 1.1 s, and stop only if its `iat` has not advanced. A retryable answer from the node was the alternative, but would cover only the revocation's own second.

## Cost

A removed user whose application repeats its token learns of that up to about 2 s later. The node refuses everything meanwhile. The libraries of 0.4.0 keep the bug.

## Test

`sdk/typescript/test/revocation.test.ts`, restored as it was before 0.4.0, `token-renewal.test.ts`, and `TestClientContinuesWhileItsTokensAreIssuedEverLater` in `internal/gateway/endtoend`.
