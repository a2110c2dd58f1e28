# A partial partition of an owner keeps its edits out of the feed

**Found by** an independent test.

**Symptom.** An owner's site loses its links to the sites of the home shards, and keeps those to its followers. At a follower's node, appends, reads, listings and polls succeed,
yet 19 of 20 edits were missing from the feed after 45 s. The guide promises 30 s.

**Cause.** Only the owner publishes an open document (`visitReplica` in `duty/backlog.go`), and its router sends only to the shard's own voters. A failed publication is repeated, but causes neither a relay nor a handover.
A follower publishes a closed document, but only after `followerDelay`, which is a minute.

**Fix.** After a publication has failed as unavailable, the owner has up to two of its followers route it, as a gateway would. The script then missed 0 of 20 edits.

| rejected option | obstacle |
|---|---|
| Followers publish open documents too | A follower learns of a publication only from a later entry, so it would repeat those of healthy owners |
| The owner hands over after a failed publication | It cannot tell a cut link from a shard without a quorum, so such an outage would move every document of the shard, repeatedly |

**Cost.** A home shard without a quorum gets three requests for each publication instead of one.

**Test.** `TestChangeArrivesInTimeWhileItsOwnerCannotReachItsHomeShard`.
