# Two ways past a revocation

## Who found it

An independent test.

## How it showed

- A node that is cut off or paused accepts a revoked user's edit, and the owner stores it once they are connected again.
- A token without `iat` and with a distant `exp` is accepted in its last `max_token_lifetime`, when the revocation has expired.

## Cause

Only gateways check tokens, and an append does not carry the `iat` of its token. A node cannot know when a token without `iat` was issued.

## Fix

An append of a session or an HTTP request, and a snapshot, move or deletion, now carries the `iat` of its token, and the owner checks it against its own revocations. The refusal is retryable, because an earlier attempt may be stored.
The gateway ends the session when it learns of the revocation, and a client with a new token sends the edit again, so a change of role loses nothing.
With real nodes, an HTTP append that had waited at a paused node was stored in 5 of 6 trials with 0.4.0, and in none afterwards.

## Cost

Seven bytes in each append of a token with a subject, and one lookup in a map at the owner.

## Still open

- An owner that has missed the revocation cannot know of it, and must serve while it reaches its quorum.
- A y-websocket or Hocuspocus update that is refused goes to the node's queue, which keeps no `iat`. Refusing the queue would lose the updates from before a change of role. Copies and compactions carry no `iat`.
- The second case ends only if nodes refuse every token without `iat`, which the manual allows, or keep revocations for ever. An issuer that sets `iat` is not affected.

## Test

`TestEditThatWaitedAtAnIsolatedNodeIsRefusedAfterARevocation`. `TestIsolatedOwnerStoresNoEditAfterARevocation` and
`TestLongTokenWithoutAnIssueTimeStaysRefusedAfterItsRevocationHasExpired` are expected to fail.
