# One tenant's writes waited for their share for over 10 s after a heal

**Found by** runs at full size, which missed P5. An independent test traced the wait to the tenants' limit.

**How it showed.** After a follower's pause, one tenant wrote every open document. The last writes took 7 to 33 s, and their owners refused thousands of requests for the tenant's share, partly while they had no limit.

**Cause.**

- Any delay on a saturated node lowered the limit to 0.1 cores, whatever had caused it. Repairs and moves did not see that wait.
- A share's timer runs once in a turn, and started 4 ms of cost, even without a limit. A session waits in two classes, and its second entry used those 4 ms too.
- An editor's open was priced as a creation.
- One marked response limited each sender to 16 requests in flight.

**Fix.** [The decision](../decisions/writes-before-repairs.md) has the rules and their gains.

**Cost.** While a tenant waits for its share, repairs get a twentieth of a core, moves a fortieth, and background work a sixty-fourth.

**Tests.** `internal/host/admission/backlog_test.go`, `TestOpenOfAnEditorCostsNoMoreThanThatOfAViewer`, and `internal/harness/simulation/tenant_backlog_test.go`. `TestOwnerLimitsAFloodWhileAFollowerFlaps` guards the other tenants. No test covers the router's charge for an implicit creation.
