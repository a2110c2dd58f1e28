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

## What stands in the way

- **The hosts.** Even with 5% steal at the median, the goal of 10 ms above the floor at p99 cannot be tested on them: the load generators alone lag by 15 ms at p99, and a sync takes 8 ms.
- **The busiest nodes' CPU after a heal.** With two nodes for nearly every site, the few largest have ten times the median's work. No run has sized each site by its load.
- **Home shards are uneven.** A shard's voters are the next five sites on the ring, all shards of a site fall into one node's range, and the voter nearest to a quorum is the owner. By the map's distances, Geneva then owns 31 of
  the 1,024, Thessaloniki 24 and Bishkek 22, where an even share is 1.6 for each node. Creations are thus limited to about 33 times what one node registers, whatever the number of nodes. Rotating the owner trades that against
  the latency of every creation: among the voters within 20 ms of the best, the maximum is 26 for 4 ms more; within 50 ms, 20 for 12 ms; among all, 9 for 39 ms. None is built. A busy owner now [hands shards over](home-shard-owners.md), which needs neither trade.
- **Followers are uneven.** The two nearest failure domains get the replicas, so Monterrey has 1% of the users and 8% of the replicas. An ack waits only for the nearest, so the third replica could go to a less loaded site. [That gains little](home-shard-owners.md#uneven-followers-of-documents).
- **Loading is most of a run's cost.** The first workday took 320 core-hours, of which the load took 185. The second took 220 and 115. A node still spends 4 ms on each document.
