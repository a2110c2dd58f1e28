# Following the runbook after a revival left home shards without a quorum

**Found by** a model acting as an independent tester.

**Symptom.** Three of seven nodes had started on empty disks, and the cluster was revived. The operator then gave all three their original disks, as the runbook
advised. Over 100 home shards lost their quorum.

**Cause.** Repair had put new replicas on the empty disks, so swapping them destroyed three disks at once. No software can keep those replicas.

**Fix.** The runbook now drains each node before its disk is swapped, one node at a time. On real processes each drain took 4 s, and all 70 documents
came back, with the edits from before the loss and after the revival.

**Test.** `TestOriginalDisksReturnAfterARevivalIfEachNodeIsDrainedFirst`.
