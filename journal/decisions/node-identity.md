# A node's identity

## Problem

Which process held a name, which failure domain a site had and which cluster a node belonged to all depended on who connected first.
An omitted `failure_domain` gave acks from one domain after a restart. An uninitialised cluster on a former seed's address joined production.
Several retries also gave up, or had timeouts without a limit.

## A superseded process

A process with an old disk and a process that a clone has replaced see the same thing: the cluster knows a higher start counter.
The first must rejoin without an operator. If the second did, the two would replace each other for ever.

1. **Always restart with a higher counter.** That is the endless exchange. Not built.
2. **The process dials its successor's address.** It is wrong when both advertise one name, or are partitioned from each other. Not built.
3. **The refusing peer probes the successor, and says whether it answered.** Chosen. Peers that reach different processes can still make them
   alternate, every few seconds. That is safe, because each takeover is an ordinary start from an old disk.

Raising the counter without a restart would save a wiped node one start. It is safe only while no peer has accepted the boot, so it
would be a second mechanism.

Three defects of the first version were found by tests:

- A dialler's first frame counted as acceptance, so a wiped node waited the 3 s that are meant for a process that has served.
- A process that knew a later boot than all its peers ignored their refusals as out of date, and never took over.
- A node believed any refusal from its own cluster. A removed node that had itself removed a member could keep that member from being ready.

## Joining a cluster

"Take the ID from the seeds" is not enough. At `init` no seed has an ID yet, and all seeds may lose their disks together. Hence the three
cases in `membership/joiner.go`.

A seed without a cluster abstains. Counting it as a vote against would protect a new cluster that lists one production address by mistake.
But that cluster looks exactly like a new site whose nodes list each other and one old seed, and such a site would never join.

## Failure domains

The first registration wins. Letting a configured value always replace the default would be independent of order, but a typing mistake on one
new node would then exclude a whole running site. The configured value therefore wins only between concurrent registrations. Before the cluster
exists nothing is fixed, and `init` fails while running nodes disagree.

One case still depends on order: a site that joins later takes the value of its first node.

After an upgrade from disk format 2, a new node that started before the old nodes of its site could register another value, and exclude them.

| Option | Problem |
|---|---|
| Tell operators to add nodes only after the old ones have started | A mistake excludes a whole site |
| An old node's own value outranks a new node's | Until the old node starts, replicas are placed under the wrong value |
| Old nodes register the sites in their stored routing tables | A table may predate a correction, and would then exclude the site permanently |

The last two are combined, with a node's own value above that of a table. Its hello carries that rank, because a refused node delivers no
cluster state. A new node is now admitted with a wrong value only while no node that has its site in its table has started.

## Timeouts

| fault | before | change | after |
|---|---|---|---|
| A partition after RTTs of 12 s | Writes resumed 24.2 s after the heal | RTT estimates stop at 2 s and silence timeouts at 5 s | 0.4 s |
| A silent bulk connection | 4 s plus its largest frame at 256 KiB/s, so up to 10 minutes | The transport reports progress within a frame | 4 to 5 s |
| Rings that formed apart | Up to a minute | Seeds are dialled every 2 s | Under 10 s |
| Rolling restarts at new addresses | 6 to 9% of documents blocked | A boot's entry has its address | None in 8 rounds |
| `init` with the arbiter cut off | 47 of 100 names could not be created | The arbiter retries each member until it answers | 0 of 100 |

`TCP_USER_TIMEOUT` would not replace the progress reports, because a proxy that stops relaying still acknowledges what fits in its buffers.
