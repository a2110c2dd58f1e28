# A node without any token key stayed ready

**Found by** a model acting as an independent tester. It was never released.

**Symptom.** A node's only key file became empty. It refused every client, while `/readyz` kept it in its load balancer.

**Cause.** Readiness did not consider the keys, which an empty file now revokes.

**Fix.** `/readyz` fails while no key is in force.

**Cost.** None is known.

**Test.** `TestNodeWhoseLastTokenKeyIsRevokedIsNotReady` in `test/cluster`.
