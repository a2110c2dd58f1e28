# nginx repeated a write, and its first copy took effect later

A model acting as an independent tester found this.

**Symptom.** Behind `deploy/nginx.conf`, a node with slow links forwarded a snapshot and was killed. The call succeeded, and so did a second
snapshot for the same seq. A later read returned the first snapshot again.

**Cause.** By default, nginx resends a `PUT` or `DELETE` to the next node after an error, unless it has streamed the body. The copy still had
`is_retry=false`, so it did not raise the fence count. A `PUT` or `DELETE` of a document was repeated too.

**Fix.** nginx passes a `POST` to the next node only if it has sent nothing. The public server now forwards each write as a `POST` to a second
server on loopback, which restores the method with `proxy_method`. The client gets 502, and repeats the request with its fence.

| Rejected option | Reason |
|---|---|
| `proxy_next_upstream off` | A refused connection would also get 502, so plain HTTP clients would see every dead node. |
| Raising the fence count with every snapshot | It would not cover a repeated `DELETE`. |

**Cost.** Operators must install the new file, which needs one loopback port. Each HTTP write takes one more loopback connection. The median of
3,000 requests that a node refuses at once was 0.64 ms before and 0.61 ms after, and one 100 MB snapshot took 2.7 and 2.8 s. A plain client now
gets 502 for a `PUT` or `DELETE` whose node fails after nginx has sent it.

**Test.** `sdk/typescript/test/load-balancer-faults.test.ts`. Without the fix, "is not repeated after a node has received it" fails for every `PUT` and `DELETE`.
