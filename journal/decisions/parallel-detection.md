# Detecting a failure once, not four times

## Problem

Failover p99 was 1.3 s for an isolation, up to 1.1 s for a pause and 2 to 10 s for a partial partition. No single timeout was
above 350 ms. The nodes' logs showed them running one after the other: the client or its gateway, then the router at the next
site, then the first voter, then the second.

Shorter timeouts were not tried. A loaded node stalls for 100 ms and more, and failovers make that worse.

## Changes

Times are simulated, from the tests in `internal/fabric/failover_test.go` and `internal/simulation`, so they repeat exactly.

| change | case | before | after |
|---|---|---|---|
| A report carries its silence. The receiver counts the part in which it has not heard from the node either. A router without a record asks its three nearest sites | Reopen at a site without a replica | 657 ms | 152 ms |
| A distant peer acknowledges by a timer, so no probe precedes the verdict. An editor's router dials the next voter in advance | Editor 250 ms from the owner | 1,177 ms | 927 ms |
| A distant owner is left when it is overdue, and the report has the right silence | The same | 927 ms | under 800 ms |
| The partition check is for each peer, starts when it is overdue, and asks witnesses at doubling distances together | Referral from a site that is cut from its quorum | 1,383 ms | 370 ms |
| The witness's call makes the voter probe the asker | The reopen that follows, at a voter | 312 ms | 106 ms |
| A voter stops waiting for a candidate that is suspected, behind, or asks to be woken | Target of a move cut from the old owner | 1,823 ms | 818 ms |
| A voter probes the candidate that it waits for | Target isolated just after its election | 1,243 ms | 882 ms |

Three more causes showed only on real processes. Each has one run before and one after, of `faults/NAME --rate-scale 0.6`.

| cause | change | before | after |
|---|---|---|---|
| In a one-way partition, peers still acknowledged frames from before it. Each such acknowledgement ended the isolation | One that was held for over 100 ms is no progress. Followers also probe a busy link that falls silent | Longest wait 3,346 ms | 935 ms |
| The isolation verdict waited for the first overdue peer, which may be distant or slow | Any sampled peer may be the suspected one | p99 1,000 and 1,208 ms | 680 and 992 ms |
| A Go client's only RTT sample had queued behind the opens of a crowd | A second ping after 1 to 2 s | Pause p50 451 ms | 374 ms |

The first five rows of the first table, against the commit before them, alternately on one 8-core host for seeds 31, 32 and 33:

| scenario | failover p99 before, ms | after |
|---|---|---|
| `pause` | 628, 853, 1,004 | 553, 763, 831 |
| `partial-partition` | 381, 134, 2,096 | 395, 216, 762 |
| `isolate` | 2,752, 1,504, 1,867 | 2,512, 1,088, 1,099 |
| `crash` | 386, 440, 468 | 376, 418, 525 |

## False failovers

The guess was false suspicion on nodes that are short of CPU. But a run of `overload.toml` with 111 of them had no suspicion of
a healthy node at all. A trace of each campaign in another run showed a race. The owner steps down for the target of a move, a
request reaches a third voter, that voter hears "not leading", and it wins against the slow target. It now gives the target one
attempt first. Seeds 32 and 33 went from 336 and 40 to 0, but seed 31 still had 118, all about 3 s after the crashed site
returned. Those did not recur after the changes to recovery that followed, and their cause was not established.

The single one in many other runs was a real failover. The fault had hit the target of a move, so a third voter took over, and the
bench looked only at the sites of the two owners. Naming the target in place of the old owner missed the opposite case, so the
event now has both.

## What remains

- A crash needs no timeout. Its time is a reconnect, three rounds of election and one of commit, so 300 ms needs a next site within
  about 30 ms. With 80 ms to the next site, a silent failure takes about 1 s.
- A node that has recently stalled adds that stall to each of five timer steps. That is the price of not failing over under load.

## At the edge of a failed region

When Europe was cut off in the bad day at full size, nodes in Istanbul, Nicosia, Tbilisi and Almaty took themselves for isolated up to seven times in 5 s, and were then bypassed as unstable. Their five nearest
failure domains were silent. Any other answer ended the verdict, and the next check chose the next five, which were silent too.

For two minutes, checks now include the peer whose answer has ended a verdict. The first false verdict remains, and lasted 13 to 250 ms there. Always including a distant peer would avoid it, but would add that peer's RTT to the failover from every
true isolation. `TestNodeBesideAFailedRegionTakesItselfForIsolatedAtMostOnce` had three verdicts without the change.
