# A new request takes the result of an earlier, equal one

**Found by** an independent test. It is open, and 0.4.0 has both cases at the node that runs the earlier request.

**Symptoms.**

- A client's append of 70 KiB without `client_id` stayed unanswered, and was stored at seq 2. Another client got seq 3 for an edit, and then seq 2 for an append with the first client's body.
  The first client's repetition got seq 4. Each ack has its own edit, but the second client's edits are out of order. Since 0.4.1 this happens at any node.
- A `PATCH` got `in_progress` at one node, and `missing_yjs_dependency` at another. Its client stored the dependency and sent the update again, to the first node.
  That node answered with the refusal of its job. The next request succeeded.

**Cause.** A repetition after `in_progress` has the same bytes as a new request. For the append, no fix can exist: if the first client had sent that request,
the node would see the same messages, and would have to return seq 2 to store the edit once.

| option | why not |
|---|---|
| Never give a result to a request that arrives after a later edit | In a document that others edit, a slow append would be stored again by each repetition, and a slow refusal would never be answered |
| A token in `in_progress`, which the repetition returns | Clients that follow the documentation of 0.4.0 do not send it |
| Keep the missing IDs with a refusal, and check only those again | Not built. It needs a read of the state vector for each repetition, and does not cover `document_too_large` |

**Tests.** `TestNewAnonymousAppendFollowsTheEditsThatWereAcknowledgedBeforeIt` and `TestNewPatchIsNotRefusedAfterItsDependencyWasAcknowledged` are expected to fail.
