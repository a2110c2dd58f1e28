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
A stop ends moves, but starts no repair, so home shards keep their lost voter. Rule 13 counts that voter and the absent one as two that do not confirm the stop.

**This is open.** Two changes of rule 13 fixed it, and were reverted before their release. The first let a home shard do without a removed voter besides the absent one. The second then accepted one confirming holder,
because nodes exit in turn, and one of the last leaves its token with just two voters. Both assumed that the removed voter and the copy of the stopped disk exhaust the fault bound. That holds only until the shard is repaired.

An independent test found two owners with either rule, in 17 steps of `model/recovery` ("last boot: rejected"). It did not run them on real nodes.

1. E is removed, and A, B, C and D stop. A, B and D resume while C is down, and replace B and E.
2. A and B return on their stopped disks, and resume with C. Those three see exactly a start of all nodes but D.

A is the only current voter with an old disk, and the model's bound does not count E, which was removed before the move. The first rule fails if the nodes stop together, and the second also if they stop in turn in the order C, A, B, D.
The earlier searches, of up to 2,233,082 states, replaced only E, so A and B could not both lose their disks. Their 300,000 random walks missed it too.

Finishing the repairs of 1,024 shards during the stop was rejected without a build.

## Still open

In some stops within a second of a removal, a few nodes exit at once, and the others still own groups at `stop_timeout`, as they do in 0.4.0. In one such run with the reverted rules, 12 of 110 documents were then blocked.
Repairs that have just started probably lose their quorum, but no trace has confirmed that. `TestDocumentServesWithoutOneNodeIfVotersExitDuringAMoveOfItsHomeShard` builds that state directly, and is expected to fail.

A home shard of three voters, as with three or four failure domains, waits for all of them. Two rules were tried in `model/recovery`.

| rule | counterexample |
|---|---|
| Rule 13 for three voters | 5 steps, with one lost disk. A resumes with C while B is down, and commits. The copy of its stopped disk then resumes with B, and those two see exactly a start of all nodes but C |
| Four voters in four failure domains, and rule 13 for them | Holds without a move, in 10,644 states. With one it fails in 15 steps: A, B and D resume and replace D while C is down. A and D return on their stopped disks, and resume with C |

The second would also need the guard of rule 15 for four voters, and a new placement of every home shard.

## Test

`TestStopOfAllNodesEndsTheMoveOfAHomeShard`, `TestStopOfAllNodesEndsTheMoveOfADocument`, `TestStopOfAllNodesAbandonsAMoveThatWaitsForTheHomeShard` and
`TestStoppingVoterWaitsForTheEndOfAMoveOnlyIfAllVotersAreStopping`. `TestDocumentServesWithoutOneNodeAfterAStopThatFollowsARemoval` and `TestDocumentServesAfterAStopOfFourFailureDomainsWithoutOneNode` are expected to fail.
