# A drain or a repair waited for a label without naming it

**Found by** an independent test.

**Symptom.** `site drain` and `node remove --lost --wait` never ended when too few failure domains with a document's label remained, and status named no problem.

**Cause.** Status counted the failure domains of the whole cluster only.

**Fix.** For a labelled document that is degraded or on a draining node, the census asks the placer's `CheckDomainCount`. Its refusal becomes a problem of the status, which ends both waits after 30 s. The drain is still accepted, because its other replicas can move.

**Cost.** One check for each such label in a census, and a field of `NodeStatus`.

**Test.** `TestStatusNamesTheLabelThatADrainOrARepairWaitsFor`.
