# A voter's transfer waits behind moves, and a document has no quorum

**Found by** a run of the busiest region on many hosts.

**Symptom.** A much-edited document failed over from a crashed site, whose voter then stayed behind for 150 s. The document was not writable while its other follower was paused, and for 69 s after that one lost its disk.

**Cause.** This is inferred from the logs and the code, because the run recorded no single transfer. The owner had 3,068 unfinished moves. A transfer to a voter took the priority of the document's pending move,
and each of its chunks waited behind all admitted moves in the scheduler. Whether a quorum needs a chunk was decided only when it was queued.

**Fix.** A transfer to a voter is always a repair. When a member's health changes, a waiting chunk that the quorum now needs is queued again above the rate limit. Admitted moves wait in [their own queue](../decisions/early-repairs.md#what-was-kept).

**Cost.** The abandoned request still takes its turn in the old queue.

**Tests.** `TestWaitingTransferIsPromotedWhenTheQuorumNeedsIt`, which took 13.7 s without the fix, and `TestStartedMovesDoNotWaitForAllAdmittedOnes`.
