# With five replicas and four failure domains, an empty disk was not refilled

**Found by** a model acting as an independent tester. 6312968 has it too. It is fixed for documents, and open for home shards.

**Symptom.** One of five sites was removed. A node with a new disk then got none of its documents back, and a second such node made them unavailable. Status showed them as under-replicated.

**Cause.** `chooseVoters` repaired a group of five only if it could fill all five positions. A move needs an answer from each of its voters, so it cannot keep the absent one.

**Fix.** Such a document moves to four voters, and grows to five once a fifth failure domain takes replicas. Its quorum is still three.
This happens only if it adds a working replica, and if one of the five is empty or removed. Five voters that may all return are kept.

**Cost.** A voter that is only down leaves the group in that move, so the document needs another move when that voter returns.

**Still open.** A home shard does not get an emptied replica back while the fifth failure domain is down and not removed. It then has three of five voters, and one more outage makes it unavailable.
The return or the removal of that failure domain lets the repair run. Four voters were not tried here: `shardKeeper` expects three or five, and would never move a shard of four in a cluster that keeps four failure domains.

**Tests.** `TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing`, `TestEmptyDiskIsRefilledWhileTheFifthFailureDomainIsDown` and `TestDocumentWithFourVotersIsRevivedAfterLosingTwo` fail without the fix.
`TestFiveVotersThatMayReturnAreNotReplacedByFour` checks its limit. `TestHomeShardIsRefilledWhileTheFifthFailureDomainIsDown` is expected to fail.
On separate processes, both emptied nodes of the original case got all 60 documents back.
