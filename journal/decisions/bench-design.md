# How the bench measures and checks

## Problem

A peak run has 45 million edits and 700,000 sessions on 40 machines. Every answer must be checked, the
bench's own lag and CPU time count against the latency that it reports, and hosts may not command each
other.

## Checking histories

A general linearizability checker searches for an order and needs the whole history, with each read's
content. Here the server names the order: every ack, page and open carries a seq. So the checker only
verifies that claim, online. An append must get a seq above, and a read a seq at least as high as,
every seq that any client had observed when the request began; edits and seqs must map one to one.

That needs one clock for a document, so all its clients are in one process, and the order of calls
under the document's mutex is the clock. It keeps 16 bytes per edit and costs 290 ns for an edit with
two subscribers. Porcupine stays as a cross-check: the two agree on 20,000 generated histories, of which
more than 5,000 are broken by a mutation. A build that skips the sync of editors' writes gives 230
`lost_edit` violations in a 3 s run with one power loss; that is now a test.

One mistake: one-off writers relied on the library's `Flush`, which can return before the last ack
callback has run. The final read could then begin before the checker knew of the final write, and would
not have required it. The race detector found it.

## One plan, derived everywhere

Each document has its own random stream, keyed by the seed, group and index, so any process builds any
subset without the rest. Nothing that depends on the cluster's timing draws from these streams. The
smoke scenario offers the same 2,972 edits on one host and on three.

A fixed `--start-at` alone would need a guess at the start-up and preload time, which was 25 s to over
170 s for one scenario on one machine, depending on its other load. A host must also keep its nodes up
until the others have verified their documents. Both barriers are therefore documents in the cluster
under test, and `--start-at` is the earliest start.

## Choices that change the figures

These were decided by argument; the alternatives were not built.

| question | choice | rejected |
|---|---|---|
| User-to-site delay | On the connection, so handshakes, pings and failover pay it. Users who share a connection share its delay, and their floor uses it | Adding it arithmetically: cheaper, but a reconnect would be free |
| Histograms | Sparse buckets from the bits of a float, rounded up | HDR: no negative excess, no infinity, and too large for a row each second |
| Counting moves | From the nodes' ownership records | From acks: a document that moves away and back between two edits would not count |
| Which documents a fault hits | One location query after the preload, and one 3 s after each sign of a change | Querying all before each fault, which would open every closed document just before the test of closed documents |
| Timeouts of a stage | From the last progress | Per request: a dead cluster would take hours to fail |
| Final verification | With all sessions open, which must then receive the final write | Closing them first: the verifier would be the only editor and pull every document to a random site |

The recovery probe opens the closed documents that a fault hit, so `repair_ms` shows them on the
schedule of open ones. The slower repair of documents that nobody touches is not measured here.

## Generator cost

A generator used 0.30 to 0.37 ms of CPU per edit, its deliveries included, against 1.5 to 2.0 ms for the
nodes in the same runs. The profile is flat: 45% is in the kernel (socket calls and wake-ups), and the
scheduler, which includes building and recording each edit, is about 7%. On a saturated machine
`generator_lag_ms` p99 reached 126 ms, so it is printed in every summary: a run with high lag measures
the machine.

Half of that profile was Go waking its second thread. A generator was therefore given one processor, unless a single document needed more.
Side by side on an idle machine, two processors used 323, 309 and 290 µs an edit, and one used 232, 215 and 207, with the same lag and
latency. On a busy machine one processor had more lag: a p99 of 4 to 24 ms, against 5 ms in a single run with two. Polling the client sockets on a
timer took it from 298 to 258 µs in one pair of runs. [Fan-out](fan-out.md) has the generator's figures for a large audience.

That was a mistake. In the comparison with the tag `baseline`, `steady` had an excess p99 of 41, 7.4 and 18 ms against the tag's 8.8, 5.2 and 6.4.
The slow edits came in bursts every 9 s, with generator lag but without slow syncs, which pointed at the generator's garbage collection.
One run each, on 18 cores:

