# A refused value blocks the stored draft of a subdocument's next instance

**Found by** a model that tested [the fix for reloaded subdocuments](reloaded-subdocument-lacks-edits.md), which caused it.

**Symptom.** A page sets a value that nodes refuse in a subdocument, reloads that, types, and closes. The typing stays in the store, and no client sends it (SAVED-2). Nothing is lost or called saved.

**Cause.** The next instance shows the earlier one's changes, and names their queue in `adoptedClientIds`. Its own queue is then only sent together with that one.

**Fix.** After the refusal, the sender decodes the queue, and uploads alone its first updates that delete only their own content. The node refuses those that depend on the earlier queue. The other updates still wait. Without the name, a deletion could [overtake the content that replaces it](yjs-change-overtakes-earlier-ones.md), which is worse.
Typing behind such a value waits in the same way without a reload.

A test in `yjs-background.test.ts` had required that an independent insertion waits, which is the opposite. It now uses a replacement of saved text.

**Test.** "an earlier instance of a subdocument has stored an invalid value" in `sdk/typescript/test/yjs-known-issues.test.ts`, and "does not overtake an earlier queue with an invalid value".
