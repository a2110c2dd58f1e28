# Listing and the change feed

## Problem

A backend could not list a tenant's documents or learn which had changed, so it could not keep a search index. The fabric has no central directory, and editing must not depend on the feature.

## Options

| question | option | result |
|---|---|---|
| Where changes are collected | At the core sites, from the archive | Needs an archive, lags by its interval, and is a central directory |
| | At each owner | A consumer would have to ask every node, and follow moves |
| | At the home shards (chosen) | They already have every ID, and their number is fixed, so a cursor has a fixed size |
| A change's number | A counter in the shard | Diverges when a replica applies an entry again after a restart |
| | The log index (chosen) | The summaries of one entry share a number, so a page ends only between entries, and an entry has at most 32 |
| Whether a summary fits its document's registration | Checked when the entry is applied | Wrong: a replay sees a later registration, accepts what the first application ignored, and that replica then skips the retry |
| | Checked by the owner before it proposes (chosen) | Application depends on the stored summary alone |
| The cursor | A varint for each shard | Exceeds 6 KB from 2^28 entries |
| | Fixed-width differences from the lowest position (chosen) | Fits until positions differ by 2^34 |
| Revivals in the cursor | A generation for each revived shard | 5 KB more if all are revived |
| | A digest for each 32 shards (chosen) | 128 bytes. A revival repeats 32 shards instead of one |
| Summaries that a revival loses | Each node sends them with its claims | A follower whose log has a change and its watermark, both unapplied, sends an old summary and later counts the duty as done |
| | The revived shard reads each document once (chosen) | Needs no state in the documents, and the summaries hold its progress |
| A poll's reads | Confirmed by a quorum | Five times the messages, and a second round trip |
| | Unconfirmed (chosen) | A deposed owner has only fewer changes. Each answer names the shard's history, so one from before a revival is ignored |
| Waiting | Held at each shard | The router's deadline would end it every 4.5 s |
| | The gateway polls every 2 s (chosen) | No state at the shards |

A deletion used to be acknowledged before its home shard had it, so a listing right after it still had the ID. It now waits for the shard, but for at most 2 s, because a deletion must not depend on that.

It raised the median of `DELETE` from one commit to 118 ms, on 12 sites of three continents.

## Cost

One run of `BenchmarkListing` on a shared machine, for a tenant with 5,000 documents. A run beside a million documents did not finish loading in 240 s.

| | alone | beside 20,000 documents of another tenant |
|---|---|---|
| A page of 1,000 IDs: median, and CPU time on all nodes | 209 ms, 134 ms | 208 ms, 109 ms |
| An empty poll | 159 ms, 49 ms | 159 ms, 51 ms |

The feed first raised the CPU time of a close from 91 to 214 µs ([cheap opens](cheap-opens.md)). Its marks have since [left the log](duties.md). Each replica of a home shard also read the stored summary,
which was 14% of a close's profile. The shard's owner now resolves a batch before it proposes it, and the others only write. That takes a checkpoint with each entry, because such an entry must not be applied twice.

## Tests

Without the revived shard's reads, and without the cursor's reset, `TestFeedMissesNoChangeThatARevivedHomeShardHasLost` fails in its first and its second half.
