# A partial partition of an owner keeps its edits out of the feed

**Found by** an independent test. **Open.**

**Symptom.** An owner's site loses its links to the sites of the home shards, and keeps those to its followers. At a follower's node, appends, reads, listings and polls succeed,
yet 19 of 20 edits were missing from the feed after 45 s. The guide promises 30 s.

**Cause.** Only the owner publishes an open document (`visitReplica` in `duty/backlog.go`), and its router sends only to the shard's own voters. A failed publication is repeated, but causes neither a relay nor a handover.
A follower publishes a closed document, but only after `followerDelay`, which is a minute.

**No fix was tried.** These were considered:

| option | obstacle |
|---|---|
| Followers publish open documents too | A follower learns of a publication only from a later entry, so it would repeat those of healthy owners |
| The owner hands over after a failed publication | It cannot tell a cut link from a shard without a quorum, so such an outage would move every document of the shard, repeatedly |
| The owner publishes through a follower | The likeliest fix. A node without a replica forwards a request only along a newer record than its sender has, so this needs a new call between nodes |

**Test.** `TestChangeArrivesInTimeWhileItsOwnerCannotReachItsHomeShard`, which is expected to fail.
