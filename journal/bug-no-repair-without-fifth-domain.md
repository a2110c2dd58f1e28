# With five replicas and four failure domains, an empty disk is not refilled (open)

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** One of five sites was removed. A node with a new disk then got none of its documents back, and a second such node made them unavailable. Status showed them as under-replicated.

**Cause.** `chooseVoters` repairs a group of five only if it can fill all five positions.

**Fix.** None was tried. A move needs an answer from each of its voters, so it cannot keep the absent one. Adding a fifth failure domain lets the repair run.

**Test.** `TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing` is expected to fail.
