# Fair shares for tenants

## Problem

Classes order kinds of work, but within one class the order is that of arrival. One tenant's 4,600 creations a second raised the median ack of other documents from 9 to 126 ms.
The goal is a p99 within 20 ms of an idle node's.

## Options

| Option | Result |
|---|---|
| Configured rates for each tenant | Not built. No default suits both a small node and a deployment with one prefix |
| Fair queueing by tenant in the event loop | Not built. Starting a creation is 1% of its cost. The rest comes with replies and commits, which no tenant's queue holds |
| Refuse the excess at once | Not built. A refusal costs a quarter of a read, and a session that waits instead merges its edits |
| One limit for all tenants, which follows the node's delay; the excess waits, and is refused after 1 s | Chosen |

## The signal

Each row is one run of `bivane-bench overload LOAD --tenants --clients 300` on four shared cores, in the phase with 1,000 operations in progress. Each node had one processor.
The cells have the typist's p50 and p99 in ms, and the load's rate. The idle typist had 8.5 and 11.

| Limit | Creations | Edits | HTTP reads |
|---|---|---|---|
| None | 62, 209; 5,200/s | | |
| Down 30% when the mean delay of 50 ms exceeds 3 ms, up 5% otherwise | 9.5, 38; 2,000/s | 8.9, 46; 15,900/s | 8.7, 38; 6,600/s |
| Down 30% when the peak delay exceeds 5 ms, up 2% otherwise | 9.0, 21; 1,060/s | 8.8, 20; 9,700/s | 8.4, 19; 2,900/s |

We expected the mean to suffice. It restores the median, but the node then spends a tenth of its time saturated, which is the p99.

A y-websocket flood escaped at first, with a p99 of 94 ms at 77,000 updates a second. Its gateway merges updates, so the event loop saw little of their cost.
The reader now pays for every 32 messages, and waits for its share. That gave 16 ms at 21,000 a second.

## Cost

A prompt node has idle time, so the heaviest tenant gets far less than the saturated node would give it. Three rules confine that price to nodes where it buys something:

- A tenant that is alone has no limit.
- A tenant below a tenth of a core has none, so a node that many tenants load evenly keeps its capacity. Ten tenants that flood together are an ordinary overload.
- The limit does not fall while all tenants together use less than a quarter of a core, because the delay then has another cause.

## A flood through other nodes

In the simulator, a flood of one document enters at three idle sites. The table has what it adds to another tenant's p99 at the owner.

| Owner's slowdown | Requests in progress | Added delay |
|---|---|---|
| 3 | 3,000 | 1 ms |
| 10 | 900 | Under 20 ms |
| 10 | 3,000 | 166 ms |
| 3 | 9,000 | 144 ms |
| 1 | 15,000 | 54 ms |

We first blamed the floors, which are in estimated cost, but the limit was active in the third row. The delay appears once the backlog exceeds 1 s, and the owner refuses requests.
The likely cause is that each router then resends all of its requests together, and that the owner decodes and refuses them in the class Control. The entry node
would have to learn the owner's limit, and hold the requests itself.

That is now so. A response is marked if its request has waited 100 ms for its share, or was refused for it. Its sender, a router or a gateway, then keeps a window of
requests in flight for that peer, tenant and class. The same simulation, with the added p99 and the flood's answers in 3 s:

| build | slowdown 3, 3,000 requests | 10, 3,000 | 3, 9,000 | 1, 15,000 |
|---|---|---|---|---|
| Without windows | 1 ms | 166 ms | 144 ms | 54 ms |
| Windows that grow by one in each round trip | 2 ms, 19,413 | 15 ms, 9,951 | 1 ms, 13,024 | 0 ms, 12,694 |
| Growth by a quarter, and a limit that rises by 10% after 1 s without delay | 12 ms, 40,314 | 18 ms, 8,693 | 14 ms, 38,732 | 10 ms, 57,489 |
| **Growth by a quarter, and a limit that returns at once to half of the load before a delay** | 15 ms, 43,159 | 14 ms, 6,991 | 14 ms, 45,579 | 11 ms, 105,207 |

