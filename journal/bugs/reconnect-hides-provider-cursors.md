# A y-websocket client that reconnected lost the cursors of idle providers

A model acting as an independent tester found this.

**How it showed.** After a connection reset, the state of an idle `YjsProvider` was missing for 16 s.

**Cause.** y-websocket removes the others' states when it disconnects, and ignores them until their clocks rise. A node asks only its y-websocket clients for a renewal.

**Fix.** A provider renews its state 1 s after a new session has announced an awareness ID that it has seen before. Renewing for every new session would cost the square of the number of users.

**Test.** `sdk/typescript/test/yjs-awareness.test.ts`.
