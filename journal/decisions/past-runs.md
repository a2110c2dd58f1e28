# Past runs

These are earlier measurements, each with its commit. All but the last two sections lead up to the first release (4039bb0). [Performance](../../docs/performance.md) has the current figures.

Unless a section says otherwise, a figure is from one run of `bivane-bench run scenarios/NAME.toml` with real syncs and
TLS. Hosts are 8-core AMD EPYC virtual machines, whose speed differs by up to a third. `--sites-file` is a map of 300 of
Cloudflare's points of presence and 3 core sites; "measured RTTs" is WonderNetwork's ping matrix of 213 cities.
[Bench reports](../../docs/reference/bench-reports.md) defines the figures.

## Peak

`peak --seed 33 --host-layout ranges` at commit `433a5f2`, on 88 hosts for 5 minutes: 303 sites, 2,404 nodes, 400,000 documents,
702,000 sessions and 150,000 edits/s, with 64,000 moves, a storm, and a crash, a pause and an isolation of one site each. All
44,986,604 edits were acknowledged, with no violation and no false failover.

| Ack latency, ms | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|
| The fabric | 17.4 | 28.3 | 155 | 269 |
| Floor | 14.0 | 20.0 | 177 | 276 |
| `central`, 2,240 edits/s | 140 | 250 | 303 | 342 |
| `static`, 15,000 edits/s | 17.1 | 28.3 | 232 | 311 |

The floor assumes the site with the lowest mean. The fabric puts a document between distant editors, so its p99 is lower.
The baselines ran at `e2d405a` with 2 nodes a site: `central` at `--scale 0.03 --rate-scale 0.5`, because one core site
saturates, and `static` at `--scale 0.1`.

| Measure | Result | Goal |
|---|---|---|
| Ack against `central`, p50 and p99 | 8.0 and 1.95 times lower | 8 and 1.9 |
| Ack p99.9, with the busiest site failing | 269 ms | 1 s |
| Failover p99: crash, pause, isolation | 426, 528, 664 ms | 1 s |
| Longest recovery, measured only for documents on each site's first node | 2.4 s | 10 s |
| Excess p99, editors in one location | 24 ms | 10 ms, missed |
| Node CPU per edit | 996 µs | 600 µs, missed |

A host ran about 27 nodes and their clients on one disk, and its own p99 above the path ranged from 9 to 105 ms. Runs before `5501076` also include
[pauses of the load generator](bench-design.md). CPU goes mostly to wake-ups and
system calls, the emulation's included, because a typical node is asleep before each message ([details](cpu-per-edit.md)).

At `e88ff56` only a reduced peak ran: all 303 sites with 1 or 2 nodes each, `--scale 0.04 --seed 81 --disk emulated`, on one 32-core machine. All
1,791,471 edits were acknowledged with no violation; ack p50 was 18.9 ms, p99 146 ms and p99.9 281 ms, and the excess p99 in one location 24 ms.

### Headroom

`headroom --seed 33 --host-layout ranges` at `e2d405a` has a tenth of the peak's sites and documents, on 260 nodes. Every edit was
acknowledged at each rate, with no violation and no false failover.

| `--rate-scale` | Hosts | Edits/s | Multiple of the peak's load on a site | Excess p50 / p99, ms | Node CPU per edit |
|---|---|---|---|---|---|
| 1 | 32 | 60,000 | 4 | 3.7 / 42 | 691 µs |
| 2 | 32 | 120,000 | 8 | 5.5 / 24 | 480 µs |
| 4 | 24 | 240,000 | 16 | 17 / 89 | 257 µs |
| 8 | 32 | 480,000 | 32 | 23 / 114 | 168 µs |

The p99 is for editors in one location, and is the one bound that breaks. In the first run it was 9 to 18 ms on most hosts, and 24 to 87 ms on
the four whose hypervisor took 18 to 33% of the CPU time. At the highest rate the busiest node used 76% of its core.

At `e88ff56`, seed 93 at the first rate on 24 hosts had an excess p50 of 2.9 ms and p99 of 14.4 ms (goal: 10), and used 633 µs an edit.

### Against the tag `baseline`

Three alternating runs on one 32-core machine with `--disk emulated`. Each commit ran its own bench. The later bench
shares a client connection only among editors of one node, and [starts a delay](emulation.md) when the bytes arrive, so part of the gain is not the nodes'.

