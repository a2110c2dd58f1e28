# The recovery scenarios on one machine

## Problem

At full size, 0.4.0 missed P5 by up to 17 s. A run there takes 96 hosts, so the three faults that mattered became scenarios for one machine: `paused-follower`, `partition-heal` and
`crowded-site-crash`. They have the sessions and edits of each node at full size, but not its stored replicas, archive or real syncs. `restart-stored` is unchanged.

The bench itself [was corrected first](../bugs/bench-users-share-subjects.md). Both releases below ran under the corrected one, so no gain comes from that.

## Method

The nodes of 06756a73 (0.4.0) and of c3ef4a1b ran alternately, three times each, after a warm-up of 20 s each, on an otherwise idle 32-core AMD EPYC virtual machine. The bench, its Go client and the
scenarios were those of c3ef4a1b for both, with seed 1. So the table shows no change of the client. The scenarios ran side by side:

| cores | scenarios | flags |
|---|---|---|
| 0 to 11 | `paused-follower`, then `crowded-site-crash` | `--disk emulated --memory-mb 3072` |
| 12 to 19 | `partition-heal` | The same |
| 20 to 31 | `restart-stored` | None, so it had the real disk. Its earlier figures are from 32 cores |

```sh
taskset -c CORES bin/bivane-bench run scenarios/faults/NAME.toml FLAGS --node-binary BINARY --base-port PORT --out DIR
```

## Results

One tenant made all writes after the heal.

| longest recovery, s | 06756a73 | c3ef4a1b | bound | |
|---|---|---|---|---|
| `paused-follower` | 11.4, 7.6, 7.3 | 3.5, 3.2, 2.9 | 4 | Met. The only gain in recovery that lies outside the old range |
| `partition-heal` | 14.1, 5.5, 4.8 | 5.3, 4.9, 5.3 | 5 | Missed in two runs, by 0.3 s. The median is unchanged |
| `crowded-site-crash` | 2.6, 4.3, 1.4 | 1.2, 3.1, 1.8 | 3 | Missed in one run, by 0.1 s |
| `restart-stored` | 15.3, 10.5, 10.6 | 10.06, 10.2, 10.2 | 10 | Missed in every run, which breaks P5 |

Every run follows, in the order in which they ran. Times are in ms, and the CPU time is the nodes' for each edit, in µs. Steal is that of the whole machine, in percent.

| scenario | nodes | run | recovery p50 / max | late writes | unavailable splits | ack p50 / p99 | typists' failover p99 | CPU | steal |
|---|---|---|---|---|---|---|---|---|---|
| `paused-follower`, 21,100 writes | 06756a73 | 1 | 2,024 / 11,365 | 1,030 | 0 | 28.8 / 358 | 628 | 1,022 | 1.2 |
| | c3ef4a1b | 1 | 918 / 3,525 | 0 | 0 | 22.4 / 242 | 413 | 1,021 | 0.0 |
| | 06756a73 | 2 | 1,900 / 7,635 | 0 | 0 | 23.9 / 177 | 552 | 1,030 | 0.0 |
| | c3ef4a1b | 2 | 1,068 / 3,192 | 0 | 0 | 26.0 / 448 | 508 | 1,041 | 0.2 |
| | 06756a73 | 3 | 1,092 / 7,282 | 0 | 0 | 24.7 / 313 | 478 | 1,030 | 0.0 |
| | c3ef4a1b | 3 | 832 / 2,936 | 0 | 0 | 23.6 / 258 | 574 | 1,021 | 0.1 |
| `partition-heal`, 10,200 writes | 06756a73 | 1 | 3,992 / 14,142 | 707 | 0 | 94.8 / 59,520 | 64,384 | 1,461 | 1.0 |
| | c3ef4a1b | 1 | 2,712 / 5,263 | 0 | 0 | 55.2 / 55,680 | 61,824 | 1,430 | 0.0 |
| | 06756a73 | 2 | 2,200 / 5,483 | 0 | 2 | 52.9 / 58,880 | 62,848 | 1,438 | 0.0 |
| | c3ef4a1b | 2 | 2,264 / 4,938 | 0 | 0 | 106.2 / 59,776 | 63,360 | 1,453 | 0.2 |
| | 06756a73 | 3 | 1,560 / 4,778 | 0 | 0 | 61.9 / 57,600 | 62,592 | 1,440 | 0.0 |
| | c3ef4a1b | 3 | 3,304 / 5,340 | 0 | 0 | 85.5 / 59,008 | 62,976 | 1,464 | 0.1 |
| `crowded-site-crash`, 15,100 writes | 06756a73 | 1 | 536 / 2,638 | 0 | 0 | 28.8 / 500 | 1,324 | 1,027 | 0.0 |
| | c3ef4a1b | 1 | 650 / 1,240 | 0 | 0 | 25.5 / 127 | 594 | 1,023 | 0.0 |
| | 06756a73 | 2 | 784 / 4,323 | 0 | 0 | 28.5 / 576 | 1,624 | 1,042 | 0.0 |
| | c3ef4a1b | 2 | 894 / 3,127 | 0 | 0 | 26.9 / 208 | 772 | 1,030 | 0.0 |
| | 06756a73 | 3 | 592 / 1,400 | 0 | 0 | 27.4 / 438 | 1,392 | 1,048 | 0.0 |
| | c3ef4a1b | 3 | 758 / 1,751 | 0 | 0 | 26.1 / 205 | 650 | 1,046 | 0.0 |
| `restart-stored`, 200,000 writes | 06756a73 | 1 | 9,088 / 15,273 | 84,335 | Not asked | 47.9 / 381 | 446 | 4,485 | 0.8 |
| | c3ef4a1b | 1 | 5,728 / 10,060 | 995 | | 43.0 / 297 | 436 | 4,330 | 0.0 |
| | 06756a73 | 2 | 5,888 / 10,519 | 10,546 | | 43.6 / 279 | 423 | 4,306 | 0.0 |
| | c3ef4a1b | 2 | 5,776 / 10,217 | 4,293 | | 43.8 / 297 | 404 | 4,492 | 0.1 |
| | 06756a73 | 3 | 5,984 / 10,560 | 12,726 | | 43.9 / 275 | 427 | 4,422 | 0.0 |
| | c3ef4a1b | 3 | 5,888 / 10,164 | 3,450 | | 43.0 / 305 | 428 | 4,270 | 0.0 |

