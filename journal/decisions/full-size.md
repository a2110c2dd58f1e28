# The workday at full size

## Questions that need several machines

One 32-core machine carries about a twentieth of the workday with its clients, and cannot hold the stored documents.

1. **The busiest region at its true density.** Mexico City has 5% of the users, and Monterrey gets 8% of all replicas. Do two two-core nodes a site carry
   37,000 sessions and 800,000 replicas each, and how long does loading take there? That is 12.6% of the load on 18 edge sites, and it needs about 50 busy cores.
2. **The whole workday,** on 606 nodes: are the scenario's bounds met, and where does the time go? Then the bad day.
3. **The bad day at an eleventh,** before its full size: what does a continent's return break at the true density of connections and replicas? That needs about 60 busy cores, on hosts that stay under half their CPU.
4. **Is the hosts' steal the cost of waking an idle virtual processor?** The same hosts showed almost none under a constant load. A few hosts can tell, with and without polling in the idle loop.
5. **Both days again, on the release candidate,** and on the 96 of 120 hosts with the least steal in a short trial: did the fixes hold, and what remains without the worst hosts?
6. **The busiest region beyond its known load,** for 0.4.1: what breaks when a node with 800,000 replicas is wiped under the peak, and at two and four times the edit rate? One machine cannot hold its 2.5 million documents beside 94,000 connections. Each run needs 14 to 20 hosts.
7. **Both days on 0.4.1,** with the layout of question 5: was it the tenant limiter that broke P5, and where does the time go once writes rank above repairs?
8. **Why did three documents between Newark and an archiver stall for 30 s in that workday?** The 16 sites around that archiver, at their true density and with their backfill, need 10 hosts.
9. **Both days on the final code,** and the busiest region at eight times its edit rate, since four times broke nothing.

## Where the time goes

One run of `workday` at b66e130b, with seed 1: 303 sites, 624 nodes, 20,002,616 documents, 746,290 TLS connections and 150,182 edits a second for 300 s. It had real syncs, the feed, and
an archive on one SeaweedFS host, which was configured after the load (`--defer-archive`). The 96 hosts were 8-core virtual machines whose traffic passes through user-space tunnels.

A site had two nodes with two processors and `memory_mb = 3072`. The hosts allowed 20,000 open files a process and refused a higher limit, so a node held 10,435 WebSockets. Seven sites
therefore had more nodes: Mexico City, Istanbul, London, Newark and Las Vegas four, and Querétaro and Guadalajara six.

All 45,054,657 edits were acknowledged. The final check was stopped after 2.1 million documents, which had no lost, doubled or reordered edit.

| phase | limit | half of the hosts | 90% | last | nodes | clients | kernel and tunnels | steal | disk | idle | waiting for other hosts |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start and `init` | 3 s | 24 s | 24 s | 26 s | 6% | 0% | 6% | 11% | 0% | 69% | 7% |
| Load 20 million documents | 17 s | 443 s | 624 s | 853 s | 21% | 3% | 9% | 13% | 1% | 24% | 28% |
| Open 746,000 sessions, from each host's own start | 4 s | 11 s | 22 s | 109 s | 28% | 28% | 10% | 19% | 0% | 14% | |
| Warm up, run and drain | 320 s | 341 s | 348 s | 352 s | 26% | 15% | 10% | 18% | 2% | 27% | 2% |

The percentages divide the processors' time until 90% of the hosts had finished, from `/proc`. "Kernel and tunnels" is the cost of sending outside the processes: 679 GB during the load, and 364 GB during the run.

| request, ms | limit, p50 / p99 | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Ack | 14 / 178 | 34 | 2,020 | 31,808 |
| Delivery, above its floor | 0 | 36 | 1,748 | 31,616 |
| Open, above its floor | 0 | 60 | 4,624 | 77,568 |
| Typist's failover after the crash of Mexico City; the pause of Monterrey; the isolation of Riyadh | about 100; 290; 290 | 2,520; 215; 157 | 76,032; 5,968; 1,024 | |
| Node CPU for an edit, µs | 85 to 340 | 1,399 | | |

