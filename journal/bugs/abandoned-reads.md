# Reads whose clients had left blocked later reads

**Found by** a model that tested [the fix of concurrent cold reads](cold-read-collapse.md), which had caused it.

**Symptom.** 100 clients each asked once for their own document of 2 MiB at a node with a link of 10 Mbit/s, got 503, and left. A later read of 50 KiB there still got 503 after 123 s.

**Cause.** A queued transfer lasted for as long as its link made progress, whether or not anybody waited for it.

**Fix.** A read has a `Demand`, which its refusal or the closing of its session cancels. A transfer without demand ends after 5 s. The later read now takes 0.2 s.

The receiver delays its answer to a stream's keepalive until the next chunk or the end of the transfer. The sender thus learns of the end at once, with no further message. A router's stream to its gateway is demand too, so the end passes through both tiers.

**Cost.** A client that retries more than 5 s after a refusal loses its turn in the queue. Its transfer then continues from what has arrived. A first fix let a transfer that had begun run for a minute instead, and eight of those still blocked the link.

**Test.** `TestAbandonedReadsLeaveTheQueueOfTransfers` and `TestReadIsNotDelayedByAbandonedActiveTransfers` in `internal/node/fabric`.
