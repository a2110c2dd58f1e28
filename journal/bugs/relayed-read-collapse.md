# Concurrent cold reads through a relay never finished

**Found by** a model that tested [the fix of concurrent cold reads](cold-read-collapse.md). The previous release has the bug too.

**Symptom.** With the link between a site and the owner cut, 200 clients there each read their own document of 1 MiB over 100 Mbit/s. 183 never finished, and the relay's memory rose to 882 MiB.

**Cause.** The owner sent 512 KiB for each read whenever its own link to the relay had capacity. The relay queued these responses for its slower link without a bound. Once that queue exceeded 4.5 s, each response arrived after its call had ended, and each retry added another.

**Fix.** At the relay, a page waits for capacity for half of its request's remaining time, and is then replaced by `overloaded`. All 200 reads now finish within 20 s, of which the data needs 17.

**Cost.** A refused page has crossed the link from the owner to the relay in vain. Such reads have no order, so one can be refused several times.

**Still open.** A second model tester showed that four reads never finish through a link of 1 Mbit/s, where one page of 512 KiB takes nearly the whole deadline. A smaller
fixed page would only lower that rate, and cost round trips on every relayed read. A page size that adapts to the relay's link was not built. `TestColdReadsFinishThroughAVerySlowRelay` is expected to fail.

**Test.** `TestConcurrentColdReadsFinishThroughARelay` in `internal/node/fabric`.
