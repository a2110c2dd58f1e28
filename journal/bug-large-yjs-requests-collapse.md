# Concurrent requests on large Yjs documents almost all fail (open)

**Found by** a model acting as an independent tester, on separate processes. 6312968 has it too.

**Symptom.** Nine clients read, patched and compacted three documents of 104 MiB at one node. Of 114 requests 8 succeeded, and the others got 429 after up to 27 s (I10). One at a time, 29 of 32 succeeded.

**Cause.** The oldest request is exempt only from [the queue of histories](bug-concurrent-yjs-requests-exceed-memory.md). It still needs the memory budget,
and younger requests keep their partial histories there while they wait for the oldest. It gives up after 5 s, and discards its work.

No fix was tried. A waiting request could release its history as soon as the oldest one has to wait for the budget.

**Test.** `TestWaitingRequestDoesNotKeepMemoryFromTheOldest` is expected to fail. It shows the refusal with two reservations, and no documents.
