# At a low limit on open files, eviction closes peer connections that are in use

Found by a model acting as an independent tester. The [limit on peer connections](peers-take-store-descriptors.md) caused it.

## Symptom

In a cluster of 70 sites, a node had a limit of 256 open files and 59 idle clients, and every site read its documents. About a third of its
clients' reads of remote documents got 503, as did a 30 MiB read and a move, although it used at most 141 descriptors. No edit
failed, and its documents kept their owner. With a limit of 1,024, no request failed.

## Cause

The shares of the limit are fixed, and left about 35 connections for 69 active peers. Each redial evicts another connection, also one
that awaits a reply, and links count that as a failure of the peer.

## Attempt

A build counted received bytes as use, and did not evict the node's own dials within a second of their last use, up to three quarters of the limit.
It changed almost nothing in one run of the tester's script, and was not kept.

| build | failed remote reads | large read and move | suspicions at the node |
|---|---|---|---|
| unchanged | 43 of 103 | failed | 1,039 |
| attempt | 41 of 111 | failed | 1,038 |

Lending the store's unused descriptors to peers was not tried. The store would have to get one back before each open, or it stops the node.
The limit stays, because a node without it exited when its peers took those descriptors.

## Fix

The transport evicts by usage, and only then by age: first idle connections, then those with an unanswered hello or ping, then those with a call or a transfer
in the last 2 s, and last its own unfinished dials. An evicted dial made the link suspect its peer, so that further requests for that peer failed at once.

These are single runs with 70 sites, 55 idle clients and four readers at the limited node.

| build | failed remote reads | suspicions at the node |
|---|---|---|
| unchanged | 116 of 276 | 948 |
| Calls last, and dials ranked with pings | 31 of 388 | 80 |
| Dials last | 0 of 204 | 160 |
| And transfers ranked with calls. Three reads of 30 MiB succeeded too | 0 of 196 | 109 |

## Test

`TestEvictionKeepsAConnectionThatAwaitsAReply` in `internal/network/transport`.
