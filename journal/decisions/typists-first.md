# Typists first when a crowded node fails

## Problem

At full size, typists' failover p99 was 3,016 ms after the crash of a site with 37,000 clients, against a bound of 800. [The earlier work](crowds.md#the-failover) had ordered the reconnects, but only those that need a handshake.

## Where the slowest waited

A scratch build of the Go library logged each client's steps. In `faults/crowded-site-crash`, 9,800 clients failed over, half of them with a standby. The slowest tenth of the typists waited 4.6 s on average:

| step | share | why |
|---|---|---|
| Noticing the failure | 5% | The killed process closes its sockets over up to 1 s |
| Connecting without a standby | 25% | Handshakes queued at the nearest site, and the typist's hedges waited for its process's budget, which quiet clients held |
| Connecting with one | 2% | |
| From the Open to the ack | 68% | The crowd's opens and elections, at the gateway's readers and at the one node that is every document's other voter |

The crowd came all at once, for five reasons:

1. A standby's warning ended the client's delay. Each pair of nodes paced its warnings alone, and the first thousand of each pair went out quickly.
2. Every client with an edit in the last 10 s came within a sixteenth of the spread.
3. A node read a standby in the class of opens. In the small scenario below, a typist's Open lay unread for 3.8 s.
4. A `Busy` notice made a client close its standby: 1,386 did during the failover. A busy node also refused new ones, after it had paid for their handshakes.
5. [Heartbeats reset the spread](../bugs/heartbeat-reset-the-spread.md).

**The limit.** A typist with a standby needs the notice, a question to the standby, a pre-vote, a vote and two commits: about 100 ms at these distances. About 2% of the clients are typing at the crash, so their own work is negligible.
The others need about 1 ms each at a neighbour. At full size that is 37 s of CPU time on twelve nodes, which fits into 8 s at 0.4 cores each.

## Decision

A node cannot tell a typist from the others before it has read its frame, and reading is much of the cost. So the queue is at the clients, where a keystroke ends the wait.
[The reference](../../docs/reference/client-failover.md#when-a-crowded-node-fails) has the rules, which both libraries follow.

## Results

| typists' failover p99, ms | before | after |
|---|---|---|
| The workday at full size, one run each (after: e6dd9c0e, with the first change to the limiter, and 8% steal) | 3,016 | 754 |
| The same: the crash of Mexico City; the pause of Monterrey | | 610; 1,096 |
| `faults/crowded-site-crash` on 12 cores of a shared machine | 5,264 and 5,600 | 1,208, 2,656, 3,056 and 4,848 |
| Its six sites at 15% of the load, on 2 cores | 5,408, 6,032 and 18,816 | 366, 408 and 8,544 |
| The same without standbys | 3,104, 3,168 and 3,232 | 1,840, 2,088 and 2,336 |

The runs of `faults/crowded-site-crash` did not alternate, and each had a later build. The one with 3,056 ms predates the changes to the limiter, and other work took a third of the cores around the heal of the one with 4,848.
Their longest recoveries were 10.2 and 7.5 s before, and 4.4, 4.4, 7.8 and 9.2 s after, so the bound of 3 s is missed. About 15,000 writes start at the heal, on cores that are already full.

The last two rows ran side by side, three times, on a shared machine. The later builds also have the changes to the limiter. Those cores are 90% busy before the fault, so a little other load starts a collapse with either build.

| each change's own gain: p99 in ms without it | |
|---|---|
| A standby and a first frame are read like edits | 472, 960 and 3,784, against 366, 408 and 8,544. That is within the noise |
| Quiet clients hold their hedges (no standbys) | 1,320, 2,808 and 4,928, against 1,840 to 2,336 |
| The delay holds despite a warning | 2,528 |
| The spread is 2 ms for each connection, and not 1 | 6,992 |
| The delay grows with the age of the last edit | 9,920 |
| Only 256 standbys are warned of a silence (a pause) | 868, against 758 |

The last four rows are single runs on cores that other work also used, where all changes together gave 666 and 3,272. So they give the direction at most.
Three changes have tests, but no measurement of their own: a busy node keeps its standbys, a displaced crowd dials only its nearest site, and a full site is rarely asked for a standby.

**The price** is paid by the listener of a quiet document on which somebody starts to type, for up to 8 s. At full size the p99 of all clients still fell, from 7.5 to 6.6 s. A displaced client has no standby for 45 to 90 s.

## What failed

- **Priority at the node alone.** With only the standbys read like edits, the crowd filled that queue instead, and the p99 rose from 4.6 to 7.8 s. Clients of 0.4.0 on a new node are in that position, so upgrade the libraries.
- **Asking the standby again after the delay.** It would keep clients at their site after a short fault, but doubles the crowd's frames: 3.5 s, against 0.7 with a warning that stays valid. That run also had the shorter spread.
- **Exempting every typist's hedges from the budget.** A process that was short of CPU time took many nodes for silent, and dialled 12,000 times in 2 s. Only a lost connection to a crowded node exempts them now.
- **Cheaper handshakes and elections.** The profiles are flat. Half of a handshake is the hybrid key exchange, which protects the edits, and a token check is 5 to 10% of a neighbour's time.

## What stands in the way

- **CPU time.** `faults/crowded-site-crash` keeps 12 cores 95% busy before its fault. The neighbours' event loops then got 0.25 to 0.35 cores, and each hop took hundreds of milliseconds.
- **The pace is open-loop,** and P5 caps it at 8 s. A crowd that needs longer still delays typists: `TestTypistFailsOverAheadOfACrowdWithoutStandbys` is expected to fail.
- **An election's timeout** is fixed at its start. When the voter's delay then rose, a tenth of the opens were redirected, and 1% needed a second term.
- **A listener without a standby** finds a silent node at its keepalive, after up to 10.5 s.

## False failovers

| run | count | cause |
|---|---|---|
| The workday above | 1 | The owner's process stood still for at least 270 ms, and five peers suspected it. The detector allows 220 |
| | 9 | No node suspected the owner. They coincide with a stall of requests between its site and an archiver; the mechanism was not traced |
| The busiest region, before these changes | 225 | Two nodes had not recovered from their crash when another voter was paused. Their documents elected the third voter at its return |

## Two earlier misses

**The longest failover of typists rose from 669-775 to 778-1,022 ms** between 997e5b8c and 39e2c13d. No regression repeats. In a run that was traced, the longest was Sydney's: 310 ms for the detection, and four round trips of 113 ms to the
only other voter. Only three of its documents had a typist, so the maximum depends on their timing. With about 50 there, three alternating runs gave 788 to 829 ms for 997e5b8c, and 712 to 840 for 39e2c13d.
Three runs of the thirteen faults now gave 832, 903 and 947 ms on two shared cores. An edit that shared the term's first commit would save one round trip.

**A storm during a partition** saturates its 3 cores. Side by side, the longest recovery took 9.8 s, and 11.4 s with 0.4.0. Another run of the new build took 35 s. None had a false failover. The miss remains.
