# The size of the heap

## Problem

With 5,000 Yjs documents and 12,500 clients, three nodes had 945 MiB resident, against 535 for Hocuspocus. The bound is 0.7 times that. The owner had
160 MB of live objects and 555 MiB resident. `GOGC=200` explains 480 of those. A collection did not return them: 354 MB of spans stayed in use, because
the objects that survived the clients' arrival lay between its garbage.

## Attempts

Each row is one run on a busy machine.

| headroom | resident MiB |
|---|---|
| 200% | 945 |
| A fixed 50% | 603 |
| What keeps the collector at 5% of the CPU time | 957. Connecting allocates fast, so it chose 200% exactly when that does lasting harm |
| The same, with 22% while the live heap grows | 822 |
| The same, with 50% headroom while it grows | 727. The last cycle of the burst gave 200% to the quiet time after it |
| The same, rising by at most 25 points for each cycle | Not measured here. A saturated node with 100,000 documents spent a quarter of its time collecting |
| 6%, measured again every 5 s, and with the small maps below | 550 |
| The same, [keeping the headroom of a saturated node](mass-opens.md), and never lowered to the present heap | 614 |

The last row is kept. Lowering the goal to the present heap had started collections on [one processor](one-processor.md). A fixed 50% is as small, but
makes a saturated node collect four times as often. The price is the collector's 6% of the CPU time, where 200% cost 1 to 4%, and more while the heap grows. Busy nodes of a full-size run had 10%.

**A saturated node** gives the collector 2% instead. At 12,500 keystrokes/s on one core, three alternating runs had a delivery p99 of 86, 82 and 54 ms with 6%, and 57, 43 and 48 ms with 2%.
The three nodes then had 290 and 350 MiB resident. `tools/jetstream-bench` with 1,000 documents showed no gain (111 to 118 thousand acks/s against 102 to 127), and took 685 MiB instead of 415. Memory at 1,000 keystrokes/s is unchanged.

With 5,000 documents, a collection takes the owner 220 to 260 ms of CPU time, which is a quarter of its core for 0.8 s. That sets the highest rate with a p99 below 50 ms. We suspected assists, and planned to start collections
early. But `gctrace` shows assists for only 1 to 3% of most cycles, so that was not built.

## Live objects

| change | gain |
|---|---|
| Slices instead of ten maps for each Yjs document and one for each client, and no timer or log in the feeds that need none | The owner's live heap fell from 160 to 143 MB |
| No channel, empty map or handshake secrets in an idle connection | 5,240 to 4,880 bytes for each of 8,000 idle TLS connections, against a bound of 5 KB |

## What stands in the way

The three live heaps add up to 240 MB, and the executable counts 35 MB in each process. That is already about the bound of 375 MiB, without any headroom.

An open native document with one session has 10.6 KB at its owner, against a bound of 4, and 1.7 KB at each follower once those have unloaded it. The owner's
three feeds have 1.9 KB, the replica with its state and progress 2.7, the split 1.7, the sessions 1.0, and the placement, routes and duties the rest. No
object is above a tenth of it. Reaching the bound means unloading the replica and the feeds of an idle document while its session stays open.

The same objects bound `tools/jetstream-bench` with 100,000 documents. On four cores that the load generator shared, an edit took 110 to 131 µs against
JetStream's 29, for 18,000 to 21,000 acks/s against 65,000. The collector had 15 to 25%, and no other function was above 3%. [The edit path](edit-path.md#the-regression-with-100000-documents) has the profile.
