# A drain waits silently while another site is full

**Found by** a model acting as an independent tester.

**Symptom.** With six sites and one at `max_replicas`, `bivane site drain` stayed at 9 replicas for 400 s and named no cause. `remove --lost --wait` did not end either.

**Cause.** From reading, `canShrink` keeps a home shard at five voters while an unused failure domain is full. The commands compare the usable failure domains only with `replicas`.

**Fix.** Status has a problem that names the full nodes, and both commands end with it. The shard still waits: with three voters it would tolerate one failure less
for good, to save an operator from freeing space.

**Test.** `TestStatusNamesTheFullSiteThatADrainWaitsFor`.
