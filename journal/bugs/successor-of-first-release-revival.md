# After a shard revival by 4039bb0 and a later one, `revive` chose the older document without a warning

**Found by** a model acting as an independent tester, by reading the code. It was reproduced in the simulator only.

**Symptom.** Each revival missed a creation of one ID, and one disk of each document returned, the older first. `bivane revive --accept-data-loss` revived the older document
instead of [reporting it as `undecided`](older-document-blocks-registration.md), and nothing could register the newer one.

**Cause.** `MayHaveUnregisteredSuccessor` counted revivals by the shard's generation, which 4039bb0 [did not raise](first-release-revival-not-reregistered.md).

**Fix.** It counts one more if the shard's replica IDs have more gaps than its generation explains.

**Cost.** In such a shard, one lookup at each node for each document of 4039bb0 that has lost its quorum.

**Test.** `TestInspectionFindsASuccessorFromAfterARevivalByTheFirstRelease` fails without the fix.
