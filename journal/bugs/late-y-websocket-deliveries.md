# y-websocket clients of a full node missed the last edit

## How it showed

In the final check of the [run at full size](../decisions/full-size.md), about 40 y-websocket clients lacked the last write. None of them received anything for 10 s.

## Cause

They had no socket. Mexico City had 36,560 clients, a fifth of which need a second socket for y-websocket, and its four nodes took 41,740. A full node kept a client's first connection and refused
the second, and the wrapper of that build (b66e130b) retried the same node without end. While users came and went, a retry found a free slot sooner or later. After the load had stopped, none did.

The logs have two signs of that. Every violation that they print is of a user in Mexico City, and the last opens there took 100 s before the run, while the nodes were nearly idle.

A small run gave the same message. One node had a limit of 1,024 open files, 100 idle y-websocket users left it in a crash, and 160 others arrived while those returned. That build had 8 missed deliveries, and 76f97751 none.

## Wrong guesses

A room that misses an edit while it subscribes again, and a wrapper that leaves a working socket for a busy site. Three runs with throttled nodes had shown neither, because no node was full.

## Fix

2c4cf4c6 had fixed it for another symptom, before the cause was known. A client leaves a node that refuses its provider's socket, and does not return to one that has 90% of its connections in use.

## Tests

`TestClientLeavesANodeThatHasRefusedAnotherConnection` and `TestClientDoesNotReturnToANodeThatHasNoRoomForItsProviders` in `client`, and "a client leaves a node that refuses the socket of its y-websocket provider".
