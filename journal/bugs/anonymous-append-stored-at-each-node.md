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
A publication is lost if the owner changes before it has committed, and the edit can then be stored twice. So it can after `unavailable`, whose outcome is unknown.

**Tests.** `TestSlowAnonymousAppendIsStoredOnceAcrossNodes` and the two after it, in `internal/harness/simulation/http_attempt_cases_test.go`.
