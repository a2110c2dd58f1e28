# Restoring a lost document under its ID

## Problem

When the nodes of all of a document's replicas were destroyed and removed, its home shard still named the dead group. Clients got
503 for ever, a deletion needed the missing owner, a restore could only use another ID, and every backup spent 15 s on the document and failed.

## Options

1. **Erase the record, and create the document again.** A reconnecting editor's append would create it first, empty, and caches
   would prefer the old record for its higher epoch. Not built.
2. **Keep the group ID and give it new members.** Two restores that race would prepare two groups with one ID, and any message from either would
   start both. Not built.
3. **A new group of the next generation, by compare-and-set at the home shard.** It is an ordinary creation whose expected
   record is the lost one and not nil. A deletion writes a tombstone in the same way. Chosen.

## Decisions

- **Every voter must be removed.** An empty disk is not enough, although it is for a revival, which has `--accept-data-loss`. A
  client's DELETE has no such flag, and three nodes that started without their mounts still have the data.
- **The remaining members are asked first.** The voters may have moved the document to their learners just before they were removed.
- **The router finds the loss,** after its read of the home shard has returned nothing newer. So every protocol can delete a lost document, and a
  backup learns of the loss without a timeout. The error stays retryable, so that clients keep their edits.
- **A restored document starts at epoch generation × 10⁹ + 1.** The first plan added the generation to route tokens, and a revival's gap of 1,000 to the epoch. But a
  record is published only when its configuration changes, while each opening of a closed document costs an epoch, so
  the true epoch can be any distance above the registered one. With epochs that never fall, tokens, subscriptions and released clients need no change.
- **A revival's compare-and-set is its publication.** The shard takes an update only for the registered group, and a single voter serves nobody until
  its repair is registered. Writing the raised generation first was rejected: if the survivor then refused, the shard would ignore the group's later records.
- **A revival waits for service.** With `replicas = 5` and fewer than five failure domains, repair used to find no five voters and
  left the single one. It now settles for three. With fewer than three domains the command names that cause.

## Known gaps

A home shard that has lost all five replicas cannot be replaced.
