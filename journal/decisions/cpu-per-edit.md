# CPU per edit on a typical node

## Problem

The first run of `scenarios/baseline.toml` on four 8-core hosts used 1.6 to 1.9 ms of node CPU an edit and
saturated them: the median ack was 42 to 71 ms above its path. The protocol itself takes 85 µs in a hot loop.

`vmstat` showed 125 context switches an edit. A node at 62 edits/s is asleep before every event, so it pays for a
wake-up and cold caches each time, and the Go runtime multiplies that: each system call wakes `sysmon` (15% of the
nodes' samples), and each readied goroutine wakes a spinning thread.

## Roofline

| for one edit of a document at its editor's site | count |
|---|---|
| round trips | 1 to the site, 1 to the nearest other failure domain |
| syncs | 3, of which 2 are in parallel on the ack path |
| messages | 2 with the client, 4 between sites, and 2 inside the site unless the client picked the key's node |
| wake-ups | about 10. The emulation's delay adds one for each message between nodes |
| system calls | about 4 a message (write, poll, read, read) and 5 a sync |

A saturated node batches all of these away, and is bound by allocation and cache misses instead.

## Attempts

24 nodes and 1,200 edits/s on an 8-core virtual machine with real syncs, 10 s a run. Each cell has one run on each
of three machines; the machines differ by up to a third.

| sockets | log | processors | node CPU, µs an edit | median ack above its path, ms | median sync, ms |
|---|---|---|---|---|---|
| `net` | grows | 2 | 2914, 3094, 3442 | 4.3, 4.7, 6.7 | 1.6, 1.6, 2.1 |
| `net` | grows | 1 | 2399, 2958, 2906 | 3.8, 6.3, 6.1 | 1.4, 2.2, 2.1 |
| raw calls | grows | 2 | 2568, 2291, 3322 | 3.8, 2.9, 6.0 | 1.5, 1.1, 2.1 |
| raw calls | padded | 2 | 2305, 2787, 3271 | 2.5, 3.4, 4.4 | 0.6, 0.7, 0.9 |
| raw calls | padded, AIO sync | 2 | 1968, 2248, no run | 2.6, 3.0 | 0.6, 0.6 |
| raw calls | padded | 1 | 1932, 1651, 2138 | 2.5, 2.0, 2.7 | 0.6, 0.4, 0.6 |
| raw calls | padded, AIO sync | 1 | 1104, 1404, 1568 | 1.9, 2.6, 2.6 | 0.4, 0.6, 0.6 |

The last row was kept. The changes gain little alone, because any one ordinary system call wakes `sysmon`.
After them the profile is flat: 21% is the kernel waking another CPU, and no function of ours is above 2%.

**A lazier third copy.** Appends to the voter outside the nearest quorum wait up to 40 ms. Medians of six
alternating runs:

| edits/s | syncs an edit | node CPU, µs | p99 above the path, ms | p99.9, ms |
|---|---|---|---|---|
| 1,200 | 2.95 to 2.27 | 1416 to 1292 | 4.2 to 3.7 | 7.1 to 8.4 |
| 2,800 | 2.80 to 2.05 | 1125 to 1013 | 7.2 to 6.5 | 15.4 to 21.4 (worst run 48.6) |

It costs some of the hedge against a slow nearest voter, which shows at p99.9. It is on because p99 is the goal. A
late commit sends the next append to every voter, so a slow disk is paid for once.

Entries that are committed after those 40 ms now wait for up to 160 ms, which leaves that hedge as it was. On 48 nodes at 3,000
edits/s, syncs an edit fell from 2.14 to 2.17 (three runs) to 1.97 and 2.01. The gain in CPU, about 2%, was within the noise of the busy machine.

**Transparent huge pages** set to `always` saved 5 to 20% in nine of nine pairs. That is the host's setting.
Collapsing the heap of every second node in the middle of a run (`MADV_COLLAPSE`) saved those nodes 10%, and collapsing the executable's pages
nothing. A node does not do that itself, because the call can stall in memory compaction.

**Rejected without a run, wrongly:** a log of our own beside Pebble, because Pebble's commit was 8% of the samples.
It was [built later](storage.md).

## Counting wake-ups

With 48 nodes at 62 edits/s each, an edit took 23.6 context switches of about 75 µs. Over half were `sysmon` and preemptions. The event loop's
thread woke about 10 times: 1 for the edit, 3.9 for frames, 4.5 for emulated delays and syncs, and 0.4 for timers. The
[store's own log](storage.md) and [clients at the document's node](fan-out.md) brought the total to 9.5. The protocol packages are now
about 15% of a node's samples and system calls 45%.

| idea | outcome |
|---|---|
| Our own epoll loop, without a goroutine for each connection | Planned, and dropped after the profile: goroutine switches are about 3%. |
| A timerfd instead of a Go timer for the loop | Kept for latency. Go runs due timers and runnable goroutines before it polls the network, so paced work could keep acks waiting. Its two runs alone, on a saturated machine, were inconclusive. |
| No wake-up for the owner's own sync | Not built. It is one wake-up in ten, and needs a second completion path through four layers. |
| No wake-up when a delayed frame arrives | Not built. We estimate it at a quarter of the samples, but it belongs to the emulation: a relay process would move that cost out of the figure without helping a real node. |

The cost falls with the rate, because wake-ups are shared: 691 µs an edit at 230 edits/s a node, 480 at 460, 257 at 920 and 168 at 1,850.
