# One processor under light load, and fewer wake-ups

## Problem

A node with two processors, as the deployment guide advises, spent 1,974 µs on an edit of `typical-nodes`, and 1,558 µs with one. The bound is 700.
With one processor, 12 nodes at 64 edits/s each made 74 system calls and slept 17 times for each edit:

| why a thread woke | for each edit | least |
|---|---|---|
| A turn for a client's message | 1.4 | 1.4 |
| A turn for a frame | 2.8 | 2.4 |
| A turn for a sync | 2.2 | 1.2, if the owner collected its own with the follower's answer |
| A turn for a timer | 0.7 | 0 |
| A client's ping | 2.5 | 0.2 |
| The runtime's monitor thread | 3.1 | 0 |
| The arrival of a frame that the emulation then delays | 2.8 | none on a real node |

The cost follows the wake-ups, because the code after each one runs with cold caches. So it also depends on the machine: the same build took
1,075 µs while three clusters shared four cores, and 1,662 µs alone on them.

## Method

Runs that follow each other on a shared machine differ by 20%. Builds that run *at the same time on the same cores* get the same interference, and
their ratios repeat within 1 to 3%. Each pair below is such a run. *Typical* is `typical-nodes` on 6 nodes for 30 s, and *keystrokes* is y-websocket traffic on three nodes without emulation.

## Changes

| change | workload | µs an edit | sleeps an edit |
|---|---|---|---|
| One processor under light load | typical | 1,350 to 1,205 | 24.8 to 15.6 |
| Heartbeats instead of pings, with raw calls in `Yield` and fewer checks of active links. These three were timed only together | typical | 1,205 to 1,075 | 15.6 to 13.1 |
| Idle workers for the gateway's tasks and deliveries, instead of a new goroutine and stack for each | keystrokes | 712 to 680, and 661 to 631 | |
| [Spare appends](cpu-per-edit.md) also when a sync outlasts the RTT | keystrokes | 680 to 626, 631 to 576, 489 to 452, 586 to 520, 816 to 747 | |
| `TCP_INFO` as a raw system call | typical | 1,346 to 1,247 | |
| Deadlines inside the clock's heap, and one `TCP_INFO` for each run of a reader | | Not timed. They were 1.6 and 1.5% of a saturated node's profile | |

