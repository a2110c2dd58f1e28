# Prior work

What the design takes from earlier systems, what it changes, and why. Each section names the part of the
source that was read. The full papers were not available, so nothing here is a claim about their details.

## Koala

Read: the abstracts of Tato, Bertier and Tedeschi, [Designing Overlay Networks for Decentralized
Clouds](https://inria.hal.science/hal-01634409v1) (2017) and [Koala: Towards Lazy and Locality-Aware Overlays
for Decentralized Clouds](https://hal.inria.fr/hal-01938582) (2018).

Koala is an overlay for many small data centres. It is lazy, in that application traffic maintains it, and it
considers latency in each routing decision. Its authors report hop counts like Chord's at lower latency under
uniform traffic, and note that its performance depends on that traffic.

- **Taken:** a partial view at each node, routing that knows about sites, the latency-aware next hop, and upkeep
  that rides on other messages.
- **Changed:** our traffic is far from uniform, and route caches keep nearly all of it off the overlay, so it
  cannot build the table. A join therefore searches actively and then backs off
  ([overlay-upkeep.md](overlay-upkeep.md)). Ring neighbours have keepalives, because a ring must merge within the
  10 s of P5 even if nobody is typing. With 48 proximity links, the latency term of the next hop turned out to
  matter little ([overlay-routing.md](overlay-routing.md)).

## Vivaldi

Read: the overview in Serf's [Network Coordinates](https://www.serf.io/docs/internals/coordinates.html), and the
abstract of Ledlie, Gardner and Seltzer, *Network Coordinates in the Wild*.

Vivaldi treats measured RTTs as springs between nodes that start at the origin. Ledlie and colleagues found more
error, more triangle inequality violations and more churn in a live network than simulations had shown.

- **Taken:** the spring model, fed by messages that are sent anyway.
- **Changed:** a node relaxes all of its recent springs together, which needs far fewer samples
  ([coordinates.md](coordinates.md)). Because real RTTs do not embed, coordinates only make a shortlist, and
  measurements choose the replica sites.

## Forwarding addresses

Read: the abstracts of Fowler, *The Complexity of Using Forwarding Addresses for Decentralized Object Finding*
(PODC 1986), and of [Finding Mobile Objects in a Distributed
System](https://www.cs.auckland.ac.nz/~ewan/research/students/bebbington91.html).

Fowler bounds the cost of following an object's forwarding addresses. With path compression it is
O(log N / log(a/m)) for each access, where the object visits N hosts, has a accesses and makes m moves. The second
work names the method's weakness: a failure loses an address.

- **Taken:** a former owner keeps a pointer, and replies compress the path. A document has far more edits than
  moves, which is the cheap end of that bound.
- **Changed:** 5% of our sites fail each hour, so no chain may be the only way to a document; each has a replicated
  home shard. An amortised bound does not help the one user at the end of a long chain, so a request follows only
  strictly newer records, at most three times, and a new owner pushes its record.

## Akkio

Read: the abstract of Annamalai and others, [Sharding the Shards: Managing Datastore Locality at Scale with
Akkio](https://research.facebook.com/publications/sharding-the-shards-managing-datastore-locality-at-scale-with-akkio/)
(OSDI 2018), and the start of [a summary](https://blog.acolyer.org/2018/11/05/sharding-the-shards-managing-datastore-locality-at-scale-with-akkio/).

Akkio migrates small, application-defined units of data toward their accesses, because caches and full replication
serve data with few reads for each write badly. It reports up to 50% less latency and cross-datacentre traffic.

- **Taken:** the unit that moves is the unit of access locality, here a document, and the system decides when.
- **Changed:** Akkio is a layer between applications and existing stores. Here the document's owner decides, and a
  move is a change of its own Raft group. No separate service has to be reachable, and edits continue during the copy.

## Durable Objects

Read: Cloudflare's [Data location](https://developers.cloudflare.com/durable-objects/reference/data-location/)
page, in full, at commit `127d0ad` of `cloudflare/cloudflare-docs`.

A Durable Object is created near its first request, and requests from anywhere are forwarded to it. According to
that page it does not move afterwards, and an unrepresentative first request harms its latency.

- **Taken:** one named object at one location, created near its first user and reachable through any site.
- **Changed:** the owner follows the editors. The bench's `--placement static` is the policy without that.
