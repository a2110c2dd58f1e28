# An older live document blocked the registration of a newer one, and both served

**Found by** a model acting as an independent tester, by reading the code. Another model reproduced it.

**Symptom.** Two revivals of a home shard each miss a creation of one ID, and a disk of the older document returns first. The newer one then serves without a registration.
If the older one has no quorum, `bivane status` counts the split as unavailable, and some nodes may not find the newer one. If it has a quorum, the ID has two owners.
By reading, a node with a tombstone of the newer one answers `deleted` in the same situation.

**Cause.** The shard takes no created group in place of a live one.

**Attempt.** A shard that takes any higher generation was built. It unregistered an older document that had acknowledged an edit since the second revival, and superseded replicas are erased.
The shard has the same record whether or not the document has served, because an append writes nothing there. A fix needs a new stored mark, or a new generation
before the first edit, which would end the sessions of every intact document in the shard.

**Mitigation.** Before such an older document is revived, restored or deleted as lost, every reachable node is asked for a newer group.
If both have replicas, the document is `undecided`. If only the newer one has, `bivane revive --accept-data-loss` registers it.

**Fix.** Only the registered group serves, and the other one is kept.

- The shard's answer to a recovery or a reregistration includes the record of another group. If that does not supersede the replica, the node moves it to `TableUnregistered`.
  It then only answers queries, as a recovering replica does, so an inspection does not count it as lost. It returns to the catalog and recovers if the shard registers its group or frees the ID.
  Another group erases it only with a deletion. Leaving it in recovery was rejected, because its node would never be ready and could not hold the registered group.
- A router ignores a group's records once the shard has returned another group, because their versions may be higher. That includes tombstones.
- A group that the shard regained from a replica does not recover until every node has registered its documents. Otherwise it would serve beside a group whose nodes are cut off.
- A feed starts a new history at a page of another group, which ends the sessions of the suspended one.

**Cost.** One lookup at each node for each document that has lost its quorum and predates two revivals of its home shard.
The unregistered document's edits are unreadable and in no backup. Its nodes keep its bytes, and read the shard every 10 s for each such ID.
The registered document can move to those nodes, and must leave them before an operator unmounts its disks.
A batched read of a home shard has 9 more bytes for each key, and one more read of the store in a revived shard.
While a node is down after a revival, a regained document whose replicas restart together stays blocked. Disk format 4 has one more table.

**Tests.** `TestDocumentsThatTwoRevivalsMissedHaveOneOwner`, `TestPointersOfAnUnregisteredGroupDoNotHideTheRegisteredDocument` and
`TestReturnedDocumentWaitsForTheNodesOfAServingOneWithItsID` fail without the fix. `TestRevivalOfAnOlderDocumentDoesNotEraseItsUnregisteredSuccessor` covers the mitigation.
