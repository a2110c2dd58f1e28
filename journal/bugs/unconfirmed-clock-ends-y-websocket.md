# A node with an unconfirmed clock ended a y-websocket client that had a valid token

**Found by** a model acting as an independent tester, in its record of a fault run.

**Symptom.** A node started with its clock 2 h fast while a site was down. HTTP clients got 503, but y-websocket clients got 4401 `token_expired` and stopped reconnecting (SEC-8).

**Cause.** The handshake reported a refused token before the node's own health.

**Fix.** It reports the health first, as the other two protocols do.

**Cost.** A client with an invalid token learns of that only from a healthy node.

**Test.** `TestNodeThatCannotCheckTokensClosesWithARetryableCode` in `internal/gateway/yjsocket`.
