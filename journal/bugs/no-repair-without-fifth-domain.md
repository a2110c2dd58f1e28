# With five replicas and four failure domains, an empty disk was not refilled

**Found by** a model acting as an independent tester. 6312968 has it too. It is fixed for a removed failure domain, and open for one that is down.

**Symptom.** One of five sites was removed. A node with a new disk then got none of its documents back, and a second such node made them unavailable. Status showed them as under-replicated.

**Cause.** `chooseVoters` repaired a group of five only if it could fill all five positions. A move needs an answer from each of its voters, so it cannot keep the absent one.

**Fix.** Such a document moves to four voters, and grows to five once a fifth failure domain takes replicas. Its quorum is still three.
This happens only if it drops no voter that may return. The first version dropped one that was down. A second model tester showed that a full node then
never rejoined, and that three of five sites could lose their quorum.
A third model tester showed that a voter that was down then was not replaced by another node of its site. Such a voter may now be dropped if the failure domain of every survivor keeps one.

**Cost.** Four voters tolerate only one failure, as the four that remained did.

**Still open.** A document or home shard does not get an emptied replica back while the fifth failure domain is down and not removed. It then has three of five voters, and one more outage makes it unavailable.
The return or the removal of that failure domain lets the repair run. Four voters were not tried for shards: `shardKeeper` expects three or five, and would never move a shard of four in a cluster that keeps four failure domains.

**Tests.** `TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing`, `TestDownVoterIsReplacedWithinItsSiteWhileAFifthFailureDomainIsMissing` and `TestDocumentWithFourVotersIsRevivedAfterLosingTwo` fail without the fix.
`TestFiveVotersThatMayReturnAreNotReplacedByFour` checks its limit. `TestEmptyDiskIsRefilledWhileTheFifthFailureDomainIsDown` and `TestHomeShardIsRefilledWhileTheFifthFailureDomainIsDown` are expected to fail.
On separate processes, both emptied nodes of the original case got all 60 documents back.
