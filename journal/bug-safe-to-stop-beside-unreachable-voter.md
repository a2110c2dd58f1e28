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

**Open.** Two answers are still stale until the keepalive is missed. A census that probes its co-voters would fix both, and was not tried.
Each has a test that is expected to fail.

- `under_replicated_splits` is too low, and can be 0, although `unreachable_nodes` is right: `TestStatusCountsSplitsOfSilentlyFailedNode`.
- `status --site` queries no other site, so it can still show `safe_to_stop`: `TestSiteStatusDetectsSilentlyFailedCoVoter`.

A second model tester saw `safe_to_stop` for 1.1 s beside a co-voter that was `stopping`. No fix was tried, and `TestCoVoterOfStoppingNodeIsNotSafeToStop` is expected to fail.
