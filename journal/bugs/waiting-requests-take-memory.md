# Queued native requests took a node's memory budget

**Found by** a model acting as an independent tester. No release has the bug.

**Symptom.** 16 connections each kept 8,000 reads of a document without a quorum pending. Their node refused large reads, editors and patches of healthy documents with `overloaded`.

**Cause.** [An attempt to keep reading such a connection](requests-stop-connection.md) held 6 KB for each queued request: 48 MiB for a connection, where the limit had been 1 MiB.

**Fix.** The queue is removed. The client libraries hold the excess, and a connection has at most 2 MiB of requests.

**Test.** `TestWaitingRequestsHoldLittleOfTheMemoryBudget` in `internal/gateway`.