**The limits.** An ack's is the bench's floor: the distances, with the owner at the site of the lowest mean latency. The others are estimates. The start needs about ten round trips across the world. In the load, each of
Monterrey's nodes stores 800,000 replicas of about 4 KB, which takes 17 s at the 200 MB/s that these disks reached. The CPU time at the estimated floors of an open, an edit, a close and a registration, about 75 µs, would be 2 s
on 768 cores; the nodes took 5 ms for each document. An open needs about 1 ms for the handshake at each end, and the busiest host has 18,000. The [floors of an edit's CPU time](cpu-per-edit.md) are for a hot and a typical node.

**Where slow appends waited.** Of the time of the appends that took over 500 ms at their entry node, 32% was in its queue, 23% in routing and retries, 18% in the network, 8% in syncs, 7% in transfers, 6% in replication and 4% in the
owner's queue. These are the nodes' sampled [slow-request lines](../../docs/reference/status.md#slow-requests), weighted by the lines that each suppressed.

| CPU steal of a host | hosts | CPU use | solo editors' excess, p50 | p90 | p99 | sync p99 |
|---|---|---|---|---|---|---|
| Below 5% | 9 | 55% | 11 ms | 39 ms | 170 ms | 5 ms |
| 5 to 10% | 15 | 61% | 11 ms | 36 ms | 124 ms | 12 ms |
| 10 to 20% | 39 | 55% | 11 ms | 37 ms | 147 ms | 13 ms |
| 20 to 30% | 15 | 49% | 18 ms | 70 ms | 282 ms | 19 ms |
| Above 30% | 18 | 42% | 31 ms | 140 ms | 534 ms | 32 ms |

These are medians over the hosts. A host's replicas are often on another host, so even the first row includes others' steal.

### Why the last ones were last

| tail | cause | kind |
|---|---|---|
| Half of the hosts loaded nothing for three minutes | Every creation in the lower half of the key space piled up at `thessaloniki-1`, whose delay reached 9.7 s. It recovered only when it was paused by hand, and the other loaders were then throttled by hand. [The collapse](../bugs/home-shard-collapse.md) | Waiting for others |
| The last host of the load | That node is a follower for Istanbul's two nodes and its smaller neighbours, and shared 8 cores with them. Mexico City's hosts, which had 2.4 times the mean of documents, came next | More work |
| Acks of up to 127 s in Hong Kong, without a fault | Its host had 24% steal. The nodes judged by their CPU time that they were lightly loaded, and stayed on one processor at 0.3 to 0.5 cores with queues of seconds | A slower machine |
| 43,528 writes missed P5, by up to 276 s, nearly all around Mexico City | The probes share one token. Steal made the nodes' delay exceed 5 ms in most periods, so that tenant's limit stayed at 0.1 cores while the nodes used 0.5 of two | A fault, and waiting |
| Failover from Mexico City | 37,000 clients reconnect to two neighbours. Their hosts also ran those clients' handshakes, and one had 35% steal | A fault |
| 6,571 false failovers | Not traced. Hosts of every steal had some. The disks of one host's nodes stalled together, so pauses of whole virtual machines are a likely cause | A slower machine |

Seven acks came 5 ms sooner than their distance allows, which the bench reports as `single_domain_ack`. All were on one host, whose 95 concurrent probes had measured 5.8 ms to the others instead of about 1 ms, and the
emulation subtracts that. It now probes two hosts at a time. In the final check, about 40 y-websocket clients did not receive the last write within 10 s, because [their node was full](../bugs/late-y-websocket-deliveries.md).

## The busiest region after the fixes

The 18 sites around Mexico City ran once before the full size (1ae5e2fa, 12 hosts, 6% steal) and once after the fixes of its causes (87e7d95b, 14 hosts, 13% steal). Each had 2.5 million documents and 18,800 edits a second.
Querétaro had two nodes in the first and six in the second, so the failover gains are not the code's alone.

| | before | after |
|---|---|---|
| Ack p50, p99 and p99.9, ms | 33, 650 and 4,416 | 28, 544 and 2,824 |
| Failover p99 after Mexico City's crash: typists, listeners and y-websocket, s | 8.2, 13 and 79 | 5.3, 13 and 14 |
| Longest recovery; writes that missed P5 | 31 s; thousands | 12.4 s; 374 |
| A restarted node's start; then until it was ready | 5 to 8 s; 18 to 31 s | 9 to 16 s; 25 to 115 s |
| False failovers | 0 | 2,571 |
| Moves | 11,608 | 31,569 |
| Node CPU for an edit, µs | 1,525 | 1,365 |

The start, the false failovers and the moves are worse, and are the next leads. Mexico City's hosts had 17 and 13% steal instead of 1 and 13%, and ran the handshakes of their own reconnecting clients, so it is not known whether the start itself has become slower.
The false failovers that were printed all left Mexico City 10 to 20 s after the heal, while its nodes were still starting. 14,276 of the moves went from Guadalajara to Querétaro: clients now stay away from a site that is not ready,
and chose the next nearest. Steady-state p99 was 90 to 400 ms, against 75 to 100 before; the hosts with 23 to 29% steal held Guadalajara and Querétaro. No y-websocket client missed the final write.
[The later work](crowds.md) found the causes of the start and of those failovers.

## The first bad days

One run each, with seed 1, real syncs, the feed and the archive.

| | An eleventh (4b65043c) | Full size (56acb2be) |
|---|---|---|
| Hosts; their median CPU use and steal; the worst steal | 16; 37% and 13%; 31% | 96; 57% and 9%; 63% |
| Edits, all acknowledged | 2.5 million | 27 million |
| Documents that the final check read, with no loss | All 1.8 million | 2.8 million, when it was stopped |
| Writes that missed P5; the longest recovery | 0; 8.3 s | 34,202 of 339,000; 86 s |
| False failovers | 0 | 23,312 |
| Ack p99 of documents that no fault hit, ms | 191 | 11,104 |
| Ack p50 and p99 once the faults had settled, ms | 31 and 236 | 43 and 28,160 |
| Half of the hosts had loaded after; the last | 167 s; 321 s | 271 s; 765 s |

At full size, Europe's 59 sites were cut off for a minute. The storm took 20,000 more clients to Mexico City, which then crashed with 54,000.

| finding | cause | change |
|---|---|---|
| A node in Hong Kong panicked. That and the steal of its hosts fit about half of the false failovers | A site failed between two steps of a review | [Fixed](../bugs/site-fails-during-a-review.md) |
| The other false failovers that were printed came 4 to 9 s after Europe's return, on all continents | Nodes took their slowly returning links for a fault of their own | [Fixed](../bugs/bypassed-after-a-heal.md) |
| 46% of the writes that missed P5 were of Mexico City's hosts | Its clients and documents were still moving to and from two neighbours | [Typists reconnect first](crowds.md) |
| 44% were of the five hosts of Moscow, Istanbul and Manchester, which had 16 to 47% of their busy time stolen | Documents at the partition's border had a minute's backlog of edits | |
| Hong Kong's acks took minutes, also without a fault | Its two hosts had over 50% steal for the whole run, and were also the last to load | Hosts are screened before a run |

Loading no longer collapses, and the median host needs 271 s instead of 443. Both the windows for home shards and their handover are in that figure, and so is a layout that lowers the busiest host's share of documents from 2.4 to 1.8 times the mean.

**Steal is not the cost of waking.** Under a constant load on six of eight processors, 81 of those 96 hosts showed at most 4%, so we guessed that it came from halting. On 12 hosts with the workday's mix, the guests' idle loop
polled for two periods of 40 s and halted for three. Most hosts had 0 to 6% when they halted and 4 to 6% when they polled, and a host with 45 to 55% kept 33 to 45%. Ack p50 did not change. So the runs leave the hosts' settings alone.

## The release candidate

[Performance](../../docs/performance.md#workday) has the results of both days. Of 121 hosts, the 96 with under 13% steal in a trial of 45 s ran them, and the heaviest sites got the quietest. The screening halved the median steal, so the gains
below are those of the code, the layout and the hosts together. One host that had passed had up to 53% while it loaded the workday's documents, and was replaced for the bad day.

| | First workday | Second | First bad day | Second |
|---|---|---|---|---|
| Ack p50 and p99, ms; on a bad day, the p99 of documents that no fault hit | 34 and 2,020 | 23.5 and 240 | 11,104 | 396 |
| Writes that missed P5; the longest recovery, s | 43,528; 276 | 12,611; 25 | 34,202; 86 | 20,361; 27 |
| False failovers | 6,571 | 1 | 23,312 | 0 |
| Typists' failover p50 after Mexico City's crash, ms | 2,520 | 154 | 11,904 | 1,036 |
| Half of the hosts had loaded after; the last, s | 443; 853 | 273; 524 | 271; 765 | 267; 502 |

Where the second workday's time went, with the same limits and columns as [the first](#where-the-time-goes):

| phase | limit | half of the hosts | 90% | last | nodes | clients | kernel and tunnels | steal | disk | idle | waiting for other hosts |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start and `init` | 3 s | 23 s | 24 s | 25 s | 6% | 0% | 6% | 5% | 0% | 76% | 7% |
| Load 20 million documents | 17 s | 273 s | 322 s | 524 s | 32% | 5% | 17% | 6% | 1% | 23% | 15% |
| Open 747,000 sessions, from each host's own start | 4 s | 11 s | 17 s | 22 s | | | | | | | |
| Warm up, run and drain | 320 s | 326 s | 327 s | 328 s | 26% | 16% | 14% | 8% | 2% | 34% | 0% |

| tail | cause |
|---|---|
| The workday's writes that missed P5 | All followed the pause of Monterrey, whose two nodes follow 8% of the documents. The bench then wrote to 67,000 documents at once. Those nodes used 1.2 to 1.5 cores for over 40 s, and requests waited 1 to 2 s in the queues of Mexico City and San Antonio. A profile of one shows no single large item |
| The bad day's | 44% were of Mexico City's hosts. Most others were of the hosts of Moscow, Istanbul, Manchester and Madrid, at or near the partition's border |
| Two unavailable splits in each run | Not traced |

The bad day's final check wrote and read all 19.9 million documents at random sites in 460 s, and found no lost, doubled, reordered or stale edit.

Each host's CPU use and steal during the run, in percent and in the order of the hosts. The workday is first.

```text
 51/4  46/4  65/2  62/7 58/13  62/5  51/6 48/14  64/2  67/4  53/9  59/1 55/15 48/13  53/8  60/6
 52/6  49/2  58/4  56/5  56/5 55/14 43/25  50/8 47/27  61/3 47/16  49/3  61/4 55/19 51/26  54/4
 54/3  58/8  63/2 51/27  65/2  64/2  57/6  61/5  58/5  57/8  60/1  61/2 54/10  62/8  51/9 54/13
 50/3  50/4  65/4 53/25  35/9 37/13  58/9 50/11  37/5 39/11 58/12 60/13 58/10  55/7 54/12  55/4
 53/3  60/0  47/6 48/13  68/5  69/3  75/1  72/1  56/7  55/6  57/9 49/27  64/4  59/4 57/10  61/4
 57/5 54/20 54/19  67/4 64/16  59/1  66/5  66/3  62/3  61/3  69/4  69/5 57/10  59/4  63/3  63/6

 56/6 45/32  73/3  74/3  67/2  68/3 57/11  61/4  73/3  75/3  63/4  64/2  68/3 53/21  62/7  64/5
 61/4  58/7  61/3  63/6  67/8 62/20  60/2  54/9  59/3 68/15 53/17 52/17 64/10  61/8  71/3  65/9
 61/3  67/1 64/11  68/3  66/5  69/6  64/4  65/5 61/10  68/2 58/11  62/6 58/15  65/4  57/2  63/2
 41/4  41/6  68/2  67/3  39/1  41/6  69/1  67/2  59/5 51/16  59/4  61/2 57/22  59/2  58/3  67/3
 59/3  56/6  65/4  67/5  67/3  64/2  72/3 64/10  63/2 56/12 53/32  69/1  66/3 57/13  64/4  66/5
59/12  65/2  72/3  73/3  75/2  64/2  70/2  66/5  66/7  66/3  72/3  72/3 59/10  62/3  68/1  66/2
```

## Before the full size

| run | what it showed | change |
|---|---|---|
| The busiest region, first attempt | Host names in `--hosts` had stopped working, since nodes resolve a name before the emulated network sees it | The emulated network resolves nothing |
| The same, second | 500 documents a second on a host. 42% of a node's CPU was reads of absent keys: a home shard's values shared one Bloom filter key, so each read decoded a block of every table in level 0 | [Below](#reads-of-absent-keys) |
| The same, third | 1,400 a second at first, falling to 800. Level 0 grew to about 60 tables, because compactions yield to the event loop, which the deep level slows. One generator was refused for 30 s while others were served | Flushes in three parts |
| The same, fourth: 2.5 million documents, 18,800 edits a second, 12 hosts at 55% CPU and 6% steal | Loading took 369 s. Ack p50 was 26 ms without faults, against a floor of 14.5. After Mexico City's crash, y-websocket clients waited a median of 46 s at a neighbour that was full. Restarted nodes needed 5 to 8 s to start and 18 to 31 s more to recover. Adding the stored documents to the archive doubled the nodes' CPU time | Clients leave a node that refuses them; the archive's backfill is paced |
| Full size, first attempt | Hosts with 19 small sites were saturated by their home shards, every loader waited for those, and one gave up | The layout weighs nodes more, and hosts load in proportion to their documents |

### Reads of absent keys

| change | reads' share of the busiest node's CPU while it loads |
|---|---|
| None | 42% on the hosts |
| A shard's values are indexed by whole keys | 28% on one busy machine |
| Forwarding pointers are filtered in memory, and the cache grows with `memory_mb` | 12% there |
| Both, and only a shard's owner reads when it applies a creation | 22% on the hosts, with twice as many tables |
| Documents are flushed apart from the catalog and the shards | 13% on the hosts |

The filter's key is a function of the stored key, and older tables must keep theirs. Every release has drawn odd storage IDs, so even ones are free. The first rule, "any even ID", failed the test of the released
formats, whose synthetic stores have even IDs. The rule is now "even, and in the shards' own range". An in-memory filter for each shard was rejected: it needs a scan at each start, and does nothing for keys that exist.

## Release 0.4.1

The layout is that of the release candidate above, with the site map of Cloudflare's points of presence. Each user now has its own subject. The hosts were the 96 with the least steal of 112 to 138.
Each column is one run. 0.4.0 was not run again at this size, so the gains include that correction of the bench, and other hosts. [The smaller scenarios](recovery-scenarios.md) compare the releases under one bench, and
[the limiter](writes-before-repairs.md), [the failover](typists-first.md), [mass opens](mass-opens.md), [emptied disks](emptied-disks.md) and [the census](steady-tail.md) have each change's own gain.

| Workday | 0.4.0 | e6dd9c0e: the limiter and the failover | 34873ddb: all changes for speed | bound |
|---|---|---|---|---|
| Steal, median and most | 5% and 28% | 8% and 25% | 4.5% and 62% | |
| Longest recovery, s; the second longest | 25 | 31.7; 3.1 | 11.6; 4.7 | 10, **missed** |
| Writes that missed P5, of 163,000 | 12,611 | 1 | 1 | 0 |
| Ack p50, p99 and p99.9, ms | 23.5, 240, 1,216 | 20, 178, 351 | 20.5, 196, 475 | 20, 170, 400, **missed** |
| Typists' failover p99, ms | 3,016 | 754 | 844 | 800, met once |
| False failovers; unavailable splits | 1; 2 | 10; 0 | 282; 0 | 0, **missed**; 0 |
| Deletions, p90 and longest, s | | 28 and 157 | 3.4 and 26 | |
| Node CPU for an edit, µs | 1,328 | 1,181 | 1,291 | |

| Bad day | 0.4.0 | 4877d856, with [paced repairs](early-repairs.md) | 34873ddb | bound |
|---|---|---|---|---|
| Steal, median and most | 4% and 32% | 4% and 27% | 4% and 53% | |
| Longest recovery, s | 27 | 5.8 | 8.2 | 10 |
| Writes that missed P5, of 342,000 | 20,361 | 0 | 0 | 0 |
| Ack p99 of documents that no fault hit, ms | 396 | 242 | 400 | 250, **missed** by the later build |
| False failovers; unavailable splits | 0; 2 | 27; 0 | 19; 0 | 0, **missed**; 0 |
| Node CPU for an edit, µs | 1,531 | 1,361 | 1,508 | |

Every edit was acknowledged. The final check of the last bad day was stopped after 4.1 million documents, with no violation. That of the other three was stopped at its start. The two unavailable splits of 0.4.0 did not appear in these four runs, but [no cause was found](recovery-scenarios.md#the-unavailable-splits).

**The later build is worse in most rows, and these runs cannot say why.** Its nodes took 9 to 11% more CPU time for an edit, which may be the code or the hosts; on one machine that time [equals 0.4.0's](recovery-scenarios.md#results). Both of its days ran on one set of those, of which one had over 50% steal that the trial had not shown.
That host had Taipei and Manila on the workday, and an archiver on the bad day. The bad days also differ by the paced repairs, which were reverted because they leave documents with two voters for longer.
After 34873ddb, a tenant's wait for its share [stopped slowing background work](../bugs/feed-lags-behind-a-flood.md). No run at this size has that change.

Where the time of the workday at 34873ddb went, with the limits and columns of [the first](#where-the-time-goes):

| phase | limit | half of the hosts | 90% | last | nodes | clients | kernel and tunnels | steal | disk | idle | waiting for other hosts |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start and `init` | 3 s | 21 s | 21 s | 22 s | 6% | 0% | 6% | 2% | 0% | 79% | 7% |
| Load 20 million documents, 604 GB sent | 17 s | 248 s | 300 s | 362 s | 32% | 5% | 16% | 5% | 1% | 23% | 17% |
| Open 747,000 sessions, from each host's own start | 4 s | 9 s | 14 s | 24 s | | | | | | | |
| Warm up, run and drain, 415 GB sent | 320 s | 326 s | 327 s | 328 s | 25% | 14% | 13% | 7% | 2% | 38% | 0% |

An ack's floor is 14 ms at p50 and 178 ms at p99. Of the time of the appends that took over 500 ms, 28% was in the network, 20% in the entry node's queue, 13% in a share's queue, 8% in routing, 8% in syncs, 6% in transfers and 5% without an answer.
Most of the share's part was in the 10 s after a heal.

| why the last ones were last | cause | kind |
|---|---|---|
| The one write of each workday that missed P5, and the acks of 10 to 30 s | [A backlog of uploads filled an archiver's downlink](../bugs/uploads-block-an-archivers-links.md#still-open). It was the same document both times, and 9 of the first workday's 10 false failovers were between the same sites | Waiting for others |
| 265 of the second workday's false failovers | Los Angeles and San Jose were silent for up to a second at second 234. The first workday stalled in the same second, and its slowest ack then was of a document with hundreds of viewers there. A large paste to them is the likely cause. Whether it saturates the nodes or the hosts' tunnels was not traced | More work |
| The next slowest writes after a heal, 3 to 4.7 s | One tenant writes 59,000 documents, mostly through Querétaro. A third of that is its share's queue | More work |
| The bad day's, 5 to 8 s | Documents at the partition's border, whose edits have waited for a minute | A fault |
| Acks of 0.5 s without a fault | Mostly Taipei, Manila and Hong Kong, around the host with 62% steal | A slower machine |
| The last hosts of the load | They had 150,000 to 210,000 documents, which is below the mean, and about 10 to 38% steal | A slower machine |

Each host's CPU use and steal at 34873ddb, as above:

```text
 47/5 42/11  54/8  58/6  55/2  60/2  47/2 56/18  60/2 53/23  57/9 53/11 58/11 48/11  49/3  60/2
52/17  48/5  50/3  57/6  45/1  57/8  49/8  47/2  50/4  55/6 40/10 54/10  66/3  53/4  59/4  51/7
 45/8 64/10  54/4  60/4 63/14  73/2  56/1 49/27  57/4  50/3 49/12  57/4  50/1  57/2  50/2 27/62
 39/7  39/7  61/2  61/2  33/5 33/13  52/2  48/5  35/5 35/15  57/1  67/3 56/20  48/3  47/2 56/11
 46/9  47/4  50/7  45/1 55/19  61/8  71/1  69/2  49/5  46/3  52/9  56/1  56/2  55/7  54/8  53/4
 50/1  53/4  68/1  69/6  71/1  52/7  59/8  53/5 64/10  54/2  65/3  57/3  61/6  60/3  55/4  64/2

 49/2  55/1  68/8 69/10  64/3  64/1  57/4 65/13  67/0  69/1  59/4  58/0 67/10  62/2  56/2  68/1
 59/4  53/4  61/2  63/9  70/3  69/1  52/4  59/6 59/14  63/5  48/4 55/19  70/4  61/2  69/3 50/33
 50/9  67/7  64/6  65/2  75/6  74/3 62/10  59/5  60/2 57/18  57/5  56/2  55/5  59/2  51/4  59/5
 38/4  40/5 60/10  64/1 39/12  35/4  59/7  61/2  56/4 56/14  54/2  54/7  58/4  54/5  54/2  60/6
 52/3  55/8  60/4 60/10  57/2  58/3  70/7  62/3  58/3  58/1  67/3  65/1  60/2 53/10  60/2  66/2
 62/3  57/3  72/3  77/3  70/5  64/3 62/11 56/13 57/14  57/7  71/2  64/5 61/20 36/53 59/13  61/1
```

### The busiest region beyond its load

These are the 18 sites around Mexico City with 12.6% of the workday: 2.5 million documents, 94,000 connections and 52 nodes. Mexico City crashes at 30 s, and Monterrey is paused at 70 s. At 130 s one of Monterrey's two nodes, which
has about 800,000 replicas, restarts with an empty disk. `closed_probes` is 40,000, and `--rate-scale` multiplies the edits but not the connections. The later runs had the hosts that the full size had rejected.

| edits a second | build | hosts; steal, median and most | longest recovery, s | late writes | typists' failover p99, ms | ack p50 and p99, ms | repair p50 and p99, s | false failovers | most RSS, MB |
|---|---|---|---|---|---|---|---|---|---|
| 19,000 | 20075b2c, before the changes | 14; 5% and 14% | 32 | 6,971 | 3,344 | 35, 544 | 17, 141 | 225 | 2,295 |
| 38,000 | 20075b2c | 16; 1% and 21% | 69 | 3,727 | 2,696 | 37, 334 | 20, 145 | 0 | 2,651 |
| 38,000 | 4877d856 | 16; 13% and 32% | 4.4 | 0 | 976 | 39, 346 | 25, 71 | 180 | 2,256 |
| 76,000 | 4877d856 | 18; 6% and 20% | 2.5 | 0 | 1,022 | 39, 245 | 31, 91 | 1 | 2,644 |
| 151,000 | 34873ddb | 18; 5% and 18% | 15 | 5 | 4,144 | 102, 1,952 | 42, 159 | 42 | 2,912 |

Every edit was acknowledged. The first two runs verified 2.2 and 2.5 million documents without a loss; the others were stopped before that. In each run, between 0.1 and 1% of the sampled repairs had not ended when the bench stopped asking.

**It breaks at eight times the load,** by queueing and not by a collapse. Without a fault, acks took 80 ms at p50 and 2 to 3 s at p99, and the slow ones waited at one of Mexico City's nodes. Five writes missed P5 after the crash.
That row lacks one host, whose load generator had all its acks but had not finished 157 s after the end. That was not traced.

The first runs found [a voter's transfer behind moves](../bugs/voter-waits-behind-moves.md), and [a busy node that a status took for unreachable](../bugs/busy-node-counted-as-unreachable.md). Two things remain. A restarted node
was not ready for 40 s, so the next fault made its documents fail over. And after the faults, ack p50 stayed at 40 ms instead of 25 for over two minutes, because a busy node moves only about 20 documents a second back to their editors.

## What stands in the way

- **An archiver's downlink,** for P5 on the workday. [The options](../bugs/uploads-block-an-archivers-links.md#still-open) need the archiver to admit a few senders at a time.
- **Distance,** for the ack p99: the floor's own is 178 ms, and the quiet seconds have [164 to 172](steady-tail.md#what-stands-in-the-way).
- **The hosts.** Even with 5% steal at the median, the goal of 10 ms above the floor at p99 cannot be tested on them: the load generators alone lag by 15 ms at p99, and a sync takes 8 ms.
- **Uneven sites.** With two nodes for nearly every site, the few largest have ten times the median's work. Blaming their CPU for the late writes of 0.4.0 was a wrong guess: those waited in the tenant limiter.
- **Home shards are uneven.** A shard's voters are the next five sites on the ring, all shards of a site fall into one node's range, and the voter nearest to a quorum is the owner. By the map's distances, Geneva then owns 31 of
  the 1,024, Thessaloniki 24 and Bishkek 22, where an even share is 1.6 for each node. Creations are thus limited to about 33 times what one node registers, whatever the number of nodes. Rotating the owner trades that against
  the latency of every creation: among the voters within 20 ms of the best, the maximum is 26 for 4 ms more; within 50 ms, 20 for 12 ms; among all, 9 for 39 ms. None is built. A busy owner now [hands shards over](home-shard-owners.md), which needs neither trade.
- **Followers are uneven.** The two nearest failure domains get the replicas, so Monterrey has 1% of the users and 8% of the replicas. An ack waits only for the nearest, so the third replica could go to a less loaded site. [That gains little](home-shard-owners.md#uneven-followers-of-documents).
- **Loading is most of a run's cost.** The first workday took 320 core-hours, of which the load took 185. The second took 220 and 115. A node still spends 4 ms on each document.
