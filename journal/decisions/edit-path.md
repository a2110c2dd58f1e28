# The edit path of a saturated node

## Problem

Three one-core nodes spent 120 µs on an edit with 1,000 documents and 360 µs with 100,000. Twice JetStream's
single stream allows about 22 µs. In a profile, `RawNode` and the conversions around it took a quarter of the CPU, allocation and
collection another quarter, and Pebble a fifth. An edit at its owner's node also made two calls and sent two pages over the
loopback link, each call with a timer.

## Roofline

For one edit of 110 bytes, over all three replicas. The counts follow from the design.

| | typical node, 62 edits/s | saturated node |
|---|---|---|
| round trips | 1 to the site, 1 to the nearest other failure domain | the same |
| syncs | 2 in parallel, and a share of the third replica's | 3 for each turn of some hundred edits |
| messages | 3 with the client (append, ack, delivery), 4 between sites | the same for each log entry, in one frame for each peer and turn |
| system calls | a write, a poll and a read for each frame, and as many for a sync | the same for each turn |
| network bytes | 4 copies of the edit, and about 50 bytes a message | the same |
| disk bytes | a block for each sync | 3 copies in the logs and 3 in tables, then compaction |
| limit | thread wake-ups ([cpu-per-edit.md](cpu-per-edit.md)) | copying, about 5 µs in the profile, and cache misses |

## Attempts

`tools/jetstream-bench` with 1,000 documents and data in memory, 5 s a run, on a machine that other work kept busy. Each row
alternates the builds before and after one change. The rows ran at different times, so only the two cells of a row compare.

