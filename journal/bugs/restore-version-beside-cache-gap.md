# restoreVersion doubled content beside the gap of a cache

**Found by** an independent test of [the check for gaps](cache-with-a-gap.md), which no release has.

**Symptom.** A `Y.Doc` had half of a change from a cache, which deleted "plan". `restoreVersion` resolved, and the document had "planplan".

**Cause.** The revert was computed from the `Y.Doc`, whose deletion the provider never sends.

**Fix.** The call rejects with the provider's refusal, also with `yjs_id_conflict`.

**Cost.** The user must load a new `Y.Doc` first, as for any other change.

**Test.** "a restore is refused while the Y.Doc has half of a cache's change".
