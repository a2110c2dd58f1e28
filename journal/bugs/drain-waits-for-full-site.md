# A drain waits silently while another site is full (open)

**Found by** a model acting as an independent tester.

**Symptom.** With six sites and one at `max_replicas`, `bivane site drain` stayed at 9 replicas for 400 s and named no cause. `remove --lost --wait` did not end either.

**Cause.** From reading, `canShrink` keeps a home shard at five voters while an unused failure domain is full. The commands compare the usable failure domains only with `replicas`.

**Fix.** None was tried. The commands could end and name the full node.

**Test.** `TestDrainEndsOrStatusExplainsItWhileAnotherSiteIsFull` is expected to fail.
