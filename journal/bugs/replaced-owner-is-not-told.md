# An owner that a batch of repairs has replaced is not told

Seed 3016370 was the only violation in 20,000 new seeds at 997e5b8c. A subscriber lacked an edit for 15 s without an error. No edit was lost.

1. A owns a document with the followers B and C, and has one idle subscriber.
2. A partial partition cuts A off from C and D, but not from B.
3. After 25 s, C repairs the document in a [batch](../decisions/repair-batches.md) of closed ones. B votes and appends from its stored record, and D replaces A.
4. An edit commits at C and D. Nothing reaches A: C cannot send to it, and no message from B names the document. A still takes itself for the owner, and has no reason to contact a quorum.

A cannot commit or confirm anything, so a read or an edit there would find the new owner. Only listeners at A stay behind, for as long as the partition lasts.

An ordinary voter sends the new term to the last owner, and the batch's vote omitted that. A could not start a repair of its own, which would have told it, because it reached no third failure domain.

## Fix

| option | verdict |
|---|---|
| B refuses the batch's vote while it reaches the owner, or sends it the new term | Covers this path only. The next way to raise a term could omit it again |
| Every idle owner with subscribers sends heartbeats | Covers every path, for 4 messages for each open document every few seconds |
| It sends them only while one of its voters cannot answer | Chosen. No new message, so it also works during an upgrade, and a closed follower answers without a load |

The first heartbeat follows 6 s after the owner has noticed the failure. A repair starts after 5 s, so a usual outage causes none.

`model/idle_owner.pml` has five voters, four faults of links or disks, and an election whose voters do not tell the owner. It holds in 410,350 states. It fails without these heartbeats,
without the heartbeat to a voter that returns, and without the owner's check for a reachable quorum.

## Test

`TestSubscriberOfAnOwnerThatABatchHasReplacedIsTold` scripts the steps above, for each direction of the partition. The first script passed without the fix, because the owner's failing attempts to repair sent heartbeats.
