# A second offline reload with an outdated cache deleted a saved paragraph

**Found by** a model that tested [the fix for offline drafts](offline-reload-shows-old-draft.md), which had caused it.

**Symptom.** A user deleted one of a quotation's two paragraphs offline. The page's cache had only that one. The user reloaded, typed a character elsewhere, and reloaded again.
Tiptap then found the quotation empty and removed it, with the other paragraph, for everybody.

**Cause.** A page's first keystroke before the sync stores its whole cache in its queue. The deleted paragraph so looked like a draft, whose deletion need not wait. That
queue's hash also matched the cache, and released the first queue, whose author had seen more.

**Fix.** A hash releases only its own queue. A draft is only what a queue's own Yjs client has inserted, in that queue or an earlier one. Queues of the released
libraries name no client, so only the order applies to them.

**Cost.** One more number in a queue's metadata.

**Test.** "queue's copy of a cache releases no deletion" in `sdk/typescript/test/yjs-restored.test.ts`.