[Performance](../../docs/performance.md#a-typical-node) has the sum.

**One processor.** While a second processor is idle, each goroutine that becomes runnable wakes a thread. The alternative was to run each
request to completion on the goroutine that the poller wakes, but readers may block, and it would have changed every layer. The scaler
samples every 100 ms, and uses all processors above 70% of a core. `runtime.GOMAXPROCS` blocks during a collection, so it has to predict those from the heap's size.

The first version judged by CPU time alone, which was wrong. On hosts with 15 to 54% steal, two overloaded nodes got 0.3 to 0.5 cores, looked
lightly loaded, and stayed on one processor with queues of seconds. Any queue delay or late timer now selects all processors for 3 s.
A node that is stopped for half of every 60 ms switches at once. The same nodes spent 8% of their time ranking sites, so a busy owner now reviews a document with several entry sites at most every 10 s.

**Heartbeats.** The budget of 220 pings a second was a quarter of a typical node's wake-ups. A node now writes to those clients in one pass.
It does so only after a client has used the short interval, so that a hidden page's radio can sleep.

**`TCP_INFO`.** A node asks the kernel how long each client message has waited. A check was meant to limit that to the time after a stall, but its two intervals were
equal, so it was always true. The call went through the runtime's ordinary wrapper, and so woke the monitor thread for every edit. `perf` showed that, where Go's profiler, which does not sample that
thread, showed 2%. The check is deleted, because the raw call is cheap and no test has ever run with a check that works. The monitor thread fell from 3.4 to 1.4% of the samples.

## Rejected

| idea | result |
|---|---|
| Polling only every 2 ms, as a network card moderates its interrupts | 525 to 393 µs at 1,000 keystrokes/s, but the median delivery rose from 1.1 to 5.4 ms. A saturated node batches anyway, so it adds no capacity. The prototype was not committed |
| Profile-guided optimization, with profiles of real machines | 1.0 to 1.7% in four pairs, for 4 minutes of CPU in each clean build |
| One check of the watchdog after a short turn, instead of 3 s of checks | With one idle worker it gave 1,460 to 1,363 µs, but it caused a false failover in `TestEachLoadSlowsASiteWithoutACollapse` |
| `sendto` and `recvfrom`, which skip the file layer's checks | 1,247 to 1,256 µs. The cache misses moved into the socket layer |
| Keeping the last quorum's follower when two RTTs are within 0.5 ms | 520 to 547, and 747 to 752 µs |
| Spare appends, judged by consecutive runs | They showed no gain, and the change was dropped until the simultaneous runs |

## What stands in the way

A typical node's profile is flat after these changes:

| | share |
|---|---|
| Sleeping, waking and the scheduler | 20% |
| The monitor thread | 5% |
| Writes to sockets, with their loopback delivery | 14% |
| The emulation's reads and timers | 8% |
| Turns, without those writes | 28% |
| Reading and decoding frames and clients' messages | 13% |
| TLS handshakes and upgrades | 5% |
| The collector | 2% |

An edit and its deliveries need five wake-ups and about ten writes, each of which takes 25 µs here with cold caches. Without the first four rows, the edit would still take over 800 µs.
The owner's own sync is the largest single item left, at about 5%. It needs a second completion path through the store and the emulation.

## A busy node

`busy-region` has no valid figures. Its 8-core form did not finish opening its sessions with either build, probably because a limit of 20,000 open files allows a node 10,435 WebSockets.
A third of that load ran on four cores of a busy machine, one run after another:

| nodes | µs an edit | p99 above the path, ms | moves |
|---|---|---|---|
| Before these changes | 1,098, 1,030, 1,070 | 19, 19, 48 | 104, 100, 103 |
| After them, and after unrelated ones | 1,127, 1,140 | 29, 29 | 208, 264 |
| The same, with all processors above 25% of a core | 1,145 | 30 | 182 |
| The same, without the scaler and with `GOGC=200` | 1,117 | 31 | 210 |
| Earlier: just before the scaler (82c91bca) | 1,089 | 21 | 136 |
| With the first scaler (dcf338f6) | 816 | 24 | 159 |
| With heartbeats too (4b53932a) | 753 | 22 | 113 |
| With the first pacer too (653c5af5) | 939 | 40 | 386 |
| The same with `GOGC=200` | 790 | 22 | 42 |

Each row's figures are single runs. Such a node gained 30% from the scaler and the heartbeats, and has lost that again. The first pacer cost half of it, and caused moves. The present one
shows no such cost. The likely cause now is the scaler's rule for delays, which a busy machine triggers all the time; bounds of 25 ms instead of 3 and 10 are untried. The cause of the remaining moves is unknown. While the clients
dialled their standbys, TLS handshakes were 27% of the busiest node's profile.

On a quiet machine, [alternating runs](../../docs/performance.md#a-typical-node) show a gain of 10% and as many moves as with 0.3.0 (117 to 156 against 126 to 133). `perf` on five busy nodes, before the change to `TCP_INFO`, leaves no large item to remove:

| | share |
|---|---|
| Writes to clients, with TLS and their loopback delivery | 23% |
| Reading clients' messages and answering pings | 12% |
| The scheduler and its polls | 11% |
| Writes to other nodes | 10% |
| Handling their messages | 10% |
| Reading and decoding their frames, with the emulation | 10% |
| The collector | 5% |

The bound of 400 µs would need two fifths less. Writes alone are a third, and each goes to another socket.

## Against Hocuspocus

With 5,000 documents and 1,000 keystrokes/s, system calls are 33% of the three nodes' samples, the scheduler 8% and the collector 5%. A keystroke takes about 9 reads and 8 writes, and no function of ours is above 1%.
Hocuspocus delivers before it stores, and has no replicas. At 14,500 keystrokes/s the owner's core is full at 67 µs for each, so four times Hocuspocus's rate leaves no room for a p99 below 50 ms.
