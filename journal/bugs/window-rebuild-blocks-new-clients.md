# Rebuilding client windows blocked new clients for seconds

**Found by** a model that tested [the rebuild](expired-client-applied-twice.md), which had caused it.

**Symptom.** After an upgrade from disk format 3, the first new client of a document with a long log and forgotten clients waited for many seconds.

**Cause.** Each step read up to 1 MiB of the log, and waited for its own commit before the next one began. A step that exceeded that size was read again from 4,096 edits down.

**Fix.** The owner keeps its position in memory, runs a step each millisecond and proposes only those that find a window. A step adapts its edit count from the previous one. Whether a client has a window is decided again when the step is applied, because an earlier step may still be in the pipeline.

A document that 6312968 wrote, with a million edits of 100 bytes and replicas at three nearby sites, answered its first new client after 3.7 s, and now does after 1.1 s (one run each).

A later step also completes a window with its last `client_seq` without a subject, which was lost if the claim lay in another step. And an append with `refuses_alias` that overtook its predecessor got the terminal `client_expired`; it now finds a gap, like any session's.

**Cost.** The rebuild takes a step of the owner's event loop each millisecond until it ends.

**Test.** `TestRebuildOfALongLogTakesFewRoundTrips`, `TestRebuiltWindowKeepsSharedEditsOfAnEarlierStep` and `TestOvertakingAppendThatRefusesAliasFindsAGap`.
