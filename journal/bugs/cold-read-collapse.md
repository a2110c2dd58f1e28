# Concurrent cold reads filled a link and never finished

**Found by** a model acting as an independent tester. The previous release has the bug too.

**Symptom.** 200 clients each read their own document of 1 MiB at a node with a link of 100 Mbit/s, which needs 17 s. 64 finished. The other 136 retried in vain until the test ended after 90 s.

**Cause.** The link carried content that the receiver had stopped waiting for, in two ways.

- A sender serves 8 streams and queues the others. The receiver ended a transfer whose first chunk had not come in 5 s, and the sender learned that only after it had sent the document. Each retry joined the queue behind such streams.
- Each response held up to 12 KiB, outside any flow control. Once these exceeded 4.5 s of the link, each response missed its deadline, and its retry added another.

**Fix.** On a link with a backlog:

- A stream starts with an empty chunk, which overtakes the content. The receiver then keeps the transfer while any stream of that sender progresses. If the transfer has ended, the refusal removes the stream from the queue.
- A response holds no content, and so overtakes too. A whole document of up to 12 KiB stays in it, until the link's queue has 512 KiB.

The protocol is unchanged. The empty chunk alone fixed the tester's case, but left 562 of 600 reads of 64 KiB unfinished after 60 s at 10 Mbit/s. With both, all finished within 40 s, of which the data needs 31.

A message that cancels a stream was not built, because a receiver that has missed the response knows no stream to cancel.

**Cost.** One small call for each stream on a busy link. A small document waits behind the queued streams while the link's queue is that long. Responses of up to 2 KiB still have no flow control ([congestion collapse](congestion-collapse.md)).

**Test.** `TestConcurrentColdReadsFinishOnASlowLink` in `internal/node/fabric`.
