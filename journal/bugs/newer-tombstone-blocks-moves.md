# The tombstone of an unregistered newer document blocked moves of the registered one

**Found by** a model acting as an independent tester.

**Symptom.** [Two revivals each missed a creation](older-document-blocks-registration.md) of one ID, the newer document was deleted, and the older one was registered.
Every move to a node with the tombstone timed out.

**Cause.** A forwarding pointer of a higher generation refuses a transfer, and the registered group [displaced](equal-generations-after-upgrade.md) only one of an equal generation.

**Fix.** It also displaces another group's pointer of a higher generation, if the node had that generation before it read the home shard.

**Cost.** One read of the home shard for each transfer that such a pointer refuses, and one more stored pointer.

**Test.** `TestRegisteredGroupDisplacesATombstoneOfAHigherGeneration` fails without the fix.
