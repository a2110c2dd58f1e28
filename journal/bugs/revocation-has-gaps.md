# Two ways past a revocation (open)

## Who found it

An independent test.

## How it showed

- A node that is cut off or paused accepts a revoked user's edit, and the owner stores it once they are connected again.
- A token without `iat` and with a distant `exp` is accepted in its last `max_token_lifetime`, when the revocation has expired.

## Cause

Only gateways check tokens, and an append does not carry the `iat` of its token. A node cannot know when a token without `iat` was issued.

## Fix

None yet. The owner could check an `iat` in each append. But the updates that a node has queued for a y-websocket client that has left would then be lost at a change of role.
The second case ends only if nodes refuse every token without `iat`, which the manual allows, or keep revocations for ever. An issuer that sets `iat` is not affected.

## Cost

None.

## Test

`TestEditThatWaitedAtAnIsolatedNodeIsRefusedAfterARevocation` in `internal/network/revocation`, and
`TestLongTokenWithoutAnIssueTimeStaysRefusedAfterItsRevocationHasExpired` in `internal/security/auth`, are expected to fail.
