# One owner, whatever happens to old disks

## Problem

In the first release (4039bb0) a restarted replica asked the other voters of its own configuration whether it had forgotten anything.
That fails when those voters are obsolete, removed or rolled back, because nobody who is asked knows of the newer configuration. Three
sequences on real processes each gave a document two owners within the documented fault model. The simplest needs four sites, one crash, one
graceful removal and one old disk, and lost an acknowledged edit in 19 of 100 documents.

The same rule cost availability. A planned restart during another site's outage blocked documents until an operator acted, while
`/readyz` said 200.

## Options

| option | result |
|---|---|
| A lost voter is no answer | The model finds an obsolete owner in 6 steps, and one wiped disk blocks a group for good |
| A store that is detected as old becomes empty | An obsolete owner in 6 steps |
| Witnesses that track each node's disk position | Obsolete owners, a revived document, and groups that are blocked by a destroyed witness |
| Register a move only after its joint configuration, or exempt the replacement of one voter | An obsolete owner in 6 and in 8 steps |
| Always read the home shard | Safe, but a region that is cut off cannot recover a single crashed voter |
| Register first, and read the home shard unless all other voters are intact (chosen) | Holds in every search of `model/recovery`. [The manual](../../docs/internals/consensus.md#restarts) has the rules |

Each rule has a scripted test and a planted bug in `mutation/bugs.toml`. Every one of those bugs was planted and made a test fail.

## Choices that the model leaves open

**When a stopping node halts.** In the first model the halt, the token and the last write were one step. The code distributes the token while the
node still works, and then halts and writes in one turn. A holder that restarts in between refuses the token, and one that sees another boot
binds it to that boot, so this only adds refusals. It needs no halted state in the replicas: the node stops committing and sending.
The model's `early-tokens` option now checks this order, with any step between the token's delivery to each holder and the halt.

**A move that cannot register.** Abandoning it after a timeout would free its slot, unblock deletions and spare restarts the learners,
all with one rule. But a slow home shard would then make every move copy its state again for ever. So the move waits, and no new one starts
while the shard has committed nothing for 2 s. Letting every deletion abandon a move was tried first, and changed what a deletion does during a
healthy move, so only a stalled move yields.

**Naming the awaited node.** The wrong guess was that routers never reached the blocked replica. Mostly the owner was the cause: its
restarted follower's link was healthy, so it held requests until they timed out. The follower now sends the cause with its queries, and an
owner without another quorum steps down. The simulator found the idle form of this, in which a replaced owner kept its subscribers.

**`/readyz`.** It fails until every replica has recovered, because operators use it to pace restarts. After a power cycle with one site missing,
that can hold for every node of a small cluster, so load balancers get `?exclude=recovery`.

## The cost of a power cycle

Every replica then reads its home shard. On a separate 8-core host, the first complete version took 8.8 s against 5.8 in `faults/power-loss`, and
12.8 s against 11.6 in `power-loss-stored` on six hosts (one run each). The development machine was too busy for timings, so the causes
were found by counting in the simulator: all nodes lose power, each document then gets one edit, and the count covers 8 s.

| | first release | first version | cheaper reads | stored shard records |
|---|---|---|---|---|
| 48 nodes, 3,700 documents: frames | 80,000 | | 123,000 | 86,000 |
| overlay messages and lookups of shards | 14,000 | | 90,000 | 13,000 |
| simulated time until all are written | 0.74 s | 1.29 s | 1.28 s | 1.18 s |
| 6 nodes, 30,000 documents: simulated time | 0.57 s | 0.87 s | 0.78 s | 0.78 s |
| point reads of replica metadata | 77,000 | 135,000 | 137,000 | 53,000 |

- **Batches.** The sweep's window of 1,024 surveys holds about one key of each shard. A survey that waits for its read now gives up its slot,
  and batches leave at one a millisecond, so they grow only when many wait. Sweeping in shard order was not built: it would turn the
  scan of every ordinary restart into point reads.
- **A pacer that starved.** The common pacer runs its steps once in a turn and slows down with the node. On real nodes it sent as few as 7
  batches a second, and the last replica recovered after 14 s, against 4 s without any read. The reader now keeps its rate. The simulator has no CPU time, so only a
  log from real nodes showed this.
- **Lookups** cost more than the reads. About half of the overlay routes end at a site before the shard's position, which then asks
  its ring neighbours. Nodes now fetch the records of their replicas' home shards in the background and store them. The last column also
  has a metadata cache that covers the waiting surveys, which accounts for its last row.

### On separate hosts

These are the longest recoveries, in seconds, on otherwise idle 8-core VMs. Both scenarios missed P5 at this point.

| `destroy-and-restart`, where the removal comes 7 s after the heal | runs |
|---|---|
| First release | 8.1, 8.9, 8.1, 8.9 |
| With the changes above | 12.8, 13.0 |
| A running survey starts again when a member returns or is removed (a build with counters) | 11.6, 11.2, 11.1, 11.4 |
| `recovery_blocked` suggests a retry after 100 ms, not 1 s (chosen) | 11.8, 10.5, 10.1, 10.7, 10.2, 10.6 |

| `power-loss-stored` on six hosts | runs |
|---|---|
| First release | 8.9, 8.8 |
| These rules | 14.3, 14.6 |
| Without the home shard read, which is unsafe | 10.2, 9.7 |
| With the read, and a block cache of 128 MiB in place of 16 (not adopted) | 10.2, 10.5 |

That scenario writes to every document at once, so nearly every read is urgent and has about one key. The wrong guess was that their number
was the cost. On one host, a limit of 1,000, 500 and 250 reads a second for each node gave 14.0 to 15.5, 15.4 to 17.4 and 16.8 to 18.6 s, against
13.0 to 16.2 without one. A sweep with eight times larger slices changed nothing beyond the noise. The last row shows that most of the cost is
block cache misses.

On six sites that are continents apart, with three crashes and one wipe, the last document was writable after 7.5 to 8.0 s, against 3.1 to 3.4.
[recovery-time.md](recovery-time.md) has the causes, and the later work on all three cases.

## Replica leaks

Seed 17011591 of the first release left a replica behind. It had been replaced while still dormant, and was then started by the vote
request of another such replica. Its own answer from the home shard arrived just afterwards and was ignored, because it was no
longer dormant. No link failed later, so no comparison ever covered it. A replica that is unloaded without having seen any commit now
compares itself with its members.

The wider simulator found a second leak in about 1 of 400 seeds: an intact former voter whose fellow members were all wiped or removed. A comparison
that finds no quorum left now reads the home shard.

## Not solved

If an owner commits the end of a joint configuration and loses its disk before any other member learns of that commit, the others stay in
the joint configuration. If the outgoing voter is lost too, the old half has no quorum and the group needs `bivane revive`. No
acknowledged edit is lost. Ending this would mean using a configuration as soon as it is in the log, which the model does not cover.
The case is outside the fault bound: an outgoing voter counts until it has left the configuration, and two voters of the old half are in two failure domains.
