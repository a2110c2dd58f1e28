# A Yjs update was stored after its refusal

**Found by** an independent test. The HTTP reference of 0.4.0 excluded it from I11.

**Symptom.** A `PATCH` of a replacement ran at a node whose links had 1.6 s of delay. Its repetition at another node got `missing_yjs_dependency`. The dependency was sent, and the first attempt was then stored, in 2 of 2 trials.

**Cause.** The gateway gives the refusal, from what it has read, so the owner logged no fence. The attempts also had nothing in common, because each generated a client ID.

**Fix.** `StoreUpdate`, which serves `PATCH` and native uploads, uses [the fence of refused appends](../decisions/late-attempts.md) with a hash of the body (`gateway/yjs/compaction/attempt.go`).

- An attempt takes the gateway's count at its start. A count from its read could already include the fence.
- The owner checks that count when it orders the edit, because a staged edit waits long after it has arrived.
- If the document has changed between the check and the fence, the gateway reads it again, and answers with a success if it has the update.
- A repetition that takes a job's refusal logs another fence. The entry of the first shows that no attempt has been accepted since, so the refusal stands while others edit.
- The client ID of a `PATCH` follows from that hash, so an attempt that outlasts a success adds no edit.
- A missing document has [its own rule](refusal-by-missing-document.md).

The first version put the document's seq in the 503. The gateway took that for a request to renew `known_seq`, and repeated the attempt until its deadline. Real nodes showed that.

**Cost.** A refusal takes one commit. The same body then gets one 503 at each other node. A node without a record of the document sends one more request, beside its read. A native upload needs a client ID of its own to omit its echo,
so its late attempt can still add an edit whose content the document has.

**Tests.** `TestRunningPatchHasNoEffectAfterItsRepetitionIsRefused` and the four after it, in `internal/harness/simulation/http_attempt_cases_test.go`.
