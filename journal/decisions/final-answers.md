# A final answer is final

## Problem

A router that gets no answer repeats the request through another replica, and answers the client. TCP may deliver the first attempt
seconds later. At 4039bb0 an append that had got 409 for a gap or a future `expected_seq` was then applied, and an acknowledged
snapshot was replaced by an older one at the same seq. The same holds for a move, and for the hop from a gateway to its site's router.

## Options

None but the last was built; each fails on paper.

| option | why not |
|---|---|
| A deadline in each attempt | It needs clocks to agree (I1). |
| Turn every terminal error after an abandoned attempt into a retryable one | The client's retry gets the terminal error, and the attempt is still on its way. A snapshot's success is not covered. |
| Store the IDs of answered requests | Nothing says when an ID may be forgotten, and every edit would carry one. |
| Execute only attempts that name the current epoch | Every cold open, failover and forward costs another round trip. |
| Fence by configuration index, which routers already stamp | A slow router stamps a late request from its gateway with the newest index. A configuration also waits for a move to end. |
| A fence count in the document's log, stamped by the gateway | Chosen. The state is constant, and nothing changes until an attempt is abandoned. |

An accepted append needs no fence, because the client's window excludes a second effect, and neither does an `expected_seq` that the
document has passed. Those are all that an ordinary failover repeats.

## What failed

The first version had one count. A requested move often abandons an attempt, so it fenced the editors too, and an edit in a handover
took 360 ms against the limit of 320. Appends now have their own count.

## Cost

A gateway that lacks a fenced document's count pays one more round trip to the owner, once. An open teaches it the count for appends.
A retry that adds no edit, and each page of a read with `known_seq`, now wait for one round trip to the nearest replica.

## Deposed owners

An idle owner that could not reach its successor never learned of it. Periodic heartbeats would end that, but an idle split must send
nothing. Instead each voter sends the new term to the last owner. Two quorums intersect, so an owner that reaches a quorum hears from one
of them, and one that does not steps down anyway. It costs one message for each voter in a move or failover.