The windows alone met the bound, but left the flood 6% of an idle node in the last column: its first burst had driven the limit to its floor, from which that rose by 2% a period.
The third build overshot in the steady state, and failed `TestFloodsShareANodeEquallyAndDelayNoOtherTenant`. The first burst of a flood still reaches the owner whole, because no window exists before a mark.

## CPU steal

The first workday at full size ran on hosts with a median steal of 15%. Most periods then had a delay of 5 ms, so the limit stayed at its floor, and a backend was refused for
up to 270 s by nodes that used a quarter of their CPU. A loop on virtual time reproduces it: a tenant needs a third of a core, and pauses take 3 to 50% of the time.

| Rule | Requests refused at 3, 15 and 50%, with pauses of 10 ms on average |
|---|---|
| Every delay counts | 12%, 35%, 51% |
| The target rises if the delay remains at the floor while the loop is mostly idle | 7%, 34%, 51%. The limit hovers above the floor, and the backlog after a pause makes the loop busy |
| **The recent time in which work was due and the process used no CPU is subtracted from the delay** | None, also with pauses of 3 and 30 ms |

That sum decays in 500 ms. With 200 ms, 0.8% were refused at 50% with pauses of 30 ms. A gap without the CPU clock would not do: the gateway's goroutines cause such gaps for a tenant.

On real nodes, `SIGSTOP` paused the loaded one for a fifth of the time, 10 to 30 ms at once. A flood of HTTP reads got 3,600 to 5,100 a second instead of 1,900. The other tenant's p99 was
66 to 102 ms instead of 40 to 44, and 33 to 40 ms when idle. So the bound of 20 ms does not hold under steal. Without pauses it was 19 to 23 ms against 26 to 30. These are single runs on a shared machine.

## The node's own work

A catch-up, or replication for other nodes, delays the loop as a flood does, so it also drove the limit to its floor. `TestOwnWorkLeavesAHeavyTenantTheSpareCapacity` has seven patterns
of such work, from 9 ms in every 20 to 300 ms in every second, beside a tenant that needs a third or half of a core. The last column is what a flood adds to another tenant's p99 in the simulator.

| Rule | Patterns with refusals | Added p99, ms |
|---|---|---|
| Every delay counts | The only one that was tried | 4 to 24 in 24 runs |
| A delay counts only above a utilization of 0.8 | Not the one that was tried | 35 to 68 |
| The same above 0.7; above 0.6; above 0.5 | Not tried. That pattern needs 0.75 | 19 to 39; 4 to 16; 1 to 16 |
| Above 0.5 more than the base load, which a probe measures whenever a tenant has a backlog | 3 of 7 | 14 to 53. The probes halved the senders' windows, which then overshot |
| Probes only if a delay outlasts the lowest limit | 4 of 7 | 4 to 26 |
| Also, one long turn and its backlog do not count | 1 of 7 | 4 to 14 |
| Also, a limit that is in use rises in proportion to the spare time, and a long turn must not follow a delay | None | 15 to 69 in 24 runs. The limit ended in the lull after the first burst |
| **Also, a limit lasts for 3 s, and rises by the square root of that proportion** | None | 4 to 19 in 24 runs |

We expected utilization alone to suffice, since a node with spare CPU should be prompt. But a real node under a limited flood is already 62 to 79% busy: at 920 creations a second it used
0.74 cores, and at 2,400 only 0.86, because turns become batches. For the same reason, the base load cannot be extrapolated from two loads. Only a pause of the tenant shows it.
Timing the node's own events would miss what they cost in syncs and other goroutines, and one frame carries both kinds of work.

A tenant that needs more than half of the node can still be limited by short bursts of many small events. The node cannot tell those from the bursts of that tenant's own commits and collections.

[Later rules](writes-before-repairs.md) give the heavy tenants a third of a core on a saturated node, and change how a window starts.

## What has no share

Memory, disk, bandwidth and the decoding of Yjs patches and compactions have none. Neither has what precedes a token: TLS handshakes, and native connections that send nothing. A follower cannot limit the replication that it receives.
