# A change of the network during a search was lost

**Found by** an independent test of `travel.test.ts` under a shortage of CPU time.

**Symptom.** A TypeScript client that got `online` or `handleNetworkChange` while it measured RTTs stayed at the site of its earlier network until its next routine search, 5 to 10 minutes later. Release 0.4.0 has the same code.

**Cause.** `waitForNearerSite` listened for the event only between two searches.

**Fix.** The `Locator` keeps the event until the next check of the location starts, also across a change of connection. That costs one more check of a few pings.

**Test.** "a change of the network ... is not lost during the search" in `nearest-site.test.ts`.

## Tests that were wrong

| Test | Its mistake | Now |
|---|---|---|
| `TestFailoverResendsOnceAndReturnsToNearestSite` | It expected a client with a seed to prefer one of two sites on loopback. 10 ms of delay at Paris made it search, and rightly stay at London, in 6 of 6 cases | A client with a list of sites must return to Paris. One with a seed must too, unless a search has chosen London. `TestClientOfCrashedOrIsolatedSiteReturns` checks that client on virtual time |
| "a return visit" in `travel.test.ts` | It moved the user while the earlier page was still measuring. And its two sites differed by 20 ms, while a starved proxy added up to 75 | It unloads the page first. The browser's sites differ by 100 ms, and `nearest-site.test.ts` has the 20 ms on virtual time |
| "a tab that wakes elsewhere" | It moved the user again before the client had located the first move | It waits for the stored site |

**What remains.** A client at a neighbour of its site accepts the first RTT sample that fits a failover. A stall of about 100 ms can thus hide a journey until the next attempt to return, which `travel.test.ts` turns off.
That test can therefore still fail when it gets a seventh of one core.
