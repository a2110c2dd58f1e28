# The replication engine

## Problem

An average node sees 62 edits/s and stores 25,000 replicas, so the cost of an idle group decides the
scale. Stock Raft ticks every group, and a commit takes 8 messages.

## Choices

| question | options | choice and reason |
|---|---|---|
| Raft | `etcd/raft`; our own | At first the library's `RawNode`, because it was only 20% of the samples of `BenchmarkEdit`. That left out its allocations and conversions. Now our own rules with the library's flow control ([edit-path.md](edit-path.md)). |
| Leader liveness | CheckQuorum with ticks; link health | Link health. Without ticks CheckQuorum never fires, and its lease is gone after a follower is unloaded. A follower instead holds a pre-vote while it asks the leader, which also works after a reload. |
| Commit notices | send; drop | Dropped while no configuration or first entry is in flight: 8 messages become 4. `TestEditCostsOneRoundTripAndFourMessages` holds that. |
| Validation | when applying; when proposing | When proposing. The log then holds only accepted, numbered edits and is the document's storage. The price is that a refusal must wait for a ReadIndex. |
| Epoch in the ack of a retry | current; original | The original. With the current one, a client sees the epoch fall as seqs rise. Each split keeps one small record for each epoch that ordered an edit. |
| Index from peer to splits | stored index; scan of the metadata | The scan. Metadata is one key range, and a sweep reads it in slices of 64. An index would add writes to every configuration change and could disagree with the metadata. The catch-up queue and the duty to publish are derived in the same way. |
| Handover | `TransferLeader`; own `MsgTimeoutNow` | Our own. The library first waits a round trip for the successor's ack, and needs a timeout to end a lost transfer. |

## Wrong guesses

- A state transfer pinned its key to the bulk connection, so acks of the same document waited for that
  connection's dial: the longest wait in a move was 3.005 RTTs. Only messages that are large by accident pin now.
- I8 as first designed queried only voters. The spin model found two owners in one epoch through a demoted
  voter, which still answers votes. Recovery asks those too.
- A route token first seemed best as a location record. That would let a client make a node dial any address.
  It names a site.
