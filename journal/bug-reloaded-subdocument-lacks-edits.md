# A reloaded subdocument lacked its own unsaved edits

**Found by** a model acting as an independent tester, in Chromium.

**Symptom.** A page edited a subdocument, unloaded it and loaded it again before the ack. The new instance was synced and empty in 17 of 20 runs, and an application
that then created its missing body overwrote the draft in 8. Offline, it showed an older stored draft, and what was typed into that was deleted at the sync.

**Cause.** The unloaded instance keeps its session and its queue in the store until it is saved. The new instance could therefore get those edits from neither.

**Fix.** The new instance applies the content of each earlier one that has unsaved changes, as it would a cache. Waiting for that one instead would never end offline, or after a refusal.
It then takes only that one's user's tokens. An instance with an ID conflict is not copied.

**Cost.** Both instances may send the unsaved changes, so the log can have them twice until a compaction. The content is the same.

**Test.** "a subdocument that is loaded again" in `sdk/typescript/test/yjs-synced.test.ts`.
