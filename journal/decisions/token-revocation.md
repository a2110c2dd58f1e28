# Revoking a user's tokens

**Problem.** A removed user could write until their token expired. An editor team named that as a reason not to adopt the fabric. A revocation has to reach every
node within 5 s, also one that was cut off or down, and its state has to be bounded.

## Where revocations live

| option | verdict |
|---|---|
| In the home shards, checked at each open | Adds a WAN round trip to each open, and does not end open sessions. A site that cannot reach the shard could serve nobody |
| In the cluster state | Its entries are never deleted. Its delivery is causal, so each revocation would ride on every active link, and a digest that differs would hold that link's edits for a round trip |
| In the lazy table | It goes to two peers a second, which takes over 5 s on thousands of nodes |
| Messages of their own, with periodic digests | Needs its own retransmission, and either idle traffic or a long wait after a partition |
| **A third `clusterstate.Table`, flooded to the gossip peers** | Chosen. The table's streams already detect lost frames and compare digests on a new connection. No message waits for it, and an empty table sends nothing |

A starting node already waits for other sites' clocks before it checks tokens. The answer to that query now carries the digest of the revocations, so the node knows whether it
lacks any at no extra round trip. `TestNodeThatMissedARevocationNeverServesItsToken` polls a restarting node with the revoked token.

## Expiry

Each node deletes entries by itself, and refuses to merge expired ones, so an old disk cannot bring them back. Three details were not obvious:

- The time is the one by which tokens expire, which peers have confirmed. With the node's own clock, one that jumped a day ahead would delete every revocation and keep accepting the tokens.
- The limit is on `exp` − `iat`, not on `exp` − now. Otherwise a token for a year would be refused today, and accepted on its last day, long after its revocation has expired. That remains possible for a token without `iat`,
  which the documented example of 0.3.0 lacked. Such a token was never valid before the revocation.
- Deletions happen in steps of 10 minutes. Continuous ones would make the digests of two nodes differ most of the time, and each new connection would then exchange bucket digests.

The first version refused an `iat` that was not a number. `TestRestrictionsOfIssuerAreNotIgnored` showed that 0.3.0 accepts it, so it counts as missing instead.

## Limits

A limit for the whole table would let one tenant's admin block the revocations of all others, and a limit for each prefix is evaded with longer prefixes. So an entry carries the
tenant of the admin's token, and a tenant may hold as many entries as remain free, which is the rule for connections too.

No operator signs a revocation, because a backend has only a bearer token, and forwarding that as proof would give it to every node. A stolen node can therefore revoke users. It cannot date
an entry more than 10 minutes ahead, so that ends soon after its lockout.

`iat` counts seconds, so a token that is issued in the second of the revocation is refused. The answer waits for the next second. Sessions
ended at once in the first version. The TypeScript test of a user who still gets tokens showed the flaw: the library asked for a new one within the same second, which was refused too, and that ended the session for good.
Sessions now end in the next second as well. A delay in each library was the alternative, but it would not cover Hocuspocus providers.

## Measurements

On 100 processes at 50 emulated sites, with a y-websocket client at every node, the last connection closed 364 to 403 ms after the request, in four rounds. All four requests fell late in their second,
and an early one adds up to 0.8 s. A client that ignored the close frame and kept typing had nothing stored that it typed later than 310 ms after the request.

## Found in a review

- A node whose clock was 2 to 4 s behind, which is within the tolerance for expiry, answered 200 and spared the tokens of the last seconds. Revocations are now dated by the median clock.
- A tenant's admin could revoke an operator's subject under the tenant's prefix, in a loop, and so refused three of the operator's four attempts to revoke them. Revoking now obeys only the revocations that cover the requester's whole prefix.
- A node that was paused for 3 s stored edits that had waited in its socket, before it read the revocation. That remains, and the reference says so.
