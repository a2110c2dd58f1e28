# The round trips of a creation

## Problem

A creation ran these steps in turn: a lookup in the home shard, a reservation at the followers, their prepare, the registration, a vote, a
commit and a confirmation. The home shard's five voters are anywhere on the planet, and its owner was the first on the ring.

## Changes

| change | what it removes |
|---|---|
| The prepare and the registration run beside the lookup. An explicit creation has no lookup. | A distant round trip |
| The followers' boot IDs come from the open links, and the prepare checks their capacity. | The reservation |
| A shard's owner is within 8 ms of the voter that is nearest to a quorum. | Part of the shard's commit |
| Each replica starts with its vote cast for the creator, which leads that term only in the boot that prepared it. | The vote: p50 21 to 10 ms, p99 196 to 98 ms from the registration to ownership |
| The registration answers an explicit creation. | The commit |
| A generated ID hashes to one of the shards that are fastest from the site. | Most of the registration: p50 215 to 64 or 94 ms in two runs |

`model/creation.pml` has the founding term and the creator's discard, and finds a counterexample without each of their conditions.

In replays on the 33 sites of one seed, the median open of a new document with a chosen ID went from 425 to 356 ms with the first three changes, which
were not measured apart. Its nodes had then seen 3,000 creations. After 12,000 they know nearly all their shards, and all changes give 290 ms, with a p99 of 836.
Of that, the prepare takes 21 ms, the registration 215 and the first commit 10. A read of the same shard over an open link also takes 215 ms, so the
registration is at its floor for voters that follow the ring.

Runs of real processes on one 8-core host were saturated, so there is no valid figure from them yet. Their best medians were 411 ms for
an open with a chosen ID, and 146 ms for a creation with a generated one.

## Generated IDs

A node that needs an ID surveys the shards, and keeps up to 16 that are within 10 ms of the fastest. Keeping all 1,024 records at every node
would have cost each of 2,400 nodes that many lookups, whether or not it generates IDs. One answer instead covers the shards of five sites. The
first ID of a node does not wait for the survey, so it is as slow as a chosen one.

A shard with more than 8 times the mean number of records, plus 1,024, gets no generated ID. Each node surveys again after 2,048 IDs, which bounds the overshoot.

With 33 sites the ring has only 33 sets of voters, and in that seed none has a quorum in East Asia: the best shard is 30 to 64 ms away in North
America and Europe, and 170 to 205 ms there. On 303 sites a replay gave a median of 66 ms.

## Costs and wrong guesses

- An editor's open of an existing document, of which the site has no record, now prepares three dormant replicas and discards them. A busy node skips that.
  The shard answers such an attempt without a log entry.
- A busy node at first also looked up explicit creations. Its goodput was then 163 a second against a capacity of 229.
- Handing a shard over because its owner had published an impairment made load cause work. An impairment now only prevents a handover to that site.
- Central sites own more shards than before, and remote sites none.
