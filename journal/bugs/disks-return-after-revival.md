# The runbook for original disks lost quorums, and then edits

**Found by** models acting as independent testers.

**Symptom.** Three of seven nodes had started on empty disks. The first runbook had the operator give all three their original disks, and over 100 home
shards lost their quorum. Its replacement had the operator revive the home shards and then drain each node before the swap. That lost acknowledged
edits that were intact on the original disks (8 of 8,129 in one run), and needed a spare failure domain.

**Cause.** Repair had put new replicas on the empty disks, so swapping them together destroyed three disks at once. A drain avoids that, but needs the home
shards. `bivane revive` also revives the documents, from survivors that may be behind, and the original replicas are erased when they return.

**Fix.** The runbook neither revives nor drains. It swaps one node at a time, lets repair settle in between, and keeps the temporary disks, which
the operator can give back if a split is left without a quorum. Waiting for `safe_to_stop` was tried and rejected: it counts no replica of a node that
has any recovering one, so it stays false until the last disk is back.

**Cost.** The procedure waits for repair after each node.

**Tests.** `TestOriginalDisksReturnOneAtATimeWithEditsThatTheSurvivorMissed`, `TestOriginalDisksReturnAfterARevivalIfEachNodeIsDrainedFirst`.

**Outcome.** With [void disks and lineages](../decisions/void-disks.md), the original disks keep the lost edits for `bivane salvage`, and placement puts at most one replica of a group on the nodes that a revival found emptied: `TestOriginalDisksReturnAllAtOnceAfterARevival`.