| generator | excess p99 / p99.9, ms | lag p99.9, ms |
|---|---|---|
| one processor | 73 / 130 | 36 |
| two | 8.8 / 40 | 14 |
| two, and a heap ballast that makes collections rare (chosen) | 4.5 / 5.6 | 0.9 |

The published peak, headroom and storm runs still had the one-processor generator.

The ballast was at first 384 MiB, on top of a `GOGC` of 400 to 1,600. A ballast of 768 MiB a processor now does that job alone.
Side by side on a busy machine, with `steady` on 15 sites, neither version collected during the load. Lag p99 was 6.9, 6.1 and 6.2 ms before, and 7.8, 4.7 and 6.1 ms after.

## Scenarios that nobody tuned on

The committed scenarios combine few keys. So the bench was read line by line, and then run on 158 random scenario files and about 90 aimed ones, of 6 to 30 nodes.

| found by | bug in the bench | effect |
|---|---|---|
| Reading | From `620a779` to `7bea096`, a fault's targets matched only the replicas on a site's first node | With several nodes a site, `recovery_ms`, `repair_ms` and `quorum_lost_documents` left out documents. The tests had one node a site |
| Reading | The TOML decoder ignores case, and the defaults did not | `Zipf = 0` ran with 0.9 |
| Reading | A rollback could copy a disk that another fault was replacing | An incomplete copy |
| Reading | All sessions of a document opened together | `open_over` did nothing for one large audience |
| A destroyed site during a power loss of all others | `remove --lost` was skipped if no node ran | 154 false `slow_recovery` violations |
| Random files | A node that stopped with an error because its disk was full was not started again | A false failure of `restart` |
| Random files | Travellers who moved on while offline counted as arrived | An infinite `follow_ms` |

One random file failed because of the fabric: history pages on a 20 Mbit/s link all arrived after their timeouts, and the retries kept it so.
[Link backlog](link-backlog.md) has the fix. After it, six files that offer more than a link of 20 to 100 Mbit/s carries passed. With 2.5 times that overload, three passed,
two recovered after more than a minute, and one was still draining its reads when it was stopped after two minutes.

## Infinite follow times

A temporary log line gave the site of each editor's connection for every infinite `follow_ms`.

| runs | infinite | cause |
|---|---|---|
| 14 of `scenarios/faults`, of which `isolate`, `power-loss` and `destroy-and-restart` had any | 54 | A client was at its fallback site, or had been until less than 3 s before |
| The same | 2 | The users had arrived under 5 s before, 8 to 9 s after a restart of every node. Not traced |
| `power-loss` on a machine that was short of CPU | Dozens a run | In each traced case the owner was deferring the move because its links were congested |
| 24 runs with 1,605 measured moves, one fault each and 55 s without faults at the end | 2 | The editors' site had a stalled disk, so the document went to the next best site, and the move onward had to be paid for. It now returns at its next edit |

The rule stays as it is: the floor knows no faults.

## Twenty million stored documents

A checked history for each would not fit in the generators. So a stored document's content follows from the seed, and the bench rebuilds its
history only to load, probe or verify it. On two 8-core hosts with 200,000 each, loading took 5 minutes and verifying 3, both limited by CPU.
A host then used about 3.5 GB of disk and 10 GB of memory.

Without faults, at 1,700 edits/s on 27 nodes of one host with 23% steal, `workday` took 1,525 µs of node CPU an edit and `peak` 1,144.

Small runs of the two new scenarios found this:

| finding | cause | change |
|---|---|---|
| Clients that knew only a seed were still on another continent after a minute | They searched 5 s after the cluster's start, before the coordinates had converged, and trusted the result for 5 to 10 minutes | A node marks its sites as provisional for 30 s. Excess p90 fell from 86 to 13 ms at 9 sites, and from 52 to 21 at 43 |
| Four false failovers with seed 12 of `bad-day` | A restarted replica had waited 40 s for an isolated site, as the guarantees allow | The bench now allows for that |
| A first visit moves its document to the seed and back | The session opens there while the search runs | A session at a distant seed has no weight for 3 s |
