# A busy owner hands home shards over

## The problem

The voter that is nearest to a quorum owns a home shard. On the 303 sites, one node then owns 31 of the 1,024 shards, where an even share is 1.6. Creators in closed loops
all [gather at the slowest owner](../bugs/home-shard-collapse.md), so that node bounds the creations of the whole fleet.

## Options

| option | effect | verdict |
|---|---|---|
| Rotate the owner among the voters | A maximum of 9 shards, and 39 ms more for every creation | Rejected: it costs latency at all times for the sake of bulk loads |
| Spread a site's shards over its nodes | Divides the work of owners and followers by the site's nodes | Not built. Lookups and surveys expect a shard at the node whose range has its position, and the upgrade would copy most shards |
| A busy owner hands shards to the other voters, by a move without new members | Below | Chosen |

The simulator has 24 sites and 16 shards with the same five voters, all at a CPU slowdown of 60, and 200 creations in progress. In the first four rows the voters also
store some of the new documents. Each row is one run of 90 s.

| rule for a successor | creations a second, before and after | changes of owner |
|---|---|---|
| It has at most a quarter of the owner's delay | 95; 105 to 180 | 69, without an end |
| It also ends up with fewer commands than the owner keeps | 90; 72 to 157 | 49 |
| The same with numbers of shards, which a move changes at once | 82; 105 | 30 |
| No round while a handover is pending, and a round fills only a fifth of the difference | 82; 105 | 12, all in the first round |
| One more shard for each 8 s in which the owner stays busy (chosen) | 82; 135 | 33 |
| The last two rows' rule, if the voters store no documents | 109; 205 | 20 |

On real processes, 8 nodes loaded 25,000 documents on four cores, and one of them got an eighth of a core. With 242 shards it handed 16 over in each round, and the load took 18.5 s against 19.2 s
without this change. With 33 shards it kept 10, and the load took 28 s against 25.5 s. These single runs on a busy machine show that the mechanism works and loses nothing, but no gain: the other nodes had no idle core either.

The random simulator seldom has a busy owner. A build without the thresholds, which handed shards over in every round, had 2,894 handovers among the faults of 400 seeds, and no violation.

## Wrong guesses

- **Delay would show who has spare capacity.** A closed loop queues at one node, and another at 90% of its capacity has no delay. It took shards, became the bottleneck, and returned them.
- **Counts of commands would be a better measure than counts of shards.** They are a round old, so a successor kept looking idle, and the owner gave away all 16.
- **The gain would be fivefold.** A follower costs about half as much as the owner at these low rates, at which entries share no frames or syncs.

The return waits while the shard's log grows at least half as fast as in its best 30 s since the move. A fixed time would either return shards into the same load, or keep a slow owner long after it.

## What stands in the way

A site's shards are all on one of its nodes, and a node is a voter for five consecutive arcs of the ring. The busiest five voters therefore still bound the fleet's creations.

## Uneven followers of documents

An ack waits only for the nearest follower, so the third replica could go to any site that is a little farther. This calculation has the workday's 303 sites and their shares of users, with each document at its users' site.

| choice of the third replica | busiest sites, in % of the documents | mean RTT added to it |
|---|---|---|
| The nearest site in a third failure domain, as now | Monterrey 8.0, Guadalajara 6.9, Mexico City 5.9 | |
| By hash, among those at most 5 ms farther | Monterrey 8.2, Guadalajara 7.1, Mexico City 5.6 | 1.7 ms |
| By hash, within 10 ms | Guadalajara 7.2, Mexico City 5.3, Izmir 4.9 | 4.2 ms |
| The least loaded within 10 ms | Guadalajara 6.9, Mexico City 5.0, Izmir 4.5 | 4.4 ms |
| The least loaded within 20 ms | The same | 7.2 ms |

Guadalajara is the nearest follower of Mexico City, so the maximum falls by 14% at most. Every ack would wait 4 ms longer while its nearest follower is down, and an owner would share its frames and its batches of repairs
among more peers. It is not built. More nodes at such sites do more.
