# Cheap opens

## Problem

After a fault, P5 needs every stored document to be writable in 10 s. An open, a first edit and a close took about 400 µs of CPU time on three
replicas. Each step loaded all three from the store and wrote them back, even if nothing had changed.

## Chosen

[Consensus](../../docs/internals/consensus.md#closed-documents) has the rules.

- **A closed follower answers a heartbeat from its metadata.** Its answer names the end of its log, so an owner that resumes its term sends no empty append.
  A document that is only read loads one replica, and writes nothing.
- **A close is one signal to each follower, without an answer.** A follower that misses it closes by its timeout.
- **The followers of an idle open document close.** They are about a third of its heap.
- **The replica's state holds the document's summary,** which saves a read of the store at each load.
- **Huge pages for the heap of a busy node.** A node touches each document rarely, so most accesses missed the TLB. A page fault may now wait for the
  kernel's compaction, and an idle node turns them off.

## Rejected

The shares come from profiles, and none of these was built.

| option | share of the CPU time | reason |
|---|---|---|
| Terms that are unique to a boot, so that a restarted node needs no election | 6% of a restart | The survey remains (I8), and it is a new rule for every election. |
| Followers that append while they are closed | 6% | A second path that writes the log. |
| One close notice for many documents | less | Frames already batch messages, and a notice could overtake its document's next append. |

## Results

`BenchmarkStoredLifecycle` in `test/cluster` gives the CPU time of three nodes for one of 40,000 documents, in µs. These are single runs on four cores of a
busy machine, which vary by 25%.

| build | open | first edit | close | restart and write |
|---|---|---|---|---|
| 9df7908d | 147 | 85 | 163 | 317 |
| Closed followers, one signal and the summary | 137 | 98 | 146 | 322 |
| With the resident catalog | 93 | 115 | 164 | 257 |
| No catch-up read at an open, and fewer cache misses in the catalog | 66 | 102 | 91 | 256 |
| With huge pages | 100 | 90 | 91 | 213 |
| With the change feed | 108 | 96 | 263 | 213 |
| With larger batches of publications, and the other changes since | 69 | 77 | 214 | 282 |
| The goal | 80 | 40 | 50 | |

The second row's gain is within the noise: the followers' loads only moved from the open to the first edit. The gain of huge pages was about 8% when
the profiles were normalized by unaffected functions, which these totals cannot show. A close with the feed publishes a summary, which the
replicas of a home shard apply, and commits a mark.

The feed first made `restart-stored` slower than before, at about 35 s. Its publisher sent about one summary in each request and underestimated its cost, so the
debt of the preload was paid during the recovery. With one deferred step at a time, batches grow under load: the reads of home shards fell from over 2 s to about 0.3 s
of the busiest loop's 12 s profile, and the scenario took about 25 s. The two runs had different hosts. The price is that the feed lags further on an overloaded node.
