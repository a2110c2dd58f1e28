# One state for a node's gray failures

## Problem

A node was either suspected or fully trusted. One that had lost only its links to other sites still answered its own site, and so kept its range: a third
of the site's requests got `site_isolated` for as long as the fault lasted. One with 400 ms on every link kept its range and its documents, and
[its impairment](impairments.md) was charged to the whole site. Status called both healthy.

## Options

| option | result |
|---|---|
| Each node judges its peers by their RTTs | Not built. The nodes would disagree about the ranges, and `/readyz` could not know the verdict. A sibling cannot see a lost WAN at all. |
| Each node publishes its symptoms, and observers prefer nodes without any | Not built. In a fault of the whole site, the nodes confirm it and withdraw it at different times, so the first to recover would get all the others' documents. |
| The node asks its siblings, and publishes the verdict *bypassed* | Chosen. It needs one sibling that has measured itself during the symptom and found nothing. |
| Treat a bypassed node as unavailable, like one with a stalled disk | Not built. Repair would copy all its replicas after 25 s, for a delay of 30 ms. |
| Move its documents straight to a sibling | Not built. A move takes about six round trips of the slow node. A handover to a follower takes half of one, and the follower then moves the document at full speed. |

## What each rule gains

Each row is the failure that was seen without the rule, in the simulated tests of `placement/impairment` unless it says otherwise.

| without | result |
|---|---|
| Failing a gateway's pending calls when their router is bypassed | With 1 s of delay, edits still waited 3.7 s after 5 s of the fault |
| Abandoning the handover of a move to a target that is now bypassed | 1.7 s in the same test |
| The longest sync of a round, instead of the last | A disk that was slow for 300 ms in every 600 was never found |
| Rounds for up to 1 s after a sign, instead of one round | Links that flapped at 300 ms were never found in one seed of five. A late answer arrives when the fault pauses, so the next round saw nothing |
| Counting the end of a silence, and stalls that do not coincide | A link that dropped packets for 300 ms in every 600 was not found within 5 s in 6 of 24 runs |
| Ignoring round trips that began before the last late round | One outage of 700 ms caused a hold of 40 s, in most seeds |
| Timing the checks themselves | On real nodes, links that were cut for 1 s in every 2 were found after 2.5 s, 6.7 s and not within 9 s. With it, after 2.4 to 3.7 s. The first outage lengthens the timeouts, so the later ones made no peer overdue |
| Handing over although a follower is bypassed too | On real nodes, `faults.lasting_ack_ms` of `faults/gray-node` had a p99 of 928 ms, and 30 ms with it. The followers of a node are the nodes of the same range nearby |
| `Hello.is_slow` | On real nodes, 1 or 2 of 45 clients returned to the node of their document, and waited 410 ms for each ack |

## Wrong guesses

- A published isolation at first made every node avoid that owner. At the start of a congestion each node takes itself for isolated, and `BenchmarkColdOpensUnderCongestion`
  fell from 99 and 126 opens a second to 5 and 9, with over 1,100 failovers. An isolation now counts only inside the site.
- The checks themselves were a quarter of the packets of a congested network. They now yield to a link's own traffic, and are about one a second once a fault is published.
- A bypassed node [refused to campaign](../bugs/bypassed-voter-never-campaigns.md).
- RTT samples understate an outage, because its first acknowledgement is that of the newest frame.

## Limits

- A client of release 0.3.0 ignores `is_slow`, so it can be at the slow node for up to 30 s at a time. HTTP requests are never turned away.
- Finding a fault that flaps takes a varying time. In ten seeds of the simulated tests, one node of a flapping site was not yet named after 5 s, once.
- An idle node finds a slow disk at its first sync. A node whose links are slow only inside its site finds nothing.
- A node whose own writes saturate its disk looks like one with a slow disk, and passes its load to a sibling.