No run had a false failover, an unacknowledged edit, a client error, or a violation other than its late writes. The p99 of `partition-heal` is the partition's minute.

- The first run of 06756a73 was its worst in three scenarios, and had the most steal. Leave it out, and `partition-heal` has no gain at all, while `restart-stored` gains 0.4 s.
- In `crowded-site-crash`, the typists' failover p99 and the ack p99 have at least halved at the median, and the ranges do not overlap.
- The CPU time for an edit has not changed. The median recovery of `partition-heal` and `crowded-site-crash` is higher in most pairs.

## A tenant for each document

These runs of 06756a73 had `--probe-tenant document`. They were on another such machine, with the bench of e1aee6ac, and with the three scenarios side by side on 12, 12 and 8 cores. Two had much steal,
so only the first compares with the table above. The new nodes have not been measured in this way.

| longest recovery, s; late writes | steal of 0.1% | 20% | 13 to 14% |
|---|---|---|---|
| `paused-follower` | 6.2; 0 | 8.7; 0 | 6.5; 0 |
| `partition-heal` | 9.7; 0 | 10.3; 108, and 3 false failovers | 13.3; 2,662 |
| `crowded-site-crash` | 3.9; 0 | 7.5; 0 | 6.5; 0 |

So one tenant's share was not the only cause of 0.4.0's slow recoveries.

An additional sample with its own tenants in the judged run was rejected. On the same documents, it would open them for the judged writes. On others, it would have only closed documents.

## The unavailable splits

Three things can raise that count. Two are fixed, and the third is open.

| seen | cause | state |
|---|---|---|
| 462,187, in the busiest region on 14 hosts | [Busy nodes counted as unreachable](../bugs/busy-node-counted-as-unreachable.md), in a status that the next fault overlapped | Fixed |
| One, in that region after a wipe | The document really had no quorum. One follower was emptied, and the other's transfer waited with the priority of a move | Fixed: `TestWaitingTransferIsPromotedWhenTheQuorumNeedsIt` |
| Two, in the second `partition-heal` of 06756a73 above | Not established | Open |

The first of those two was `solo/1353`, with the condition `no_quorum`, 10 s after the heal. The status named both of its followers, `beirut-1` and `tel-aviv-1`. The printed summary did not say in which list, but a status
removes nodes that have answered from `unreachable_nodes`, so it must have been `emptied_nodes`. No disk was emptied in that run. A location query right afterwards found an owner in Nicosia, and no write was late.

That points to a wrong count, from a comparison that has marked two replicas as lost. Such a mark lasts until the end of the next pass, and nothing else removes it. One way to get it, by the code alone: the document is moving back to
Nicosia, two learners answer that they have no state, and another member's report then has the record in which they vote. `reconcileReplicas` judges the earlier answers by that record. No test has shown this, and no change
has addressed it, so the three runs of c3ef4a1b without an unavailable split prove nothing. Nor is it known whether the two splits of 0.4.0's runs at full size had this cause.

It is rare. These searches found none:

| search | size |
|---|---|
| `partition-heal` on nodes that logged each unavailable split of a census, with eight statuses from 5 to 24 s after the heal | 12 runs at e1aee6ac, four side by side. They had heavy steal, recoveries of 5.7 to 30.6 s, and 12 and 4 false failovers in two runs |
| The same, with a census every 0.5 s on each node | One run at 2bf7da0a, on a busy machine. It had 5 false failovers |
| That census in the simulator, once a node's peers had been up for 3 s | 400 seeds, and a replay of the partition with a tenth of the documents |
