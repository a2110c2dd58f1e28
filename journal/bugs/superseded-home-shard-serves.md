# A home shard's former voters served beside its revival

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
