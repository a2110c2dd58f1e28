# Duties

## Problem

The archive and the change feed each have work that follows every change of a document. It must survive closes, moves, failovers and restarts, and no ack may wait for it.

## Options

| question | option | result |
|---|---|---|
| Where progress is kept | In a queue on the owner's disk | Lost with that disk, and a move would have to carry it |
| | At the archive or the home shard | A node could not tell what is pending without asking about each of its documents |
| | In the document's replicated state (chosen) | Every replica knows it, and it moves with the document |
| Its unit | A seq | Misses snapshots, flags and empty documents |
| | A history and a log index (chosen) | A revived or restored document has a new history, so its old marks lapse |
| How a mark is committed | In an entry of its own | One more consensus round for each upload |
| | In the next entry, or in its own at the close | One more entry for each close after a change, which loaded the followers again |
| | In the next entry, or not at all: the close notice carries it, and each replica keeps it in its metadata (chosen) | A mark is a fact about the archive or the home shard, so it needs no consensus. Only one that truncates the log has an entry |
| | Written into the document's state from the notice | Replicas would differ in replicated state, and a closed follower would have to be loaded |
| A closed document that the feed lacks | Wake its group, 256 a second | After a load of 200,000 documents, they kept being loaded for about 6 minutes |
| | Any replica publishes its checkpoint, and notifies the others (chosen) | A checkpoint is committed, and the shard keeps the highest log index. The same load settles within 25 s |
| The backlog | A map of up to 65,536 keys | Followers' items could fill it, and its order gave about one summary for each request |
| | Passes over the catalog, with 12 bytes in each entry (chosen) | No bound, and the order of the home shards gives full batches |
| The index of pending documents | A table of pending keys | A write with the first change, and a migration for existing documents |
| | A mask of settled duties in each checkpoint (chosen) | No write of its own. A missing mask means pending, so documents of earlier releases are backfilled without further code |

## Failures

- A batch of moves gives a closed replica a tail, which the backlog took for a pending duty. Its load then took the document out of the batch.
- In an outage of the archive, followers woke each pending closed document every minute. The delay now doubles.
- Edit times made the entries larger, and an existing test then showed that the sweep of client windows, at most 4,096 for each checkpoint, fell behind checkpoints of 20,000 edits. It now follows the number of edits.
