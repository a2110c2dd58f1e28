# A provider refused a local deletion as half of a cache's change

**Found by** an independent test of [the check for gaps](cache-with-a-gap.md), which had caused it. No release has it.

**Symptom.** A `Y.Doc` had a pending insertion from a cache, and its user deleted text between `disconnect()` and `connect()`. The provider then reported `missing_yjs_dependency` for good, and neither sent nor stored the user's changes.

**Cause.** A new session took all deletions of its `Y.Doc` for a cache's.

**Fix.** The provider records the local deletions that it sees without a session, and the check omits them. It still cannot tell the origin of a deletion that precedes its construction.

**Cost.** One set of IDs for each such `Y.Doc`.

**Test.** "a local deletion without a session is not taken for half of a cache's change".
