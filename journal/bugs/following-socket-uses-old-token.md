# y-websocket stopped after an outage that outlasted its token

**Found by** an independent test.

**Symptom.** With `createYjsWebSocketClass`, the provider got 4401 after the outage, although `provider.params` had a valid token.

**Cause.** The socket waits for a node without a limit, and then dials the URL of its construction.

**Fix.** If a socket that is over a second old is refused with 4401 before any message, it reports 1006. The provider then reconnects with its current token.

**Cost.** A token that really is invalid is reported one attempt later in that case.

**Test.** "a socket that has waited for a node" in `sdk/typescript/test/standby.test.ts`.
