# Late fragments of an earlier connection entered another request

**Found by** a model acting as an independent tester.

**Symptom.** A proxy delivered the rest of a reset peer connection while its successor carried another large request. The receiver joined parts of both, and panicked if their sizes differed.
With equal sizes, it stored and acknowledged an edit with 64 KiB of another document's edit. A stalled connection that drained late was enough. 6312968 has it too.

**Cause.** The receiver kept one payload for each peer and class, and checked only a fragment's offset.

**Fix.** Each connection has its own payloads. One connection carries all fragments of a request, in order.
Transfers had [a related bug](restarted-import-has-a-gap.md).

**Cost.** An abandoned payload keeps its memory beside that of the retry, until its connection closes.

**Test.** `TestLateFragmentsOfAnEarlierConnectionDoNotEnterAnotherRequest` in `internal/network/link`.