| change | µs an edit before | after | |
|---|---|---|---|
| Appends, commits and reads without `RawNode` (87056ad) | 105, 111, 92 | 72, 70, 72 | kept |
| No route or call for an append at its owner; fewer allocations in a split (d2425e9, measured with the gateway's 74e584e) | 72, 70, 72 | 58, 57, 63 | kept |
| A replica's contacts and unapplied entries in its own allocation (219b2e8) | 58, 57, 63 | 63, 61, 61 | no gain shown; [removed later](raft-package.md#removed-optimisations), then restored |
| Local pages without messages, no configuration read for an edit, small appends tracked together (3bbd95e) | 29.6, 30.3, 29.8 | 25.9, 29.1, 30.3 | within the noise; [see below](#local-pages-removed-and-restored) |
| A busy client's window stays in memory after a checkpoint (fbb9db4) | 35.6, 36.7, 36.8 | 37.7, 35.6, 35.2 | kept for the saved read; no gain shown |
| Pooled Raft messages, for sending and decoding | 35.7, 37.2, 35.7 | 33.9, 35.1, 36.5 | dropped |
| One entry in flight for each document | 33.9, 35.1, 36.5 | 35.2, 36.0, 34.9 | dropped |
| Profile-guided optimization, with a profile of this benchmark | 30.1, 29.7, 30.0 | 27.6, 28.7, 25.6 | dropped |

The step from about 58 to 35 µs is the store's own log and memtable ([storage.md](storage.md)).

**Raft without `RawNode`.** A fast path beside the library would have had to hand a leader back to it for reads, catch-up and
reconfiguration, and the library cannot be rebuilt as a leader. So the rules are written once, on the replica's state. Elections
stayed with the library at first; building a `RawNode` for each vote was then 12% of the CPU in a storm of cold opens, and the
adapter was longer than the rules (eee2d5b). The price is the loss of a tested core. In its place, seeded tests compare
elections and followers with the library step by step, unit tests hold the leader's rules, and eight more planted bugs
check both ([simulator.md](simulator.md)). Four of those eight survive 1,000 random seeds, so the unit tests are needed.

**Pooled messages** removed a fifth of the allocated bytes and at most 3% of the time. The first version answered votes to the
wrong replica through a pointer into a released message. That risk is not worth the gain.

**One entry in flight** gained nothing, because a saturated node's turns already merge the edits of its busy documents.

**Profile-guided optimization** saved 3 to 15% on the workload that it was trained on. A `default.pgo` makes every clean build of
the node compile all of its dependencies again, which took 5 minutes of CPU. A node at the target load spends its time in the
kernel, where the profile does not help, so the gain did not pay for that.

## Why 100,000 documents cost more

Few edits then share a log entry, and each one walks through a session, three feeds, a placement tracker and three replicas that
are in no cache. The profile is flat: the first read of each object takes 1 to 4%, the collector and the allocator 15%, and
flushes and compactions 8%. Loads and elections do not appear.

- A client's first edit read its absent window from Pebble on each replica, 7% of the CPU. A 64-bit mask in the checkpoint
  now answers that.
- Collapsing the heap into huge pages each second (`MADV_COLLAPSE`) gave 82 and 73 µs against 64 and 77, with 30,000
  documents. Dropped.
- Not tried: prefetching the replicas of a frame before its messages run. Estimated from the profile, it would save a sixth.

One stream has no state for each document, so its cost barely depends on their number.

## Result

All changes to the edit path, the store and the gateway together, with 1,000 documents and real syncs, alternately on an idle
machine that is about twice as fast as the one in the problem above:

| commit | acks/s | µs an edit |
|---|---|---|
| a59d49b | 47,479, 51,744, 47,338 | 56, 51, 56 |
| e2d405a | 130,978, 172,603, 129,792 | 21, 16, 21 |

[Performance](../../docs/performance.md#saturation) has JetStream's figures from the same rounds. The owner of the
busiest document saturates first: in a profile the other two nodes were idle for a fifth of the time.

## Local pages, removed and restored

The table above shows no gain for local pages outside the noise, so they were removed with the other such optimisations. The saturated
benchmark then had 153,000 to 161,000 acks/s (61c8131) against 155,000 to 177,000 at 4039bb0, in four alternating runs on an idle machine.
Restoring only the local pages gave 147, 142, 136, 146, 133 and 127 thousand against 119, 125, 144, 132, 134 and 128 at 573f7ce, on another
machine. The ranges overlap again, but both comparisons favour them, by 5 and 7%, so they are back.

## The regression since 4039bb0

c89ec8f spent 12% more CPU on an edit than 4039bb0. Profiles for each edit show no single cause: it allocates a fifth more bytes,
partly for larger wire structs, and has more cache misses, of about 1% each. The repeated `SizeVT`, the deferred call in `TryRead` and
the checks of subjects and unknown fields were suspected, but none stands out in the profile.

Four changes leave the traces of 150 simulator seeds identical. They were timed only together, so the table gives each one's share of
the profile before the change, which is an upper bound on its gain.

| change | share |
|---|---|
| A replica's endpoints and unapplied entries are in its own allocation again | 1.2% |
| A session scans its unfinished appends only if one may be deferred | 0.9% |
| A leader keeps the sites of its last two quorums, because its followers alternate | 0.6% |
| A replica copies the history ID and generation from its configuration | 0.5% |

Alternating runs on an idle machine did not resolve the gain: 107, 118, 113, 171 and 99 thousand acks/s before, and 106, 117, 139, 127
and 116 after. Simultaneous runs on separate cores of a busy machine were noisier still, and favoured the old build: a mean of 24.4 µs
before (19.6 to 28.8) and 28.2 after (21.3 to 42.3) in nine rounds. Running all three builds at once on the *same* three cores gives
them the same interference, and ratios that repeat. Twelve such rounds gave:

| build | mean µs an edit | range |
|---|---|---|
| 4039bb0 | 32.6 | 23.3 to 40.7 |
| c89ec8f | 36.7 | 26.2 to 45.3 |
| with the four changes | 35.6 | 26.0 to 43.4 |

The changes won 10 of the 12 rounds and are kept. They save about 3%, so an edit still costs 9% more than at 4039bb0. Every build ran
under the same load generator, so the Go client is not the cause. Not tried: smaller wire structs, and tracking small appends together
in the flow control again (0.6% of the profile), which changes when a leader pauses.

## The regression with 100,000 documents

Release 0.1.0 reached 0.8 times the rate of JetStream's single stream, and 0.4.0 about 0.3. One run each, with the load generator on a fourth core of a busy machine:

| `memory_mb` | acks/s | µs an edit | collector and write barriers | resident, three nodes |
|---|---|---|---|---|
| 1,024, the default | 21,000 | 110 | 36% | 2.7 GB |
| 4,096 | 30,500 | 80 | 12% | 5.0 GB |

So a third of the rate is the price of the memory budget, which 0.1.0 did not have: it took those 5 GB. A node has 520 MB in 3.2 million live objects, which leaves 75% of headroom. An edit allocates 7.8 KB in 63 objects
on the three replicas together. While one node collects on its only core, the closed loop waits for it, and the others idle.

| change | share of the profile before | 1,000 documents, simultaneous runs |
|---|---|---|
| A message's sender is authenticated by the replica's endpoint, and not by the configuration | 2.6% | 32.2 to 31.1, and 36.4 to 35.0 µs |
| A new replica's state says that it has no checkpoint, which saves a read of the store | 4.2% | It was in the same build, but acts only on each document's first edits |
| The log reuses two buffers instead of one | 6 to 10% of the allocated bytes | 31.1 to 31.2, and 35.0 to 35.3 µs. Resident memory fell by a tenth |

With 100,000 documents the first two gave 110 and 106 µs in consecutive runs, which is within their noise. The first version of the third reused no buffer at all, because Go evaluates `slices.Delete`
before an index expression of the same assignment. The allocation profile showed that, and no test did.

**What stands in the way.** Twice JetStream's rate allows 15 µs an edit. Without any collection, the profile with 4,096 MiB leaves 70 µs:

| | share |
|---|---|
| Raft messages, from the lookup of the replica to the applied edit | 30% |
| The session, the router and the ordering of the append | 16% |
| Proposals, and the owner's log | 10% |
| Page faults and the clearing of new memory, within those | 7% |
| System calls | 6% |

No function of ours is above 2% by itself. The time goes to the first read of each of a document's objects, which are in no cache. Reaching the bound needs one flat record for each document and
messages that are never decoded into objects, which is another implementation of the edit path.

[Alternating runs](../../docs/performance.md#saturation) later showed that 0.3.0 already had this rate, and that 4,096 MiB return most of the loss. The changes above show no gain over 0.3.0 at the default budget, perhaps because an open document has grown from 8.0 to 9.5 KB.
