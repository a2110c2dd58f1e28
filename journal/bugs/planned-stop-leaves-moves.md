# After a planned stop of all nodes, one absent node blocked most documents

## Who found it

An independent test.

## How it showed

All nodes got SIGTERM, and one stayed down at the next start. Most documents then got `recovery_blocked`, even those without a replica there, in three cases:

1. One node had stopped 5 s earlier, so home shards were being repaired.
2. Three of seven sites had stopped 35 s earlier, so the repairs of documents were waiting for home shards without a quorum.
3. The cluster had four failure domains.

## Cause

A replica resumes without one member only if its configuration is settled (rule 13). In the first two cases it was not. A stopping owner stepped down as soon as all voters were stopping,
and nobody ended the move. An owner that did remain kept waiting for the home shard, with a learner that was about to stop.

In the third case a home shard has three voters, and rule 13 needs five.

## Fix

A stop now ends the moves. It uses only the steps that any owner may take, so no rule of recovery has changed.

- An owner abandons a move whose learner is stopping.
- While every available voter is stopping, a moving group keeps or elects an owner. That steps down once the available voters have the last configuration, and tells them of its commit.
- Those voters wait for the end of the move before they exit, for at most `stop_timeout`.

## Cost

The stop of a node discards the unfinished transfers to it about a second earlier. A stop of all nodes takes up to three more commits for each moving group.
A group that loses its quorum during a move, because its voters exit before the others get their signal, still needs every member at its next start.

## A stop after a removal

A later independent test removed a lost node of seven, and stopped all others during the repair. With one of them absent, 32 of 44 documents without a replica on either node got `recovery_blocked`, and none if the stop came 20 s later. 0.4.0 has this too.
A stop ends moves, but starts no repair, so home shards keep their lost voter. Rule 13 counted that voter and the absent one as two that do not confirm the stop.

A home shard now does without one removed voter too. Every way to recover reaches one of the two that confirm. The rule asked for two such witnesses, because one may have an old disk,
but the removed voter and the copy of the stopped disk already exhaust the fault bound. A voter with an empty disk still counts as unconfirmed. Finishing the repairs of 1,024 shards during the stop was rejected without a build.

In `model/recovery`, the former rule is blocked one step after a removal. The new one holds when the removed voter has taken part in a move (1,131,576 states), when a move follows a resumption without it (2,233,082), and in 300,000 random walks.
A search with the removal at any point of that move was abandoned at 30 million states, without a violation. The script then read 43 of 43 documents. The fix has no cost.

A further independent test still found 11 to 154 of 1,024 home shards blocked, in four of seven such stops. Nodes exit in turn, so one of the last leaves its token with just two voters. If the absent node was one of them,
only one holder confirmed, and the shard needs all three of its remaining voters. The model had stopped all voters at once. Its liveness check now also stops them in turn, which blocked the former rule.

By the same argument, one confirming holder now suffices beside a removed voter. That holds in the two searches above, and in four that start from a token with two holders (up to 363,311 states). With no holder required, the first of those finds two owners in 8 steps.

## Still open

In some stops within a second of a removal, a few nodes exit at once, and the others still own groups at `stop_timeout`, as they do in 0.4.0. In one such run with the fixes above, 12 of 110 documents were then blocked.
Repairs that have just started probably lose their quorum, but no trace has confirmed that. `TestDocumentServesWithoutOneNodeIfVotersExitDuringAMoveOfItsHomeShard` builds that state directly, and is expected to fail.

A home shard of three voters, as with three or four failure domains, waits for all of them. Two rules were tried in `model/recovery`.

| rule | counterexample |
|---|---|
| Rule 13 for three voters | 5 steps, with one lost disk. A resumes with C while B is down, and commits. The copy of its stopped disk then resumes with B, and those two see exactly a start of all nodes but C |
| Four voters in four failure domains, and rule 13 for them | Holds without a move, in 10,644 states. With one it fails in 15 steps: A, B and D resume and replace D while C is down. A and D return on their stopped disks, and resume with C |

The second would also need the guard of rule 15 for four voters, and a new placement of every home shard.

## Test

`TestStopOfAllNodesEndsTheMoveOfAHomeShard`, `TestStopOfAllNodesEndsTheMoveOfADocument`, `TestStopOfAllNodesAbandonsAMoveThatWaitsForTheHomeShard` and
`TestStoppingVoterWaitsForTheEndOfAMoveOnlyIfAllVotersAreStopping`, and `TestDocumentServesWithoutOneNodeAfterAStopThatFollowsARemoval`. `TestDocumentServesAfterAStopOfFourFailureDomainsWithoutOneNode` is expected to fail.
