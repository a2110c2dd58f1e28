# Exhaustive models, and the retired voter

## Problem

Raft is proved elsewhere. Creation, the replica life cycle, recovery from an old disk (I8) and forwarding
are ours. The rules of I8 had passed 50,000 seeds of a random model, which is evidence and not proof.

## The models

| model | bounds | states | rules whose removal gives a counterexample |
|---|---|---|---|
| `creation.pml` | 2 creators, 3 nodes, 1 wipe | 89,327 | 6 |
| `life_cycle.pml` | One move of 3 replicas, any power losses | 305,830 | 2 |
| `recovery.pml` | 4 replicas, 2 terms, 2 entries, 1 rollback | 17,958,295 | 7 |
| `recovery.pml -DMAX_LENGTH=3` | 3 entries, which reach the removal of the retired voter | 218,069,770 | not run |
| `forwarding.pml` | 4 nodes, 4 versions | 21,074 | 3 |
| `retained_copy.pml` | 3 entries, 2 histories, any rollbacks | 3,179,752 | 4 |

All hold. `make test` leaves out the 3-entry search, which took 20 minutes and 22 GB. The recovery model has
neither wiped disks nor the home shard read; the simulator covers those.

## The hole in I8

The first search of `recovery.pml`, with every rule as designed, found two owners in one epoch. The cause, in
a move from ABC to ABD:

1. A has applied the end of the joint configuration. C and D have only logged it.
2. C still counts itself as a voter, campaigns in term 2, and gets B's vote.
3. B rolls back. It learns from A that the voters are ABD, so it asks only A and D. Both are in term 1.
4. B votes for A in term 2, and A wins. D votes for C, which also wins, with B's old vote.

| option | cost |
|---|---|
| Recovery also asks retired members (chosen) | A restart in the round trip between the end of the joint configuration and the removal waits for the old voters, as it already does one step earlier. |
| Skip them once every other voter has applied the configuration | Shortens that interval further, for one more rule to get right. Not built. |

Once the removal is committed, a majority of the new voters has a longer log than any campaign of C, so C need not be asked.

## A hole that the model missed

The simulator found that a move which commits during a recovery could lower the minimum position
(`simulator.md`). The model missed it for two reasons. Its first leader stayed in the group, so the case needed a third
entry. And with a single rollback Raft's own properties still hold, because both other voters have the newer log; only a
second disk fault would lose an edit. The model now also starts with the leader that the move removes, and asserts that a
recovered replica supports no log behind an earlier commit. Without the rule that fails within 12,922 states. The 3-entry
search predates this change.

## A rule that is not needed

Removing "relay only once per version" gives no counterexample: a version names one owner, so a relayed
request is already there. The flag stays in the protocol as a second guard, and the model has no switch for it.
