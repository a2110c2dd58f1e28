# A standby connection, and failover for y-websocket

## Problem

A client that only listens noticed a silent node at its keepalive, after up to 2 s, and y-websocket only after 30 s. The bench saw neither, because `failover_ms` covered only acks.
A typist paid for its own timeout, a handshake and the fabric's timeout, one after the other.

## Decision

A client keeps an idle connection to another failure domain. The node there watches the client's node, and warns all its standbys. The client moves only if its own
ping has no answer either, because the two nodes may only have lost each other. y-websocket gets a WebSocket class that follows such a client.

## The trade

Thirteen faults, each at the site of its users, on 30 sites. Three alternating pairs of runs used 4 cores of a busy machine. Each cell has the p50, p90 and maximum in ms, as the median of the three runs.
The first row is one run. The maxima are at sites whose third replica is 50 to 100 ms away.

| | typists | listeners | y-websocket |
|---|---|---|---|
| 0.3.0, without the class | 202, 686, 1,200 | 464, 1,872, 2,011 | 1,436, 3,592, the whole pause |
| The class, without a standby | 178, 624, 960 | 471, 1,868, 2,001 | 536, 1,848, 1,888 |
| The class and a standby | 114, 538, 779 | 113, 538, 782 | 152, 618, 669 |

A client has two connections instead of one, and y-websocket three. Node CPU time for an edit was 2,367 to 2,621 µs without a standby and 2,453 to 2,648 with it. With 3,800 clients on 9 nodes, their mean
RSS rose from 160 to 168 MB. The class adds a handshake to an open, about 20 ms at a near site.

With 1% loss and doubled jitter, no document failed over and no edit was resent, at 330 and at 9,900 edits/s. At 39,500, which saturated the load generator, no document failed over and 8 of 2 million edits were resent.

## What failed

| first version | effect | now |
|---|---|---|
| The standby's node probed every 60 ms | 40% of all frames in a quiet cluster | A typist reports the silence, and probes come every 750 ms. Failovers were no slower |
| Every client of an isolated site took its standby at once | In `faults/reconnect-storm` the typists' p99 was 1,428 ms, against 616 and 580 without a standby | Idle clients wait for a paced warning: 772 and 514 ms |
| Each Go client had 6 hedged dials, in place of 16 for the process | 1,400 clients that connected together timed out each other's dials. 2,100 documents had not opened after 150 s, where they had taken 15 | 3 for each client, but only while the process has fewer than 256 handshakes in progress. They take 25 to 30 s with the extra connections |
| A listener pinged once after the warning | An isolated node still answers then, and listeners left up to 160 ms after the typists | Two more pings |

## Not built

- **Leaving on the warning alone.** A standby's node that has lost one link would take all clients from a healthy node.
- **Reporting a close to y-websocket.** It waits 200 ms before it reconnects, and drops the awareness states. The class calls `onopen` again instead.
- **Pings on the y-websocket connection.** They would save the third connection, but need a second copy of the liveness rules and of the choice of sites.

## A partial partition

A site that is cut off from only some others answers pings, and closes a provider's socket with `site_isolated`. The class did not pass that to its client, which has no session to hear it on, so the provider
reconnected to the same node until the heal: 26.5 s in a run where typists waited 0.1 s. The client now leaves the site, as it does for a session.

## The workday on 303 sites

One run with all these changes and [those of placement](two-region-tail.md) is in `docs/performance.md`. The run of 0.3.0 beside it is void for tails, because its host stalled for 5 s. It shows that
three seeds, and not the library, give most of the gain of a first visit: its median was 318 ms there and 299 here, against 840 with one seed.

The open's p99 of 816 ms misses its goal of 600, at a floor of 336. On 53 sites, where most links are open, travellers' opens were 33 ms above their floor at p99, and on 303 sites about 500.
So the cause is probably the dial and TCP's slow start on a cold link. No change was tried.

## The crash of a large site

On real machines, a site with 37,000 sessions crashed for 20 s. Its nearest neighbour had two nodes of 11,130 connections each. The p50 and p99 of the failover were 0.4 and 8.2 s for typists, 2.2 and 13 s
for listeners, and 46 and 79 s for y-websocket. The neighbour used 1.9 of its 2 cores for each node, 17% of that in TLS handshakes. The load generators of the crashed site were saturated too, so a part of the first two rows is theirs.

| cause | change |
|---|---|
| The WebSocket class kept its standby at the full node, and retried its own socket there until its site returned | A refused socket makes the client leave the node |
| All clients returned within 30 s, while the site needed 20 s to recover, and opens took 1 to 4.5 s | `Hello.is_loaded` postpones a return |
| A client that the neighbour had sent away avoided its own site too, for up to 10 minutes | It avoids only that site and the farther ones |
| One `Busy` notice kept a Go client from dialling a standby for 30 s, and each skipped attempt quadrupled the delay | It waits only while it delays its pings, without a backoff |
| A client whose idle delay ended before its paced warning dialled a new connection beside its standby | It asks the standby first, which answers at once |
| An idle node warned only 1,280 clients a second | The pause follows the node's delay |

`faults/listener-failover` showed the fourth cause. On four shared cores, 25 s after the opens, 361 of 1,008 clients took over their standby, and the others needed a handshake. With that change alone, 1,005 did.
The first guess had been the pace of the warnings, but the last two changes showed no gain without the fourth. The first three have tests, but no measurement of their own.

In one run each on those cores, the p99 fell from 774 to 263 ms for typists, from 1,263 to 519 for listeners, and from 1,327 to 337 for y-websocket. A quiet host has not confirmed this. Without the crash, but with 1% loss and
doubled jitter, the 1,006 clients had no false failover in 50 s.

TLS resumption was not built. It saves only the signature, and the key exchange, which is 7% of the 17%, remains. The clients also have no ticket from the site that they fail over to.
