# Uploads that ranked as reads starved clients' reads

**Found by** an independent test of [the change that ranks them so](deletion-behind-other-uploads.md), before its release. Its parent commit did not have the first symptom, and had the second in 1 of 5 runs instead of all 5.

1. While 100 documents of 200 kB were deleted over an uplink of 16 Mbit/s, large reads of other documents at the archiver's site got `unavailable` until the deletions had ended.
   One tenant that alternated appends and version lists did the same to another tenant.
2. While 200 documents were deleted with a slow bucket, an archiver with `memory_mb = 256` refused its clients' reads as `overloaded`.

**Cause.** A read waits until the link's queue of the class Read is below 256 KiB, but up to 32 uploads joined that queue without waiting. At the archiver, they took all the memory that the class may have,
and more, because the estimate counted two of an object's three copies.

**Fix.** An upload joins that queue only if it has capacity which no read waits for, and otherwise the background queue (`selectCallQueue`). At the archiver it holds its memory in the class Move, which leaves two shares for reads,
and every write counts three copies. The class alone still failed 4 of 6 runs, and both changes none of 6.
The reads of the first case then took at most 0.8 s, and the deletions 11.3 s instead of 10.5 (single runs).

**Cost.** On a link that is full of reads or of awaited uploads, a further upload above 2 KiB waits behind the running background uploads again. Beside the flood of version lists, 2 of 10 deletions of the other tenant needed a retry,
as did 1 of 9 before uploads were ranked. An archiver that is short of memory runs a third fewer large writes at once.

**Tests.** `TestAwaitedUploadsOvertakeOthersWithoutStarvingReads` and `TestConcurrentDeletionsLeaveTheArchiverMemoryForReads`.
