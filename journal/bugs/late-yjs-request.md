# A compaction or a Yjs update was answered after 6 to 9 s

**Found by** a model that ran the audit under faults.

**Symptom.** Behind a link delay of 3 s, `POST /yjs` on a document of two characters took 6.2 s, `PATCH /yjs` 9.4 s and a snapshot 7.4 s.

**Cause.** These requests read the document and then write, and each step had a deadline of its own.

**Fix.** The steps, and the waits for memory between them, share the request's deadline (`yjsocket/deadline.go`). No step starts after the answer.
An update is also no longer appended if its client has left since the read.

A second model tester found that this collapsed a burst of compactions on one core: each finished its work after 3 s, and its write was refused. 100 took 37 s instead of 13.
A write is now sent late if the node itself has spent 1.5 s on the request, and the same burst takes 10 s, with answers after up to 6.4 s (`TestFinishedWorkOfABusyNodeIsNotDiscardedAtTheDeadline`).

**Cost.** No step starts after 3 s. A node that always needs that long to read a document now refuses these requests, where it used to answer late.
If two round trips exceed the deadline, a `PATCH` or a compaction succeeds only when it is repeated, and a Yjs snapshot may never succeed at that node.

**Still open.** With a body or a document above 1 MiB or one page, each step keeps its own deadline, because a retry repeats all of the work. Continuing
it after a retryable answer was rejected:

- A `PATCH` has no fence. An attempt that continues could be stored long after its retry was refused (I11).
- A node cannot tell a retry from a new request. The result of an earlier compaction would claim that a later deletion is erased, and
  a new compaction for each retry would never be answered while the document is being edited.

**Tests.** `TestStepsOfAYjsRequestShareOneDeadline` and `TestUpdateIsNotAppendedAfterItsClientHasLeft`.
`TestYjsRequestOnALargeDocumentIsAnsweredWithinTheRequestTimeout` is expected to fail.

## Outcome

[One deadline](../decisions/one-deadline.md) has closed what was open here, and replaced the tests that were expected to fail.
