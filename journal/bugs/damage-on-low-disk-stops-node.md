# A damaged block on a nearly full disk stops the node

**Found by** a model acting as an independent tester.

**Symptom.** A node had 60 MiB free, and one flipped bit in a document of 100 MiB. Reading it stopped the node (DISK-3). After the restart the damaged replica was still a voter, and status showed no under-replicated document.

**Cause.** `quarantine.replaceSpan` copies the replica's intact keys without checking the free space, and records the damage only after that copy.

**Fix.** None was tried.

**Test.** `TestDamagedBlockOnANearlyFullDiskDoesNotStopTheStore` is expected to fail.

## Outcome

The copy uses the [reserve](../decisions/disk-reserve.md), and takes at most half of the free space. The keys beyond that count as lost, so their replica is quarantined too. The test passes.
