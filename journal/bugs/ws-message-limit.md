# A y-websocket client in Node never syncs a document above 100 MiB (open)

**Found by** a model acting as an independent tester. [The fix of divided updates](divided-yjs-update.md) caused it.

**Symptom.** With `ws` as its `WebSocketPolyfill`, a client of a 105 MiB document got "Max payload size exceeded" on each of 32 connections. 6312968 synced it in 8 s.

**Cause.** A sync step 2 is one message, and `ws` accepts at most 100 MiB by default.

**Attempt.** WebSocket fragments do not help, because the limit applies to the whole message. Several Yjs messages for every client that has failed were built for that fix, and
lost saved content, which is worse. The manual and the changelog show how to raise `maxPayload`.

**Test.** `tools/yjs-replay/test/message-limit.test.ts` checks that setting. Its case "a client with the default maxPayload syncs" is expected to fail.
