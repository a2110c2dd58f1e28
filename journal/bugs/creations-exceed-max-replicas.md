# Concurrent creations exceed `max_replicas`

**Found by** a tester, which is a model.

**Symptom.** A node with capacity for 20 more replicas took 79 of 400 concurrent creations.

**Cause.** The limit is checked when a dormant replica is prepared, but counted only started replicas.

**Fix.** Dormant replicas count too, including those of an earlier boot. Transfers use the same count.
At first each attempt counted. A second model tester showed that retries during a partition then made nodes full, so each ID now counts once.

**Test.** `TestConcurrentCreationsStayWithinMaxReplicas` and `TestAbandonedCreationsOfOneIDCountOnceTowardMaxReplicas`.

**Cost.** The replica of an abandoned creation holds its capacity until the home shard has resolved it, usually 10 to 20 s, but for as long as that shard is unreachable.
