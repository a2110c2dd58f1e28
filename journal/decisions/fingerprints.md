# Recovery by fingerprints

## Problem

A restart surveyed each stored replica alone: two queries, two reads, a write and about 200 allocations. Its peers then compared each replica with it in the same way. With 200,000 replicas
that took 10 s, and 30 s of comparisons. Nearly all of those replicas are closed, and equal on all their voters.

## Decision

Rule 12. The restarted node sends each peer a 16-byte fingerprint of every closed replica that they share, and gets one of three answers for each. Only the replicas that differ get a survey. Comparisons use the same exchange.

| Choice | Alternative | Why |
|---|---|---|
| The asker sends its fingerprints | The peer lists its own for a range of the ring | Both sides then do work in proportion to one message. A small node would otherwise make a large one scan its whole catalog in a turn |
| One stream for each peer | Pages that wait for all peers | A silent peer delays only the replicas that it shares |
| A stored mark of 16 bytes | No write at all | The next planned restart must know which replicas had recovered (rule 7) |
| | A list of the unrecovered replicas in the stop's record | A dormant replica that starts after the stop is in no list, and would count as recovered |
| The home shard's existing batch read, in ring order | Fingerprints for the shard too | The batch read already handles revived shards and void disks. The shard's reads of its store would remain. A batch with over a 32nd of the shard's keys now takes one scan |
| A fingerprint for each replica | Digests of ranges | With 2% of the documents open, most ranges differ |

## Results

Three nodes with 200,000 closed replicas each shared four cores of a busy machine. One was killed and started again, and the two builds alternated. CPU times are the sum of the three nodes.

| build | until every replica has recovered | CPU time until then | CPU time in the next 32 s |
|---|---|---|---|
| 9df7908d | 8.3, 8.7 and 9.2 s | 14.0 to 14.5 s | 26 to 30 s |
| With fingerprints and [the resident catalog](catalog.md) | 1.4, 1.3 and 1.2 s | 1.2 to 1.4 s | 2.4 to 2.8 s; 0.5 s without a restart |

The two changes were not timed apart. Opening the catalog takes 0.7 to 0.9 s of such a start. While the change feed's backlog still scanned the store after a start, that cost another 0.7 s.

When all three were killed, the scan in the home shard's batch read alone took the recovery from 5.0 and 4.1 s to 3.3 and 2.8 s.

Fingerprints do little for `power-loss-stored`. It cuts the power before most of its documents have closed, so their logs have tails. In one profile, recovery was about a quarter of the CPU time, and
reading the tails nearly half of that. A fingerprint of a tail would need that read too, so it would save about a tenth, and was not built.

## What the model found

`model/recovery/fingerprints.go` checks the rule. Without the term in the fingerprint there are two leaders in 8 steps. If equal answers of recovering peers need no home shard, former members form a second group in 7.

An owner that resumes its term after equal answers loses an edit in 16 steps. The search used to pass that rule, because it never restored a disk that ends in an entry which has been abandoned since. The scope `branches` does.

## Wrong guesses

- A replica that was loaded during the exchange was at first left to its own survey. A campaign loads it, so that survey saw the new term and spent its vote, and the write took 198 ms instead of under 100. It now recovers by the earlier answers.
- A survey at first replaced the exchange wherever a member held no stop token. After nodes have stopped one after the other, that is every replica of the last one.
- The marks were first stored with the node's own metadata, in which one damaged block keeps a node down. That made it 3 MB larger.
- The simulator's monitor reported a recovery without one voter in 1 of 200 seeds. The voter had answered: two peers can get equal batches with one call ID, and a duplicated frame took the other's.

## Tests

`fingerprint_cases_test.go` in `harness/simulation` finds each of six planted bugs. Every third seed ends with restarts of nodes that hold up to 28 closed documents: 150 seeds compared 8,079 fingerprints.
