# A change was lost if its own listener unloaded the subdocument

**Found by** a model acting as an independent tester, in Chromium.

**Symptom.** An observer, a listener of `update` or the transaction itself called `destroy()` on the subdocument. The change was never stored (YJS-1). 6312968 stored it in the second case.

**Cause.** `Y.Doc.destroy` removes all listeners, so the provider never saw the transaction end.

**Fix.** If a `Y.Doc` is destroyed within a transaction, the provider compares all of it with the document once the transaction has ended.
A provider that is itself destroyed within a transaction queues the changes up to that call.

**Cost.** One scan of that `Y.Doc`.

**Test.** "a subdocument that its … unloads" and "a provider that is destroyed within a transaction" in `sdk/typescript/test/yjs-nested-changes.test.ts`.
