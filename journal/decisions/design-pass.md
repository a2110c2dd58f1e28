# Reading and using the product as a newcomer

## Problem

The tests exercise what their authors expected. This pass looked for the rest: it followed an edit, a move and a failover
through the code, ran the documented examples with good and bad input, and compared the code's assumptions with its libraries.

## Bugs

Each has a regression test, except the two of `bivane backup`. [The independent check](independent-check.md) lists its own findings.

| found by | bug | fix |
|---|---|---|
| Comparing the two libraries | After a restore, a TypeScript session that had more edits than its document reported that it was synced | It ends with `history_lost` |
| `site remove`, then a restart of `bivane dev` | Every later start waited for the removed node to join | Any node's statistics name the removed ones, which stay down. The removed node itself may not know |
| A gzip body | It was acknowledged and stored undecoded | 400 `invalid_request` |
| 176 rewritten configuration, scenario and CSV files | One silent misread: an RTT matrix with its row names in the last column | The name column is searched for |
| A faults file with `paris` for `paris-1` | It was accepted and injected nothing | Unknown fields, nodes and sites are refused |
| Wrong arguments, a URL without a scheme, a swapped port | The messages named neither the flag nor the remedy | They do |
| Reading `etcd/raft` | A deposed leader panicked when a follower acknowledged an index beyond its log | It steps down |
| Reading | Deletion did not erase a copy that a transfer had replaced or abandoned | It does |
| 158 random scenario files | A link that was asked for more than its bandwidth [never recovered](link-backlog.md) | Its backlog is bounded in time |
| 36,000 clients on six nodes | They used up the [file descriptors](gateway-io.md#file-descriptors), and four nodes exited | The store has its own share |
| 180 stalled readers of a 50 MB snapshot | The node grew to 9.1 GB | A shared budget; 3.6 GB |
| Opening over 512 MiB on one connection | The client reconnected without end | The queue is written before the close |
| The slowest open of `faults/hung-disk` | A creation waited 5 s for a member's hung disk | It chooses another member |
| The slowest edit of a handover | Routers kept sending to the [retired owner](move-order.md) | They send to the move's target |
| Infinite `follow_ms` | A document that had avoided a stalled site did not return | It returns at its next edit |
| Reading the bench | After `620a779`, a fault counted only the documents on a site's first node, so recovery and repair figures omitted the others | All count; [six smaller bugs](bench-design.md) were fixed too |
| Following the operations guide | SIGHUP ended a node that was starting | It is handled from the start |
| Reading | A malformed maintenance call crashed the node, and a damaged PEM block silently dropped a key | Both are refused |
| Reading | The expiry metric ignored the authority, and editors at the target ended an operator's hold | Corrected |
| Reading | `bivane backup` failed on a document above 2 GiB, and could replace a file that appeared while it ran | 8-byte lengths, and a second check |

Reading also showed that key files were written by two functions, of which one did not sync. One function remains.

## Structure

| finding | change |
|---|---|
| A deletion or a commanded move polled every 20 ms for the end of another move | The migrator calls back |
| Fan-in counters, jittered backoff, the list of current configurations, the readiness test and the 405 answer stood two to four times | One function each. `Migrator.Reserve` keeps its counter, because it needs each node's index |
| `replica.go`, `ownership.go`, `clock.go` and `admin_server.go` had two jobs | `contacts.go`, `reads.go`, `lag.go` and `probes.go` |
| 115 `if` headers had a side effect, and 125 tuple assignments were long | Separate statements |
| About 130 names were one verb or a metaphor (`yield`, `applicant`, `paidUntil`), or named the removed `RawNode` loop | Renamed |

The last two were rewritten from the syntax tree, not by text search. A tuple was split only if no later part could read an
earlier target. In the protocol packages, every counter of 60 simulator seeds was the same before and after.

`deadcode -test` finds no unreachable function. A search for repeated runs of lines found little but imports and
declarations: each duplicate above was written differently each time, and only reading found it.

## Library assumptions

| library | assumption | compared with | result |
|---|---|---|---|
| gobwas/ws | The header is validated and the size limit applied before a payload is allocated; an end between fragments is an error | `wsutil.Reader.NextFrame` | Holds |
| y-websocket | Close codes 4400 to 4499 stop it; it reconnects after 30 s without a message | Its source | Holds |
| etcd/raft, Pebble | [Listed separately](library-assumptions.md) | Their source | One of Raft's did not hold |
| golang-jwt, crypto/tls, encoding/pem | How tokens, certificates and key files are validated | Their source | `pem.Decode` skips a damaged block |
| Pebble's `MemFS` | A crash image may be taken at any time | Its source, after the test suite hung | `Link` can deadlock with it, so the tests keep them apart |

## Fresh clone

At `e88ff56`, with empty Go and npm caches on 20 cores, `go run ./cmd/bivane dev` served writes after 41 s, and `make test` passed
in 571 s. A script then ran 54 groups of examples from the README and the docs in another fresh clone, with the caches that this had filled, and all passed.

- Loopback addresses stood in for the hosts of a deployment and of a benchmark. Prometheus was a real server.
- No systemd ran. The unit passed `systemd-analyze verify`, and its commands ran as an unprivileged user.
- The simulation, replay, audit and fuzzing examples were shortened, and `smoke.toml` stood in for the larger scenarios.
- In an earlier run of the long examples, the mutation tool was stopped after 9 of 27 planted bugs, and `model/check.sh -DMAX_LENGTH=3` reached
  its memory limit. That search then completed separately with 22 GB and no error, and the limit was raised.

## Left as it is

- `PUT /v1/docs/{id}` ignores a body. Refusing one would break clients that send `{}` with every request, so the API page says it.
- A blocked `write` to the log stops the whole process, because it bypasses the Go scheduler. Peers see a pause, which is
  safe. [Operations](../../docs/reference/node-resources.md#disk-failures) says so.
- `nonblocking.Yield` and the event loop's alarm both make Go poll the network. The first serves any goroutine, and the loop needs its alarm anyway.
- The Go client resends after a `client_seq_gap` for an overtaken append. That looked dead, but its random fault test fails without it.
- A viewer that receives nothing checks its connection every 10 s, which bounds its delay after a silent failure.
- Unauthenticated connections to the peer port can hold every handshake slot for 10 s each.
- Nodes trust authenticated peers: a negative Raft message type would panic.
- Every source file was read, apart from generated code, style sheets and most HTML. The tests were read only in part.
