# A home shard's former voters served beside its revival (open)

**Found by** a model, while it rebuilt a tester's case of [two owners](returned-disks-give-two-owners.md).

**Symptom.** A shard was revived from a survivor that had missed its move. When the voters of that move started, the shard had two owners, and each could register an ID.
On real processes, 35 of 1,792 new documents acknowledged two edits with one seq, and none of 1,799 did after the fix.

**Cause.** Those voters never query the survivor. The index of rule 5 spreads lazily, and does not stop a replica that has recovered. They were removed only when repair happened to choose their nodes.

**Fix.** The revived record is an entry of the cluster state, which precedes every message. A node removes its superseded replica in the turn that stores the entry.
It then registers its documents again, also if the revival is complete, and removes those that the revived shard has superseded.

**Cost.** One more entry for each revived shard and for each node that joins later. The shard's other survivors are erased at once, and not at their next survey.

**Test.** `TestReturningMajorityOfARevivedHomeShardFormsNoSecondShard`.

**Open.** Voters that start where they reach only each other still serve. They have the disks and the messages that they would have after a
power failure without any revival, so no rule can tell the two apart. What they acknowledge for an ID that the revived side also has is discarded when the partition ends.
`TestOriginalDisksThatReachOnlyEachOtherAcknowledgeNothingAfterARevival` is expected to fail.

**Outcome.** Still open with [void disks and lineages](../decisions/void-disks.md), but the isolated side's document is now set aside when the partition ends, and `bivane salvage` saves its edits. The test asserts that.

No error or "unknown" is possible without giving up availability that is promised. Take two runs with the same disks and the same partition. In one, the isolated nodes have had a power failure and nothing else,
and must serve, because they hold every quorum that the request needs. In the other, they have meanwhile run on other disks, and the shard was revived. Each isolated node has the same state and receives the same messages in both runs, so it answers alike.
Asking for a majority of all sites after each restart would refuse in the first run too, and would still fail when the original disks are that majority. A lease that expires on the wall clock would stop every cluster that was switched off for longer.
