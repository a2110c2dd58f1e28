# Fan-out to a large audience

## Problem

Delivery p99 must be within 20 ms of its path, for 200 subscribers at 2,000 edits/s (`busy-document`) and for 5,200 at 100
edits/s (`large-audience`). On an 8-core host the acks alone were 49 to 65 ms and 451 to 520 ms above their floor. The
first guess was the gateway, which started a goroutine and made a write for each subscriber in each turn. That was the smaller
half: the load generator, which runs all of a document's clients in one process, was the larger.

Figures are from a 32-core virtual machine with no other work, in ms above the path. Each table ran on its own host, and hosts
differ by a few ms, so only the rows of one table compare.

## Roofline

TCP needs one write for each subscriber, however many edits it carries. On loopback that write also runs the receiver's half
of the stack, and with 5,200 sockets every structure is a cache miss. We estimate 13 µs in the node and 22 µs in the generator for
each write, from their CPU time and about 85 sweeps a second. One sweep over the audience is then 180 ms of CPU: 6 ms on all 32
cores, and 8 to 11 ms on the 6 to 8 processors that write.

An edit that just misses a subscriber's write waits one sweep. With 3 ms of jitter, sync and wake-ups, that leaves 6 to 9 ms for
queueing in the generator. A node that has 20 ms can so serve about 1,000 subscribers on each processor.

## The generator

`large-audience`, 6 to 8 s a run, 2 nodes a site.

| generator | delivery p99 |
|---|---|
| checks every delivery under the document's mutex; it used 1.7 of its 6 processors (one run, 12 busy cores) | 4,512 |
| compares later copies with the first without the mutex; pages decoded with 4 allocations, not 8 (the same) | 946 |
| the same on the idle machine, with 16 processors | 96, 130, 116 |
| sockets polled in shards, with the kernel's arrival times; a collection every 2 s, not every 0.5 s | 26, 25, 23 |

Separate timers for sends cut `generator_lag_ms` p99 from 3 to 5 ms to under 1. Delayed TCP acks cut the pollers from 44% to 30% of
its CPU. Neither they nor 24 processors moved the delivery p99 measurably.

## The node

**Writes from the event loop, and a sweep for large audiences** (`74e584e`), against a goroutine for each write. Alternating runs:

| nodes a site | design | ack p99 | delivery p50 | delivery p99 |
|---|---|---|---|---|
| 2, with 4 processors | goroutines | 32, 30, 30 | 22, 22, 21 | 40, 39, 38 |
| | sweep | 15, 17, 15 | 14, 13, 13 | 26, 25, 23 |
| 8, with 1 processor | goroutines | 29, 29, 27 | 18, 17, 16 | 34, 33, 32 |
| | sweep | 14, 14, 18 | 12, 11, 12 | 22, 23, 25 |

On `busy-document` it cut node CPU from 1,510 to 1,550 µs an edit to 940 to 1,090, and ack p99 from 11 or 12 to 7 to 9. Delivery
p50 rose from 5 to 7, and p99 stayed at 11 or 12.

A worker cannot yield with `runtime.Gosched`, because Go polls the network only when nothing is runnable. It waits for a pipe.

**Passes** (`d7ec0bc`). Queueing a page for 2,600 sessions held the turn for about 2 ms, before the ack and the push to the site's other
node. The feed now does it in later turns, and the limit on the rate of sweeps moved there too. We expected 5 ms at the delivery p99 and
got none. Acks gain on a node with several processors. Two runs of each variant, 2 nodes a site, real syncs:

| variant | ack p99 | delivery p99 | node CPU, ms an edit |
|---|---|---|---|
| passes every 3 ms, 128 sessions a turn, 4 workers that yield every 150 µs | 14, 11 | 25, 23 | 49, 47 |
| no passes and no limit | 16, 15 | 24, 23 | 43, 41 |
| passes every 8 ms | 15, 15 | 30, 28 | 52, 51 |
| 512 sessions a turn (chosen) | 13, 15 | 22, 24 | 46, 46 |
| 3 workers, leaving a processor to the loop (chosen) | 11, 10 | 23, 24 | 44, 45 |
| 8 processors and workers | 18, 15 | 27, 24 | 71, 67 |
| workers yield every 1 ms | 15, 16 | 30, 30 | 49, 50 |
| no `sched_yield`; sync p99 is then 7.7 ms, not 4.5 | 14, 16 | 27, 26 | 49, 48 |

With 8 nodes of one processor, single runs gave 26 with passes, 23 without, and 25 without `sched_yield`.

## Result

`busy-document` meets the bound, at 10 ms. `large-audience` misses it, at 21 to 27 ms with 2 nodes. Six processors a node gave 21, 21 and
27. More parallel writes gain little, and their CPU time rises, so the machine that nodes and generator share seems to be the limit. A run
with the generator on its own 32-core host would show that, and has not been made.

Viewers spread over a site's nodes because a client without a main document picks a random one. A node does not send viewers away, so
those who are all given one seed URL stay on it.
