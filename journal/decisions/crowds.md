# The crash and return of a crowded site

## Problem

In [the busiest region](full-size.md#the-busiest-region-after-the-fixes), a site with 37,000 clients crashed for 20 s. Typists waited 5 s at p99 and the others 13 s. Its nodes then took 9 to 16 s to start and
25 to 115 s more to be ready, and the bench counted 2,571 false failovers.

The last two follow from the first. The failovers were of closed documents, which were opened while their owner's process was still starting. The bench excuses those for only 10 s.
The outage and the start together also exceeded the 25 s after which closed documents are repaired, so the nodes returned to many replicas that had been replaced.

## The start

One profile had caught the last 5 s of a start. The process ran for 46% of that time, and 41% of its samples were in three functions that first touch a page: `calloc`, `memclr` and the initialization of a span.
On the development machine, which is the same kind of virtual machine, the first touch of 512 MB took 0.5 ms for each MB of small pages and 3.2 ms with huge ones. So that part of the start is limited by the memory that it touches.

These are starts with 120,000 replicas, a log of 45 MB and `memory_mb = 3072`. Each row adds to the one before.

| change | peak RSS, MB |
|---|---|
| None | 413 |
| The block cache stays at 4 MB until the first commit, and the memtable uses the log's buffer without a copy | about 265 |
| One collection after the store has opened, so that the catalog reuses the pages of the log | 178 |
| The collector runs during the start, which [mass opens](mass-opens.md) had turned off | 133 |

The last row costs about 0.15 s of CPU time, so it pays above 3 ms for each MB.

A larger node, with about 380,000 replicas and killed just after its load, showed a second cause. `pebble.Open` starts the compaction that the crash has interrupted, and then waits for it before it lists the obsolete files.
The store now has its own `CompactionScheduler`, which grants nothing before the first commit. Pebble's cannot be wrapped, and its limit on concurrent compactions must be above 0.

| three starts each, on a busy machine | opening the store, s | whole start, s | peak RSS, MB |
|---|---|---|---|
| Before | 2.0 to 3.1 | 3.3 to 5.6 | 690 to 696 |
| With less memory | 2.1 to 3.0 | 3.1 to 4.3 | 209 to 220 |
| And without the compaction | 0.4 to 0.5 | 1.5 to 1.7 | 202 to 210 |

The peer port now stays closed until the event loop runs. A node that had started first waited 1.6 s for the handshakes of its site's other nodes, and each of those later took the abandoned connections for an isolation.

- **Wrong guess:** the second processor of the catalog's load. Its batches wait for each other, but never for longer than one processor would take.
- **Dropped:** flushing the log after the start. It competed with the catalog for the two processors, gained nothing, and kept the log's pages in use.
- **Not built:** a start that does not read the catalog. It still takes about 3 µs for each replica. Recovery, readiness and the links all need the counts of the whole catalog, and each would need a state for "not known yet".

## Readiness

After an outage of 35 s, 29,000 of a node's 50,000 replicas had been replaced. Fingerprints settled the others in the first second. Each replaced one needs a survey and a removal, about 50 µs, and that sweep is paced as a repair.
With a quarter of the CPU time stolen it did 5,000 a second, and its floor is 2,000. The node then waited 4 s more for those removed replicas to catch up, which is fixed.

The pace is unchanged. A faster sweep would delay the recoveries that requests wait for, and those are bound by P5. Until the node is ready its clients stay at the neighbours, which costs them only the distance.

In the bad day at full size (56acb2be), which had the changes to the memory but not yet the rest, that site's six nodes started within 1 to 5 s of the heal, and were ready 9 to 20 s later.

## The failover

A neighbour needs about 1 ms for each client: a handshake, a token, an open, an election and a read. The profile is flat, so the last of 3,500 clients cannot be served in under 3 s. But most of them are not typing, and
none of the work was in the order of need. Counting the dials also showed 3,900 to the neighbour for 3,570 clients, although 2,137 of those took over their standby in the end. Each had begun a handshake while its standby's answer was queued.

These are single runs with four nodes and the generators on four cores of a busy machine. Each row adds to the one before.

| change | typists' p90 and p99, ms | listeners' |
|---|---|---|
| None, three runs | 1,336 to 1,480; 1,912 to 2,648 | 1,628 to 3,264; 2,920 to 7,264 |
| A client dials only its own site while it asks its standby | 1,280; 2,040 | 1,948; 2,872 |
| Clients without an edit for 10 s spread their reconnects over 1 ms for each connection of their node | 526; 830 | 1,300; 3,000 |
| A busy node warns 320 standbys a second instead of 1,280 | 475; 684 | 1,376; 4,000 |

The first change alone gains nothing here, because 45% of the clients had no standby yet. Without it, each client with a standby would still begin a handshake. A listener of a quiet document pays for the order
when somebody starts to type there. It cannot know that, and the spread is what the crowd takes anyway.

Three further changes have no measurement of their own. The fixed delay of up to 500 ms for idle clients became a sixteenth of the spread. The slower warnings apply only after the first thousand.
A client with recent edits asks to be warned early, because after a silent failure listeners depend on the warning.

All changes together ran against 4b65043c on a quiet machine, alternately and three times. The cells have the range of the p99 in ms, for about 280, 150 and 75 documents, or 44, 44 and 13 in the last row.

| scenario | typists, before and after | listeners | y-websocket |
|---|---|---|---|
| `faults/crowd-failover` on 4 cores | 1,588 to 2,056; 806 to 900 | 2,416 to 5,808; 2,336 to 2,720 | 2,683 to 6,762; 3,703 to 3,941 |
| On 8 cores | 760 to 1,736; 441 to 505 | 2,080 to 3,160; 1,536 to 1,808 | 2,336 to 3,328; 2,268 to 3,573 |
| On 4 cores without standbys | 1,696 to 2,360; 1,060 to 1,160 | 3,168 to 3,848; 2,672 to 3,728 | 3,591 to 4,542; 3,033 to 3,769 |
| `faults/listener-failover`, 1,000 clients | 234 to 274; 297 to 352 | 493 to 582; 367 to 414 | 395 to 479; 419 to 461 |

The p99 of y-websocket has not gained, because it is that of quiet clients. In the small crowd, typists lose about 60 ms to the listeners that now come sooner.

With 6,000 clients and no standbys, four cores are too few: typists' p99 was 5 s, because their handshakes queue with those of the quiet clients. Go clients also dialled the crashed node 30,500 times while they waited.
Not repeating a refused dial left 13,500 in one run, with the same latencies. It was dropped, because an outage of the client's own network can refuse dials too, and the first ack after one then took over 1 s.

The bad day ran before these changes. Its 54,000 clients failed over to twelve nodes on two 8-core hosts, whose use and steal together reached 94 and 100% of their CPU time. Those nodes got 0.5 to 0.9 cores each, spent a third
of that on handshakes, and had delays of up to 3 s. The typists' median was 12 s. No order of the clients makes up for that shortage, and the spread cannot exceed 8 s without breaking P5 after a short crash.
A node cannot tell a typist's handshake from another before it has paid for it. In `TestTypistFailsOverAheadOfACrowdWithoutStandbys`, which is expected to fail, the typist waits 6.2 s, and 0.36 s without the crowd.

- **Rejected:** taking the standby as soon as the client's own site refuses. After a change of the client's network the standby is dead too, and the client would leave its site without evidence.
- **Rejected:** a fixed wait for the standby's warning. When only a load balancer has failed, no warning comes. A first version still awaited the standby's pong for 2 s, which a
  single client then lost when the standby's node had failed too. That wait now grows with the crowd.
- **Rejected:** taking the standby when a node stops gracefully. The site's other nodes work, and its documents would move away and back.
- **Not built:** returning clients each try a handshake every 4 to 30 s while their site recovers, which was 12 to 27% of its nodes' CPU time. Their current node knows of that recovery and could tell them.

[Typists first](typists-first.md) has since replaced the sixteenth of the spread, and extended the delay to clients with a standby.
