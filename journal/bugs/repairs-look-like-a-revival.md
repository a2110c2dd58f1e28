# Many repairs of a home shard looked like a revival

**Found by** an independent test.

**Symptom.** Once a home shard had used 1,000 replica IDs, its next owner announced a revival, with an order that no operator had signed. Peers refuse such an entry. It was found by reading the code.

**Cause.** A revival by 0.1.0 left only a gap of 1,000 in the replica IDs.

**Fix.** A shard of generation 0 without an earlier announcement makes none if its order would lack a required signature. Before the finalization, such a shard still makes the nodes report its documents once.

**Cost.** A revival by 0.1.0 goes unannounced if its shard has had no owner from the upgrade until the finalization.

**Test.** `TestHomeShardWithManyRepairsAnnouncesNoRevival`.
