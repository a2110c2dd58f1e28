# A synced y-websocket client stayed behind

A model acting as an independent tester found this.

**How it showed.** A client reported `synced` with 20 of 306,049 characters, and showed no later edit. It had reconnected after missing
4 MiB, or its cache had loaded just after the socket opened.

**Cause.** Both got the whole document in descending parts, which assume that the receiver has none of it. Yjs applied some early and kept
others pending under a dependency that no later message satisfied again.

**Fix.** The whole document is one message. The parts after a failed download hold only what the receiver's state vector lacks.
[The entry on divided updates](divided-yjs-update.md) has the options and the cost.

**Tests.** "each message leaves a state that the document had" in `tools/yjs-replay/test/downloads.test.ts`, and
`internal/format/yjs/test/division.test.ts`, which also requires that nothing stays pending.