| `baseline --seed 91`: 63 sites, 10,000 edits/s, moves and three faults | Tag `baseline` | `785599a` |
|---|---|---|
| Ack p50, ms (floor 16.1) | 20.8, 19.8, 21.4 | 18.6, 18.3, 19.6 |
| Ack p99, ms (floor 162) | 174, 167, 172 | 154, 154, 155 |
| Failover p99, ms | 644, 1,016, 598 | 604, 560, 660 |
| Longest recovery, ms | 260, 235, 415 | 306, 263, 566 |
| Node CPU per edit, µs | 1,430, 1,449, 1,517 | 952, 820, 1,107 |
| Peak memory of the largest node, MB | 135, 129, 129 | 219, 212, 207 |
| Time that the machine's CPUs waited for its host, s | 358, 189, 406 | 81, 2, 351 |

| `steady --seed 92`: 4,000 edits/s, no moves or faults | Tag `baseline` | `3d69eb3` |
|---|---|---|
| Excess p50, ms | 2.6, 2.8, 2.6 | 2.2, 2.2, 2.1 |
| Excess p99, ms (goal: 5) | 4.9, 5.8, 4.8 | 3.8, 3.8, 3.5 |
| Node CPU per edit, µs | 1,224, 1,374, 1,218 | 817, 814, 742 |
| Time that the machine's CPUs waited for its host, s | 4, 11, 1 | 4, 3, 1 |

On 10 or 11 hosts with real syncs, `steady` has an excess p99 of 5.9 ms (`e2d405a`) and 7.4 ms (`433a5f2`); the goal there is 10.

## One busy document

Three runs of seed 93 at commit `e670e27`, on one 32-core machine with no other work; the last row is seeds 1 to 3 at `20a3e7a`.
Each user has a connection, and all are at one site.
Times are in ms above the path, and the goal for delivery p99 is 20.

| Scenario | Nodes a site × processors | Ack p99 | Delivery p50 | Delivery p99 |
|---|---|---|---|---|
| `busy-document`: 200 editors, 2,000 edits/s | 2 × 4 | 4.6, 4.7, 4.6 | 5.4, 5.5, 5.4 | 8.4, 8.6, 8.4 |
| `large-audience`: 5,000 viewers too, 100 edits/s | 2 × 4 | 7.1, 9.5, 6.9 | 11.7, 11.9, 11.4 | 21.8, 23.8, 21.6 |
| | 8 × 1 | 11.3, 9.6, 19.8 | 10.3, 10.4, 11.2 | 21.2, 21.7, 32.9 |

`large-audience` misses the goal. One write to each of its 5,200 sockets takes the site about 10 ms, and the load generator needs 10 to 12
cores of the same machine beside the nodes' 4 to 6. On a smaller machine the scenario measures the generator.

## Faults

`faults/NAME` at commit `e88ff56` with seeds 81, 82 and 83, each on one host. Most have 48 nodes and 1,500 edits/s.
Every edit was acknowledged, with no false failover and no violation but the two in the table. The bound for a failover is 1 s.

| Scenario | Failover p99, ms | Longest recovery, s | Other |
|---|---|---|---|
| `crash` | 550, 198, 1,184 | 0.3, 0.4, 0.2 | The aim is 300 ms |
| `pause` | 562, 777, 1,272 | 0.4, 0.3, 0.3 | |
| `isolate` | 646, 884, 1,547 | 0.7, 0.9, 0.3 | |
| `partial-partition` | 424, 475, 607 | 0.3, 0.3, 0.3 | |
| `hung-disk` | 317, 468, 397 | 0.3, 0.3, 0.2 | |
| `disk-full` | 554, 189, 1,194 | 0.3, 0.3, 0.2 | |
| `restart` | 304, 265, 282 | 0.7, 0.3, 0.4 | |
| `rollback` | 554, 169, 1,195 | 0.3, 0.3, 0.2 | |
| `wipe` | 560, 199, 1,188 | 0.3, 0.3, 0.2 | Repaired in 7.4, 7.1, 6.8 s |
| `destroy` | 415, 286, 373 | 0.5, 0.2, 0.3 | Repaired in 7.6, 7.6, 7.8 s |
| `cores-down` | | 0.6, 0.6, 0.2 | Longest cold open 476, 405, 442 ms |
| `region-cut` | | 0.2, 0.1, 0.2 | Longest cold open 186, 181, 169 ms |
| `reconnect-storm`: 4,500 clients leave an isolated site | 542, 712, 596 | 0.2, 0.2, 0.2 | Two of three other seeds had 2.0 s at `433a5f2` |
| `power-loss`, of every node | | 5.4, 6.1, 5.7 | 48 nodes start at once on 8 cores |
| `destroy-and-restart` | | 10.1, 6.2, 9.6 | Two `slow_recovery` violations with seed 81 |
| `rolling-restart`, seed 81 | 491 | 0.8 | The slowest ack took 667 ms |
| `slow`, seed 81 | 602 | 0.6 | |
| `clock-skew`, seed 81 | 540 | 0.6 | |

