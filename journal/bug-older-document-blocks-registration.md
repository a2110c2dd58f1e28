# An older live document blocks the registration of a newer one (open)

**Found by** a model acting as an independent tester, by reading the code. Another model reproduced it.

**Symptom.** Two revivals of a home shard each miss a creation of one ID, and a disk of the older document returns first. The newer one then serves without a registration.
If the older one has no quorum, `bivane status` counts the split as unavailable, and some nodes may not find the newer one. If it has a quorum, the ID has two owners.
By reading, a node with a tombstone of the newer one answers `deleted` in the same situation.

**Cause.** The shard takes no created group in place of a live one.

**Attempt.** A shard that takes any higher generation was built. It unregistered an older document that had acknowledged an edit since the second revival, and superseded replicas are erased.
The shard has the same record whether or not the document has served, because an append writes nothing there. A fix needs a new stored mark, or a new generation
before the first edit, which would end the sessions of every intact document in the shard.

**Mitigation.** Before such an older document is revived, restored or deleted as lost, every reachable node is asked for a newer group, which the next generation would erase.
If both have replicas, the document is `undecided`. If only the newer one has, `bivane revive --accept-data-loss` registers it.

**Cost.** One lookup at each node for each document that has lost its quorum and predates two revivals of its home shard.

**Tests.** `TestDocumentsThatTwoRevivalsMissedHaveOneOwner` is expected to fail. `TestRevivalOfAnOlderDocumentDoesNotEraseItsUnregisteredSuccessor` covers the mitigation.
