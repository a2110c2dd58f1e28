# Concurrent cold reads through a relay never finished

**Found by** a model that tested [the fix of concurrent cold reads](cold-read-collapse.md). The previous release has the bug too.

**Symptom.** With the link between a site and the owner cut, 200 clients there each read their own document of 1 MiB over 100 Mbit/s. 183 never finished, and the relay's memory rose to 882 MiB.

**Cause.** The owner sent 512 KiB for each read whenever its own link to the relay had capacity. The relay queued these responses for its slower link without a bound. Once that queue exceeded 4.5 s, each response arrived after its call had ended, and each retry added another.

**Fix.** At the relay, a page waits for capacity for half of its request's remaining time, and is then replaced by `overloaded`. All 200 reads now finish within 20 s, of which the data needs 17.

**Cost.** A refused page has crossed the link from the owner to the relay in vain. Such reads have no order, so one can be refused several times.

**Very slow links.** A second model tester showed that four reads never finished through a link of 1 Mbit/s, where one page of 512 KiB takes nearly the whole deadline. The link was also
full without them. A cluster of four sites never counted as congested, which needed four other failure domains, so its nodes suspected each other, and each suspicion caused more comparisons
and elections. Three changes fixed that. Each row lacks one of them. The data needs 20 s.

| build | reads finished within a minute | last one, s | suspicions in 2 minutes |
|---|---|---|---|
| With all three | 4 | 24 | 16 |
| Without congestion at two or three failure domains | 0 | | 587 |
| Without pacing repairs, moves and background work by the link delay | 4 | 38 | 24 |
| Without the relay streaming from its own replica | 0 | | 16 |

Lowering the least rate of the uplink from 2 to 0.25 Mbit/s finished no read. Streaming costs a relayed read above 12 KiB one more round trip to the relay.

**Tests.** `TestConcurrentColdReadsFinishThroughARelay` and `TestColdReadsFinishThroughAVerySlowRelay` in `internal/node/fabric`.