Seed 83 misses the failover bound in six scenarios. In `crash`, `pause` and `isolate`, fewer than 100 documents count, so the
p99 is the slowest one, which was moving from Paris to Santiago when Paris failed. In `destroy-and-restart`, documents wait
for `remove --lost`, 7 s after the restart. The two violations are new documents whose time counts from the restart.

A 30-minute run of `faults/random --scale 0.5 --seed 89 --disk emulated` at that commit, on 12 cores, acknowledged all 1,398,945 edits
with no violation and no false failover. Its faults overlap; failover p99 was 1,164 ms and the longest recovery 2.1 s. In that run and in
the peak, the slowest delivery took 10 s, which is the keepalive interval of an idle client.

`bivane-bench simulate` at that commit ran 145,507 seeds: 80,000 from 17000000, and the rest from 16000000 to 16099999. None broke
P1 to P5 or an invariant. Seed 17011591 fails because it [leaves an empty replica behind](simulator.md#new-seeds).

## Recovery and repair at scale

`faults/NAME` at `e88ff56`. No run lost, repeated or reordered an edit. The bench writes to every affected document at once
after a heal, so its recovery time is mostly the time for that many cold opens, and each document beyond 10 s counts as a violation of P5.

| Scenario | Hosts | Result | Bound |
|---|---|---|---|
| `busy-site-crash`: 28 nodes, 25,400 open documents | 4 | Failover p99 283 ms; recovery 1.2 s | 1 s; 10 s |
| The same at `2b4eb23`, short of CPU, six runs | 1 | Ack p99.9 1.2 to 1.9 s; once 6.5 s, with 548 false failovers | 1 s, missed |
| `power-loss-stored`: every node, 25,000 replicas each | 6 | Recovery 8.6, 9.5 and 9.3 s | 10 s |
| The same at `433a5f2`, on other hosts; no later change aimed at it | 6 | Recovery 10.6, 10.8 and 10.9 s | 10 s, missed |
| `restart-stored --disk emulated`: one node with 200,000 | 1 | Recovery 55 s. Users' opens meanwhile took at most 1.1 s | 10 s, missed |
| `destroy-stored`: 28,000 replicas lost | 6 | Repair 56 s; recovery 9.2 s | 60 s; 10 s |
| The same at `2b4eb23`, three runs | 1 | Repair 46, 51 and 72 s; recovery 8.6, 9.1 and 12.2 s | Missed in one |

`GOMAXPROCS=4 go test ./test/cluster -run '^$' -bench Stored -benchtime 1x -timeout 0 -documents N` leaves its documents of 2 KB
closed, and one client sends one edit at a time. Commit `2b4eb23`, on 4-core hosts:

| Benchmark | Runs | Result |
|---|---|---|
| Repair of 25,000 after their owner's site is lost | 3 | 47 to 57 s, of which 25 s are the wait before a repair; ack p99 39 to 55 ms |
| Drain of 25,000 | 3 | 31 to 38 s; ack p50 10 to 11 ms and p99 20 to 27 ms |
| Power loss of a node with 250,000 | 1 | Ready after 1.1 s; every replica recovered (I8) after 8.5 s |
| Its first edit of a closed document, p50 and maximum | | 68 and 132 ms during the recovery; 25 and 32 ms later |
| That node when idle | | 0.6% of a core, 66 MB |

## Simulated churn

`bivane-bench simulate churn --seed N --duration 1h --sites-file sites.csv` at `5501076`, for N = 201 to 224: a day as 24
independent hours. Each has 303 sites of one node, 300 documents with an editor that sends an edit every
10 s on average, and 2,700 closed documents. 5% of the sites crash, pause or are cut off each hour, for 10 s
to 1 h (log-uniform). CPU time is not simulated, and a model of the client library changes sites.

| measure | result |
|---|---|
| Site faults | 386 |
| Failovers, of documents and home shards | 4,225 |
| Edits delayed over 1 s | 1 of 2,593,419 |
| Longest wait for an ack | 1,005 ms |
| Documents that lost a quorum | 0; other seeds at an older commit had 2, which recovered |
| Violations | 0 |

## Routing

Commit `e88ff56`, on one to four hosts.

| Scenario | Distance model | Measured RTTs | Bound |
|---|---|---|---|
| `stale-routes`, over 2,400 moves a minute: forwards p99 and maximum | 0 and 2 | 0 and 2 | 1 and 3 |
| Its cold opens at a random site, p99 | 562 ms | 726 ms | 1 s |
| `cold-open`, owner at a nearby site: whole open, p50 | 36 ms | 42 ms; 56 ms in the slowest of three cities | 50 ms |
| `laziness`: maintenance among inter-site bytes | 1.6% | 1.8% at `976b7c4` | 5% |
| `idle`: bytes/s from each node, with 1,500 (`976b7c4`) and 6,000 documents | 750 and 513 | 648 and 578 | No growth |

## Overlay

Links, overlay and membership alone, in simulated time, with one node for each site and the site cache off, at `ea58521`. All
nodes start at once. Random sites then look up 20,000 random positions in a minute, first without faults and then while
5% of the sites crash or pause for 20 s. Stretch is a lookup's time over the direct RTT. Ranges cover three seeds.

```sh
go test ./internal/network/overlay -run '^$' -bench Lookups -timeout 0 -sites 303 -sites-file sites.csv -seed 181
```

| | 213, measured RTTs | 303 sites | 1,000 | 3,000 | 10,000 |
|---|---|---|---|---|---|
| Ring correct after | 2.4 to 2.5 s | 2.2 to 2.5 s | 3.0 s | 3.6 s | 3.4 s |
| Every node joined after | 4.6 to 5.7 s | 4.1 to 4.5 s | 4.7 s | 5.1 s | 6.5 s |
| Sites in the routing table, p50 | 60 to 61 | 62 | 66 | 69 | 72 |
| Idle bytes/s for each node (budget: 1,750) | 363 to 390 | 354 to 363 | 381 | 420 | 457 |
| Failed lookups | 0 | 0 | 0 | 0 | 0 |
| Hops with churn, p50 / p99 / max | 2 / 3 / 4 | 2 / 3 / 5 | 2 / 4 / 5 | 3 / 5 / 7 | 4 / 6 / 8 |
| Stretch with churn, p50 | 1.10 to 1.11 | 1.12 to 1.13 | 1.18 | 1.25 | 1.34 |
| Stretch with churn, p90 | 1.57 to 1.60 | 1.63 to 1.65 | 2.00 | 2.27 | 2.91 |
| Coordinate error between known sites, p50 | 7.3 to 7.6% | 2.5% | 2.6% | 3.0% | 3.2% |
| RTT to the chosen replica site above the best, p90 / p99 | 0 / 29 to 56 ms | 0 / 0 ms | 0 / 0 ms | 0 / 0 ms | 0 / 0 ms |

1,000 and 3,000 sites ran at `976b7c4`, the latter with `-phase 30s -lookups 10000`, in 16 minutes on a busy machine.
For 10,000 sites, the start and the idle traffic are from one run at `068686e` that ended after 30 s of the idle phase, and took an hour and 11 GB.
Its other rows are from `941834f` with `-warmup 20s -phase 4s`, so 500 sites failed within 4 s and none returned.

Up to 0.04% of the lookups with churn ended beside a site that had returned less than 0.9 s earlier. Given the same 1,000
random samples of the measured RTTs, the median coordinate error is 5.2%, and Serf's 7.2 to 7.4%
(`go test ./internal/network/coordinate -run Serf -v -sites-file SITES -rtt-file RTTS`).

`bivane status` took 0.7 s on 120 emulated nodes, 0.9 to 1.5 s on 303, and 1.2 to 3.3 s on five nodes with up to 25,000
replicas each, on one busy 32-core virtual machine.

## Moves

Real nodes at `e88ff56`, on one host, and the storms on 21. Times are in ms unless marked.

| Scenario | Figure | Distance model | Measured RTTs | Bound |
|---|---|---|---|---|
| `travel` | Follow p50 / p99 | 194 / 1,196 | 271 / 1,396 | 1,000 / 3,000 |
| `handover` | Follow p50 / p99 | 606 / 792 | 540 / 1,240 | 1,000 / 3,000 |
| | Edit in flight, p99 | 261 | 413 | 431 in the model |
| `large-document`, 100 MB | Follow; slowest ack | 18.6 s; 380 | 18.7 s; 352 | |
| `ping-pong`, 400 documents | Moves; most for one document | 224; 1 | 354; 1 | 400; 3 |
| | Mean ack; mean floor | 96.4; 91.4 | 101; 93.7 | 10% + 5 above it |
| `storm`: 20,000 documents in 2 minutes | Slowest follow; bystanders' excess p99 | 1,154; 9.2 (13.8 at `e2d405a`) | not run | 30 s; 10 |
| `storm-fast` at `976b7c4`: 20,000 documents in 10 s | Slowest follow; largest node | 19.3 s; 256 MB | 21.6 s; 252 MB | 30 s |
| | Bystanders' excess p99 | 43; 20 with `--disk emulated` | 44 | 10 (missed) |

In `storm-fast` the target's six nodes share one disk, whose syncs have a p99 of 10 ms. On 16 hosts at `433a5f2`, bystanders had 131 ms. On one 32-core machine with `--disk emulated`, bystanders
have 32 ms (`ad2bcc3`); on 20 of its cores at `e88ff56` they have 78 ms, and the slowest follow takes 22.9 s. One node's share of it, with a core of its own (`c7abadc`), leaves bystanders at 7.4 to 9.2 ms, and at 4.1 to 4.8 ms at the arrival rate of `storm`.
`follow_ms` starts at the first edit, and a move at the open, so its median depends on how soon users type.

In simulated time, with `bivane-bench replay`, at commits from `c7abadc` on:

| Scenario | Figure | Distance model | Measured RTTs |
|---|---|---|---|
| `handover --seed 73` at `5eacdb9` | Edit in flight above 3 RTTs, p99 / maximum; the bound is 20 | -98 / -75 | -51 / 91 (missed) |
| `travel --seed 73` at `5eacdb9` | The same | -33 / 13 | -5 / 55 (missed) |
| `handover`, worst of seeds 311 to 313 | The same | not run | 65 / 132 (missed) |
| `travel`, worst of seeds 311 to 313 | The same | not run | 24 / 179 (missed) |
| `storm --seed 93`: 20,000 documents in 2 minutes, without CPU time | Slowest follow | 1,264 | 1,209 |
| `ping-pong-long --scale 0.5 --seed 72`, 3 hours | Most moves for one document; time of the last | 1; 592 s (seed 82, `e88ff56`) | 1; 368 s |
| `follow-the-sun --seed 72`, a week | Handoffs; moves; longest follow | 315; 315; 385 (seed 82, `e88ff56`) | 315; 315; 506 |

The edits above the bound moved to a site such as Cape Town or Dubai, whose own replica sites are about as far as the old owner,
or much farther from the old owner than it is ([Placement](../../docs/reference/placement-rules.md#edits-during-a-move)).

## Saturation against NATS JetStream

`go -C tools/jetstream-bench run . --documents N` runs each system alternately, three times, as
three servers pinned to one core each, with three replicas and a sync before each ack. A closed loop keeps 2,048 edits of
20 to 200 bytes outstanding, on documents drawn with a Zipf exponent of 0.9, and sends each to its owner or stream
leader. The stored count must equal the acknowledged count. The fabric also encrypts replication, deduplicates, and
delivers each edit to a subscriber; JetStream 2.15.3 is asked to do none of these.

Commit `e88ff56` on an idle 32-core AMD EPYC virtual machine with ext4, 15 s a run, as three rounds of `--runs 1 --seed 94`. CPU and
memory are sums over the servers.

| Documents | System | Acks/s | CPU per edit | Memory |
|---|---|---|---|---|
| 1,000 | fabric | 137,300 to 166,600 | 17 to 20 µs | 0.6 GB |
| 1,000 | JetStream, one stream | 97,000 to 104,800 | 18 to 20 µs | 0.2 GB |
| 1,000 | JetStream, a stream per document | 4,100 to 6,700 | 236 to 275 µs | 0.9 to 1.2 GB |
| 100,000 | fabric | 55,100 to 58,400 | 47 to 50 µs | 4.9 to 5.1 GB |
| 100,000 | JetStream, one stream | 69,600 to 76,800 | 26 to 27 µs | 0.6 GB |
| 100,000 | JetStream, a stream per document | not run: 1,000 streams take about 10 s to create | | |

Within each round, the fabric with 1,000 documents has 25 to 34 times the rate of a stream per document (goal: 10). Against
one stream it has 1.42 to 1.67 times the rate with 1,000 documents and 0.73 to 0.84 times with 100,000, so it misses the
goal of 2 ([why](edit-path.md)).

## TypeScript library

`npm run bench:client` uses Node 20 and `bivane dev --sites 4`, with the client at the owner's site, whose nearest replica is 7 ms away.
Ranges cover three runs at commit `eee2d5b`, on 8 otherwise idle cores of a virtual machine whose host was contended.

| Operation | Time |
|---|---|
| Ack of one 100-byte edit | p50 8.3 to 10.3 ms, p99 8.9 to 20.4 ms |
| Ack of one 4 MiB edit | 131 to 182 ms |
| Save 100,000 queued edits, at the limit of 256 for each round trip | 4.2 to 5.4 s |
| Open those edits, without a snapshot | 136 to 182 ms |
| Type and save 100,000 Yjs keystrokes, with compaction | 7.1 to 9.4 s |
| Open that Yjs document | 25 to 58 ms |
| Ack when the site that is both entry and owner pauses | 453 to 705 ms |

The `@codemirror/collab` example, with five editors that each type about 10 characters a second:

| Keystroke to confirmation | p50 | p99 |
|---|---|---|
| One editor 200 ms away | 532 to 548 ms | 864 to 907 ms |
| Four editors 10 ms away | 87 to 104 ms | 327 to 353 ms |

## Store, idle node and emulation

The named benchmarks are `go test ./internal/storage -run '^$' -cpu 1 -bench NAME` at `90a208d`, on the disks of three idle
2-core virtual machines. The other rows are from a 32-core AMD EPYC virtual machine that other work kept busy.

| Measure | Result | Method |
|---|---|---|
| Write and sync one 200-byte entry | 173 to 415 µs, of which 18 to 44 µs are CPU | `GroupCommit/group=1$` |
| The same in groups of 1,000, for each entry | 2.3 to 3.4 µs of CPU, with flushes and compactions | `GroupCommit/group=1000`, 2 million entries |
| Read a stored replica's state, one value and its log's tail | 23 to 30 µs | `LoadReplica` |
| Open a store with a full log segment | 184 to 250 ms | `Open` |
| Delay of the event loop at 10 MB/s: p99, p99.9, maximum | 1.3 to 1.7, 2.7 to 3.4, 8.0 to 10.4 ms | `TurnDelay` |
| Idle node with 25,000 replicas: CPU | 0.4 to 0.5% of a core | `1c62750`, 3 nodes, emulated disk, documents of 2 KB, 1 to 3 minutes after the last edit |
| Its RSS with plain `go build` | 53 to 62 MB | as above; includes 25 MB of the executable. The load's memory is returned after about 45 s |
| PUT of a 120 MB snapshot | 2.9 to 5.1 s | `curl` at the owner's site of `bivane dev --sites 4` |
| GET of it, at that site and at another | 0.4 to 0.7 s, 1.3 to 1.7 s | as above |
| Lateness of an emulated one-way delay, p50 | 89 to 216 µs; none early | `GOMAXPROCS=1 go test ./internal/harness/emulation -run '^$' -bench Delay/peer` |

## Client interfaces

`go test ./internal/gateway/endtoend -run '^$' -bench . -benchtime 5x` starts four European sites with emulated 0.5 ms syncs. The client
is at the owner's site, whose nearest replica is 7 ms away. Ranges cover the medians of three runs at commit `eee2d5b`, on 16 otherwise
idle cores of a virtual machine whose host was contended.

| Operation | WebSocket | HTTP | `bivane doc` |
|---|---|---|---|
| Append 50 bytes | 8.6 to 9.8 ms | 8.8 to 9.3 ms | 21 to 27 ms |
| Open or read 100 edits | 8.0 to 10.0 ms | 8.1 to 9.2 ms | 22 to 34 ms |
| Catch up on the last 50 of them | 7.9 to 8.9 ms | 8.6 to 9.4 ms | 22 to 30 ms |
| Open or read 1,000,000 edits without a snapshot | 0.59 to 0.71 s | 1.0 to 1.3 s, before each page needed a quorum | 1.3 to 1.7 s |
| Catch up on the last 50 of them | 8.8 to 10.2 ms | 9.5 to 10.7 ms | 21 to 32 ms |

The CLI's extra time on small requests is mostly the start of its process. On 12 cores of a busy machine, an edit reached the last of
200 viewers on one node in 14 to 24 ms, and the last of 5,000 in 73 to 146 ms.

| Ack when the site that is both entry and owner fails (3 trials, 8 cores) | p50 | Maximum |
|---|---|---|
| Crash | 55 ms | 58 ms |
| Pause | 477 ms | 477 ms |
| Isolation | 550 ms | 753 ms |

Nodes lengthen their timeouts while they are short of CPU, such as in the first second after a cluster starts.

Single runs on `bivane dev --sites 4`, with real syncs:

| Measure | Result |
|---|---|
| Heap and stack for an idle connection with one session | 11 KB in the node, 12 KB in the Go client |
| Heap after each of three rounds that open, edit and close 10,000 documents | 23.5, 22.6 and 22.6 MB |
| Peak node memory while refusing 100 concurrent 60 MB edits of undeclared length | 454 MB |
| `bivane backup` of 10,000 documents, 62 MB | 5.4 s |
| `bivane restore` of that backup, with verification | 13.7 s |
| `bivane revive`, examining those documents | 1.8 s |

## Yjs

`npx tsx tools/yjs-replay/main.ts DIRECTORY` replays the traces of josephg/editing-traces (CC BY 4.0) on
`bivane dev`, through unmodified `y-websocket` clients in Paris, Boston and Fukuoka. The document is moved
twice and its owner is killed once. New clients then open it at the owner's site, one at a time, so the
gateway loads it from storage for each. "Synced" includes applying the update in Node 20. The machine is a
32-core AMD EPYC virtual machine that other work kept busy. Each trace ran once at `e88ff56` and ended at exactly `endContent`, and twenty
reconnects added 0 bytes to every document.

| Trace | Encoded by Yjs | Download | Stored | Synced, 5 opens |
|---|---|---|---|---|
| `seph-blog1` | 331 KB | 283 KB | 319 KB | 80 to 176 ms |
| `rustcode` | 246 KB | 202 KB | 203 KB | 52 to 70 ms |
| `json-crdt-patch` | 117 KB | 108 KB | 121 KB | 28 to 34 ms |
| `sveltecomponent` | 94 KB | 73 KB | 73 KB | 28 to 45 ms |
| `clownschool` | 43 KB | 43 KB | 51 KB | 22 to 27 ms |

## After the changes to recovery and fencing

These are the commits behind the figures that Performance marks with ‡: the peak ran at 609c76c, the fault, move and routing scenarios at e29817b, and the recoveries
of a whole cluster at 454eb88.

The peak's p99 rose from 155 to 162 ms and its excess p99 from 24 to 47 ms. The seed and the hosts differ, and each is one run, so the cause is not
established. In `steady`, `travel` and `handover`, two alternating runs of b6f67ad and 4039bb0 on the same hosts showed the same CPU time for an edit, within 7%.
Registration made a document follow its editor 40 to 100 ms later at the median. In `crash` and `wipe`, CPU time for an edit was 6 to 22% higher.

The fault scenarios at e29817b ran on one host each, with seeds 191 to 193. Every edit was acknowledged, no run had a violation, and one run of `isolate` had one false failover.

| Scenario | Failover p99, ms | Longest recovery, s |
|---|---|---|
| `crash` | 170, 407, 187 | 0.3 |
| `pause` | 554, 554, 604 | 0.6 |
| `isolate` | 616, 780, 825 | 1.0 |
| `partial-partition` | 614, 587, 528 | 0.8 |
| `hung-disk` | 534, 402, 261 | 0.3 |
| `disk-full` | 169, 404, 152 | 0.3 |
| `restart` | 260, 481, 483 | 0.6 |
| `rollback` | 180, 408, 198 | 0.3 |
| `wipe` | 214, 416, 156 | 0.3 |
| `destroy` | 179, 217, 242 | 0.4 |
| `cores-down` | 222, 202, 363 | 0.7 |
| `region-cut` | 125, 108, 129 | 0.3 |
| `reconnect-storm` | 834, 600, 662 | 0.3 |
| `clock-skew` | 216, 268, 246 | 0.6 |

Repair after `wipe` and `destroy` took 7.2 to 9.1 s, and the recovery from `power-loss` 8.4, 7.2 and 6.7 s.

At saturation with 1,000 documents on an idle machine, that version acknowledged 131,000 to 164,000 edits/s in six runs of 6 s, and the first release 140,000 to 157,000
in alternating runs. When both shared the same cores, which removes that noise, an edit took 9% more CPU time.

## After overload control and the site cache

The fault scenarios with seed 77 ran at 799625d, the comparison of creations and opens at 5a4ec30, and saturation, the workday and the four placements at 3ce8265. The other figures without a mark in
Performance are of commits between b45131c and this one, each measured when its subject was changed.

## Replaced by runs of 0.4.0

These are of 0.3.0. † marks release 0.1.0, and ‡ a later build without overload control.

### Failovers

Each scenario in `scenarios/faults` ran on one host, once with seed 77, or with seeds 191 to 193 where it has three figures. Most have 48 nodes and
1,500 edits/s. None of these runs had a false failover, but one of three earlier runs of `isolate` had one ‡. The limit for a failover is 1 s.

| Scenario | Failover p99, ms | Longest recovery, s |
|---|---|---|
| `crash` | 394 | 0.2 |
| `pause` | 518 | 0.2 |
| `isolate` | 545 | 0.2 |
| `hung-disk` | 451 | 0.3 |
| `wipe` | 320 | 0.3 |
| `destroy` | 303 | 0.4 |
| `rollback`, on a host short of CPU | 493 | 0.4 |
| `disk-full`, on such a host | 499 | 0.7 |
| `region-cut`, on such a host | 562 | 0.9 |
| `partial-partition`, on such a host | 782 | 0.9 |
| `restart` ‡ | 260, 481, 483 | 0.6 |
| `cores-down` ‡ | 222, 202, 363 | 0.7 |
| `reconnect-storm` ‡ | 834, 600, 662 | 0.3 |
| `clock-skew` ‡ | 216, 268, 246 | 0.6 |

Repair took 7.0 s after `wipe` and 7.2 s after `destroy`. On a host short of CPU, the slowest ack of `rolling-restart` missed its limit of 1 s
with 1,039 ms. A document that is moving between continents when its owner fails can miss the limit too, with up to 1.5 s †.

### Moves and routing

Each scenario ran on one host, with seeds 191 to 193 or with the first of them. Times are in ms.

| Scenario | Figure | Result | Goal |
|---|---|---|---|
| `travel` ‡ | Time until the document has followed, p50 | 161, 193, 276 | 1,000 |
| | The same, p99 | 1,014, 1,112, 1,092 | 3,000 |
| `handover` ‡ | Time until the document has followed, p50 | 626, 668, 616 | 1,000 |
| | Ack of an edit in flight, p99 | 211, 487, 324 | 431, missed once |
| `cold-open` ‡ | Open with the owner at a nearby site, p50 | 33, 41, 50 | 50 |
| `stale-routes` ‡ | Forwards, p99 and maximum | 0 and 2 | 1 and 3 |
| | Cold open at a random site, p99 | 572 | 1,000 |
| `large-document` † | Move of 100 MB; slowest ack meanwhile | 18,600; 380 | |

### One busy document

These ran three times on one 32-core machine, with 2 nodes at the site and `--processors 4`. Times are above the network path.

| Scenario | Ack p99 | Delivery p99 | Goal for delivery |
|---|---|---|---|
| `busy-document`: 200 editors, 2,000 edits/s | 4.7 ms | 8.6 ms | 20 ms |
| `large-audience`: 5,000 viewers too, 100 edits/s | 6.9 to 9.5 ms | 22 to 24 ms | 20 ms, missed |

One write to each of 5,200 sockets takes the site about 10 ms. Release 0.3.0 is no faster: in one run of `large-audience` on 20 cores of a busy
machine, its delivery p99 was 31 ms, against 26 ms for a build without overload control.

### Storms

| Scenario | Figure | Result, ms | Goal |
|---|---|---|---|
| `storm-fast --disk emulated`, on 20 cores of a busy machine | The same | 39 | 10, missed |
| `storm-small-site --disk emulated`, on 16 such cores | The same | 52 | 10, missed |

## The workday on 303 sites, with 997e5b8c

Three runs on 32 cores, without the isolation of the busiest site, had an ack p99.9 of 202 to 213 ms. The longest failover took 206 to 309 ms after the crash, and 52 to 387 ms after the pause.
39e2c13d later alternated with 0.3.0 three times, but a timeout of 275 s interrupted the final verification of four of those runs, which then wrote no report. They had found no violation until then.
When clients' own sites fail, 997e5b8c's longest failover of typists was 669 to 775 ms, against 778 to 1,022 ms with 39e2c13d. The cause is unknown.
The figures of 0.4.0 for the live heap, the requests and the two replays are from builds shortly before 39e2c13d.
