# Residency

## Problem

Placement followed the editors to any site. Nothing could keep a document in one jurisdiction, and its content also reached disks outside its replicas: retained copies, queued Yjs updates and the archive.

## Options

| question | option | result |
|---|---|---|
| Where labels are known | In the overlay's site descriptions | A node knows only some sites there, so it could neither find a distant eligible site nor tell that none exists |
| | One entry of the cluster state for each label and site (chosen) | Every node knows the candidates. The entry can be stale, and a site's nodes can differ during a change |
| Who enforces it | Each caller that chooses sites | Creation, moves, repair, return, drain, offload, revival and restore each choose, and a new caller would forget |
| | The callers choose, and the receiver of a replica checks its own labels (chosen) | A stale entry or a wrong caller costs a refusal, and no content is written |
| A Yjs client at an ineligible gateway | Keep the room in the gateway's memory, and send only a queue entry to an eligible node | Built first. The whole document stayed at that gateway for as long as a client had it open, which is a cache outside the label |
| | Proxy its socket to an eligible node (chosen) | Three more round trips to connect, and a long one for each awareness message |
| A cache at an ineligible node | None | A distant viewer could not be served by its own gateway |
| | In memory, until 2 s after its last use (chosen) | |
| A node loses a label | Drain its labelled replicas automatically | A typing error would move all of them, and they would lie on an ineligible node meanwhile |
| | Refuse to start (chosen) | The operator drains it first |
| The archive | Leave labelled documents out | They would have no history and no continuous backup |
| | One archive for each label, with its own archivers (chosen) | A label without one has no history, and never falls back to the common bucket |

## The proxy

| question | option | result |
|---|---|---|
| The path | The other node's client URL | Needs no code at the receiver, but that URL may be a load balancer's, nodes need not reach or trust it, and the emulation does not delay it |
| | Messages on the link | No handshake, but it needs its own flow control and loss detection, and downloads would share the queue of edits |
| | A TLS connection to the peer port for each client (chosen) | The kernel does the flow control, and no message touches an event loop |
| The unit | Bytes | Enough for y-websocket, but one Hocuspocus socket may have documents of several labels |
| | WebSocket messages (chosen) | One mechanism for both. A message is whole in the gateway's memory, under its budget, until the client has it |
| Hocuspocus's count of unsynced changes | The room's node classifies the updates | A provider sends its offline queue at the first message of *any* document, which that node has not seen, so it would acknowledge updates that the provider has not counted |
| | The client's node classifies them, and sends five bits with each (chosen) | |

As a check, a temporary patch sent every socket through a tunnel to its own node. The 37 tests with real Hocuspocus providers passed, and so did the Go tests of `gateway/yjs`, but for one that expects
429 where a proxy answers 503.

On four busy cores, with 48 real providers in America and Asia, a client synced in 0.64 to 1.4 s. When the node of their rooms was stopped, killed or paused, the longest delivery took 0.9, 1.3 and 1.9 s, and no
client lacked an edit afterwards. 5,000 idle proxied sockets took about 33 KB and two goroutines each at both nodes, and 4% of a core. The first version checked each tunnel's peer by itself four times a second; those of one peer now share a check.

A node asks for a document's label only once it knows that some document has a label which it lacks. A room that opens in the moment before that news ends when its first read shows the label,
and its unstored updates stay in memory.

## Failures

- Two paths built a new request for a creation and dropped its residency: the relay of a restore, and an HTTP append that runs as a job. Both created unlabelled documents, and the tests that search for the content found them.
- A label's entry had the site as its key and the failure domain as its value. At seed 533 a node with a wrong failure domain replaced it, and creations were refused for good. The key now has both.
- A new node has the cluster's ID a round trip before its version, and answered `upgrade_pending` meanwhile (seed 15). That answer is now retryable until the node has the cluster state. Having joined the overlay was not enough, because that times out (seed 1115262).
- The bench wrote `labels` into each node's file, which earlier releases refuse, so it could not compare them. It now sets the variable.

## Tests

Two of seven seeds of the simulator have labelled documents, and its monitor checks invariant I12. It finds the planted bug `reservation-omits-residency` at seed 1. `test/cluster/residency_test.go` searches the data directories of real nodes for the content.
