# Each edit before an emoji retained a copy of the text after it

**Found by** a model acting as an independent tester, in [the fix for unpaired high surrogates](edit-after-unpaired-surrogate.md).

**Symptom.** 200 keystrokes before emoji in a pasted text of 1 MB retained 385 MiB instead of 11, also in an idle peer.

**Cause.** The provider restored the first code unit of each split even if it was intact. That made a new string, and the next split's left part retained all of it.

**Fix.** An unchanged code unit is not written.

**Cost.** None is known. Nothing was measured.

**Test.** "edits before emoji retain no copies of a large item" in `sdk/typescript/test/yjs-undo.test.ts`.
