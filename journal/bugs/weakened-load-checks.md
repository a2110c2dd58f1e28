# Checks of load and failovers had been weakened

## Who found it

A model acting as an independent tester, from the history of the tests.

## How it showed, and the fix

Each check had been changed after a failing run.

| check | was | is again |
|---|---|---|
| `TestEachLoadSlowsASiteWithoutACollapse` | Without `edits` and `storm` | Every load |
| The simulated memory budget | 64 MiB | 32 MiB |
| The slowdown of `simulate overload` | 10 or 20 | 20, 30 or 40 |
| The time to an answer, in the simulator and the audit | 6 and 7 s | 5 s |
| The check for a silent subscriber | Off for all while any node was starved | Off only while the events of its own node wait for 5 s |
| The simulated seeds | One was always kept on a member | A seed may be a node that has never joined |
| A failover after a crash, in the bench | Excused by any overlapping fault | Excused only by a fault at one of the document's replicas |

The stricter checks showed [missed bounds](overload-bounds.md) and a [starved node's silence](silent-subscriber.md).

## Cost

None is known. Nothing was measured.

## Test

The checks themselves, `runner.TestOnlyAFaultAtAReplicaProlongsTheRecoveryFromACrash`, and the case `API no_hang: slow` of the audit's checker.
