# With five replicas and four failure domains, an empty disk was not refilled

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** One of five sites was removed. A node with a new disk then got none of its documents back, and a second such node made them unavailable. Status showed them as under-replicated.

**Cause.** `chooseVoters` repaired a group of five only if it could fill all five positions. A move needs an answer from each of its voters, so it cannot keep the absent one.

**Fix.** Such a document moves to four voters, and grows to five once a fifth failure domain takes replicas. Its quorum is still three.
This happens only if it drops no voter that may return. The first version dropped one that was down. A second model tester showed that a full node then
never rejoined, and that three of five sites could lose their quorum.
A third model tester showed that a voter that was down then was not replaced by another node of its site. Such a voter may now be dropped if the failure domain of every survivor keeps one.

**Cost.** Four voters tolerate only one failure, as the four that remained did.

**A failure domain that is only down.** Dropping its voter would have been wrong, because it may return, and four voters do not suit a home shard. The repair now keeps
that voter in the new configuration, and does not ask its node for a reservation, which it needs for no state. Both halves of the joint configuration have a quorum without it.

**Tests.** `TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing`, `TestDownVoterIsReplacedWithinItsSiteWhileAFifthFailureDomainIsMissing`, `TestDocumentWithFourVotersIsRevivedAfterLosingTwo`,
`TestEmptyDiskIsRefilledWhileTheFifthFailureDomainIsDown` and `TestHomeShardIsRefilledWhileTheFifthFailureDomainIsDown` fail without the fixes. `TestFiveVotersThatMayReturnAreNotReplacedByFour` checks their limit.
