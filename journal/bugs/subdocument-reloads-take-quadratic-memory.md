# Offline reloads of an edited subdocument take quadratic memory

**Found by** a model that tested [the fix for reloaded subdocuments](reloaded-subdocument-lacks-edits.md), which caused it.

**Symptom.** After 100 offline loads with 100 keys each, the heap was 269 MB instead of 12, and the reconnect blocked the page for 4 s on a busy host. `pendingCount` counts every copy of an update.

**Cause.** Each instance with typing stays until it is saved, and keeps the updates of all earlier ones.

**Fix.** None was tried. An earlier instance could end once a later one has its updates, but the later one would then have to own its stored queue, and to pass those updates on after a failure. A mistake there loses drafts.

**Test.** "a subdocument is edited and reloaded many times offline" in `sdk/typescript/test/yjs-known-issues.test.ts` is expected to fail.

## Outcome

Fixed by [a fixed subject and one hand-over](../decisions/store-hand-over.md).
