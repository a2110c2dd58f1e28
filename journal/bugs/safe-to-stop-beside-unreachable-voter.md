# A node was `safe_to_stop` in a report that listed its co-voter as unreachable

Found by a model acting as an independent tester.

**Symptom.** With three sites and closed documents, `bivane status` 0.3 s after a SIGSTOP of one node showed that node as `unreachable`
and another as `safe_to_stop`. Stopping the second made all 60 documents unavailable. The window was about 3 s. No data was lost.

**Cause.** The status query makes the reporting node suspect the silent node at once. The other nodes take their census from link state,
which changes only after a missed keepalive. The report copied their `safe_to_stop` without comparing it with its own unreachable nodes.

**Fix.** A node that finds itself safe to stop also sends the nodes that it counted as healthy voters (`SiteStatus.stop_dependencies`).
The reporting node clears `safe_to_stop` if it lists one of those as `unreachable` or `disk_stalled`. Clearing it for every node whenever
one is unreachable was rejected: a node that has long been down would block a rolling restart.

**Cost.** A status reply grows by one name for each co-voter node, and a census does one map write for each other healthy voter. Older builds
ignore the field, so the check is complete only once all nodes are upgraded. The check ignores quorum sizes: with five replicas it reports false for
a node that could stop, until that node detects the failure, or for as long as it reaches a co-voter that the report does not.

**Test.** `TestCoVoterOfUnreachableNodeIsNotSafeToStop` in `internal/node/fabric` fails without the fix, with a fresh and with a cached census.
It also checks that an unrelated node stays safe to stop, and that all running nodes are once the replicas have been replaced.

## Stale counts, `--site` and stopping voters

**Symptom.** For the same 3 s, `under_replicated_splits` was too low (213 or 0 instead of 1,084), and `status --site`, which queries no other site, still showed `safe_to_stop`.
A second model tester saw `safe_to_stop` for 1.1 s beside a co-voter that was `stopping`.

**Cause.** Nothing made a node check its links before it answered, and neither the census nor the reporting node considered a stopping voter.

**Fix.** Before a node answers a status query, it probes each co-voter that its census has counted (`verifyCensus`). If one has failed, restarted or been removed, it repeats the census.
It is not safe to stop if a voter that it counts on is stopping or has not answered. The reporting node also clears `safe_to_stop` for a voter that is `stopping` or has recovering replicas,
which the state `joining` can hide. A `draining`, `full` or `overloaded` node still votes.

The wait after SIGTERM still counts a stopping voter. Otherwise two nodes that stop together would wait for each other until `stop_timeout`, and then both exit anyway.

**Cost.** Each status query costs every node one round trip to each co-voter. The first query after a silent failure took 0.4 to 0.9 s instead of at most 0.4 s, and a co-voter that is
very busy can add 3 s. With five replicas, one stopping co-voter clears `safe_to_stop` although a quorum would remain.

**Tests.** `TestStatusCountsSplitsOfSilentlyFailedNode`, `TestSiteStatusDetectsSilentlyFailedCoVoter` and `TestSiteStatusDetectsStoppingCoVoter`, each with a fresh and a cached census,
and `TestCoVoterOfStoppingNodeIsNotSafeToStop` for every state.

## A silent partition between the other voters

**Symptom.** The model that made the previous fix looked for the same mistake. Just after the link between two sites of `bivane dev --sites 3` was cut, the third was still `safe_to_stop`, in 2 of 2 tries.

**Cause.** A co-voter announces a cut link only one second after it has missed a keepalive.

**Fix.** The probe of a fresh query sets `check_links`. Its receiver probes its own co-voters, and announces its suspicions before it answers. A new suspicion repeats the census.
`fresh=false` and the metrics accept a recent state and are polled, so they do not cause this second round.

**Cost.** A fresh status takes 50 ms and one round trip more. With both fixes, it takes 0.78 s instead of 0.35 s for 12 emulated sites on three continents.

**Test.** `TestStatusDetectsASilentPartitionBetweenCoVoters`.
