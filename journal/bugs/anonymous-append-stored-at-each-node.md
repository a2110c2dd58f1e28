# A large append without `client_id` was stored by each node that its repetitions reached

**Found by** an independent test.

**Symptom.** Six nodes had 8 Mbit/s each. A client repeated an append of 4 MiB after each `in_progress`, at the next node. It got one ack after 29 s, and the document had 6 and 5 copies in two trials.

**Cause.** Only the table of jobs at one node related a repetition to its first attempt.

**Fix.** The document holds that relation too (`document/attempt_commands.go`). A request looks for an unanswered append with its hash, and uses that client ID, or takes its ack without sending the body.
It publishes its own ID after [3 s](slow-anonymous-append-loses-its-ack.md), and answers `in_progress` only if that has succeeded. The request that returns the ack first claims the entry in the log, so each ack has an edit of its own.

| option | why not |
|---|---|
| A client ID from the hash alone | Two clients with equal bodies would get two acks for one edit |
| A redirect or an error field with the ID | Clients that follow the documentation of 0.4.0 ignore it |
| Publish every append before its edit | Two more commits for each fast append, and concurrent equal appends would share entries |
| Answer a publication after its commit | That commit follows the slow edit's. The owner answers at once, and the command overtakes the edit on a link. Real nodes answered `unavailable` until it did |

**Cost.** An append above 64 KiB without `client_id` takes one more round trip to the owner, and one that needs over 3 s two more commits. The entries need cluster version 6.
The edit can be stored twice after `unavailable`, whose outcome is unknown.

**Tests.** `TestSlowAnonymousAppendIsStoredOnceAcrossNodes` and the two after it, in `internal/harness/simulation/http_attempt_cases_test.go`.

## A failure of the owner

A publication is lost if the owner fails before its commit. The first node's job then sent its edit to the next owner, and the repetition stored another. A search that a deposed owner had answered had the same effect.

The edit now names the epoch of its search. An owner of another epoch stores it only if it has the publication, and otherwise the request starts again. That costs nothing unless the owner changes.
The test is `TestAnonymousAppendIsStoredOnceIfItsOwnerFailsBeforeThePublicationCommits`.

## Still open

A follower may have the whole edit, and not the publication that follows it. The next owner then has the same log as if the edit had been acknowledged at once, and must give an equal request a new edit.
So one of the two answers needs a commit after the edit's. These were compared by reasoning:

| option | why not |
|---|---|
| Every ack waits for a claim | An append that takes 1.4 to 3 s would get a 503. An independent test has reported that as [a regression](slow-anonymous-append-loses-its-ack.md) |
| `in_progress` waits for the commit of the publication | The client gets `unavailable` instead, repeats the request all the same, and stores the same two edits |
| The edit's entry has the hash, and the next owner refuses an equal request once | The repetition after that refusal is the second edit |

`TestAnonymousAppendIsFoundIfOnlyItsPublicationIsLost` is expected to fail.
