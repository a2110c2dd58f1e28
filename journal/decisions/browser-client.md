# The browser client: stored edits and liveness

## Pending edits across a reload

A user types offline and reloads, or has two tabs open. Each edit must still be applied once.

| Option | Result |
|---|---|
| Leave it to `y-indexeddb` | Rejected without a trial: it covers only Yjs, and knows nothing about acks. |
| One stored client ID for each browser | Rejected without a trial: two tabs would use one `client_seq` for different bytes. |
| Write to the store, then send | Rejected without a trial: it puts IndexedDB on the edit path. |
| A new ID for each session, with its queue under a Web Lock; a later session sends unlocked queues under their old IDs | Chosen. The owner's deduplication makes any replay safe, so the write can run beside the send. |

The first version used one transaction for each edit, with an explicit `commit()`. The guess was that
a committed transaction survives an unload. It does only if it has started: after a burst of 601 edits
and an immediate reload, Chromium had kept 516. Now the edits of one task are one record, and a write
that is unfinished at `pagehide` is copied to `localStorage`. All 601 return, and so do edits whose
transaction a test blocks for good. The two changes were made together, and only the copy is tested
alone.

A replay can be older than the owner's window of 256 edits, because deletions are lost in the same
way. `already_applied` therefore means "skip" for a restored edit, but stays terminal for a live one.

Median ack latency of 100 edits at the owner's site, in three alternating runs on a loaded machine:

| Client | ms |
|---|---|
| Node | 12.7, 13.3, 13.1 |
| Chromium, `store: null` | 14.6, 14.4, 14.4 |
| Chromium, IndexedDB | 15.8, 15.1, 14.8 |

The store costs 0.4 to 1.2 ms, so it is on by default.

## Who sends stored edits, and when

At first only the next session of the same document sent them, with whatever token it had. An edit
before `destroy()`, before a navigation or in a closed tab stayed in IndexedDB while the application was
online, and a second user of the browser profile published the first one's draft.

| Question | Options | Choice |
|---|---|---|
| When to look | A message between tabs cannot be sent by a tab that crashes. Waiting on every queue's lock needs to know the queues first | A connected client lists the unlocked queues every 2 s. A session takes precedence, so that its edits stay behind the restored ones |
| Whose they are | A store name for each user was the documented remedy, but not a default | The token's `sub`, stored with each batch |
| A page that is offline has no token | Treating its edits as nobody's publishes them as anybody. Showing the last user's drafts leaks them to the next one | Writes go to the last known subject and are corrected by the first token. Reads wait for a token or the `subject` option |
| Schema | Version 2 would be blocked by any open tab of the first release, which has no `versionchange` handler | Version 1 with optional fields. Old edits have no subject, and anyone sends them as before |
| Two clusters on one origin | A background sender would move one cluster's edits into the other | A queue names its client's first URL and its history ID, and one of them must match |
| A restore has lost the edits before a queue | It got `client_seq_gap` and was deleted. A random new client ID would duplicate edits after an interrupted attempt | A client ID that is a hash of the old one and the first `client_seq` |
| Conditional appends | A custom store or an old tab would drop the condition and apply the edit unconditionally | Still not stored |

The guess that Yjs updates need no deduplication, because they are idempotent, was wrong in one respect:
an edit just before `destroy()` was sent by the session and again from the store, and the log had it twice.
Stored updates now try their original IDs first.

Strict durability has no measurable cost, because the write runs beside the send. Median ack latency of 100
edits in Chromium, in three alternating runs on a heavily loaded machine, was 12.7, 10.9 and 12.4 ms without
a store, 12.0, 12.2 and 12.6 with default durability, and 11.8, 13.3 and 12.4 with strict.

## Liveness without byte counts

The Go library treats any received byte as progress. The WebSocket API delivers only whole messages,
so a large page on a slow link looks like a dead node, and Go's 300 ms would restart that download for
ever. The browser client therefore allows 2 s while it expects a page, and doubles the timeout when
silence recurs. The price is a slower failover during an open, and some repeated bytes: a 400 KB edit
and its echo at 500 KB/s, with a final read, took 3.1 s against 2.7 s in Go (one run each).

The timeout counts 100 ms timer intervals instead of reading the clock. A tab whose main thread was
blocked thus reads the waiting Pong before it decides.

## Differences from the Go library

The conformance tests cover what both libraries must do. Reading the two side by side found what they had missed:

| Case | The TypeScript library before | Now |
|---|---|---|
| The handshake took 2 s, as in a reconnect storm | Kept an RTT of 1 s, because a connection with prompt answers never pings. By its formula, silence took 1.3 s to detect | Pings at once and 1 to 2 s later. With simulated timers and a 10 ms RTT, detection takes 310 ms |
| A request meets `go_away` | Waited for that node's `retry_after_ms`, 1 to 2 s, although it had another connection | Waits only for its own backoff |
| The document becomes shorter during `readAll` | Repeated an empty read without end | Ends at the new last seq |
| A token or site name above 64 KiB | Sent it, and a node discards that without an answer if the connection has no session | Refuses it |

These differences remain:

- An expired token is retried without limit, and five times in Go. A user can sign in again while the page keeps its edits.
- A request does not retry `token_invalid`, since it has just called `getToken`.
- A snapshot upload learns of a silent node only from the keepalive, after about 12 s. Pings would queue behind the upload.

## What the demo's latency includes

The demo showed 25 to 35 ms where Node measured 11, on a machine with a load average of 140. The first
guess was the map's animation; without it the figure was 24 to 30 ms, and with the whole page hidden
23 to 26. Both editors share one main thread, which was busy half of the time, and their typing timers
fired together, so an ack waited behind the other editor's keystroke. The timers now alternate. That
change was not measured alone. The figure remains what the page sees, with no correction.

## Conditional append with a real editor

The `@codemirror/collab` example ran with one editor at 200 ms and four at 10 ms, each typing about
10 characters a second for 26 s. The plain variant was the same binary with the owner's reservations
disabled; the two ran side by side. Times are from a keystroke to its confirmation, in ms, for three runs.

| Owner | 200 ms editor, p50 | p99 | 10 ms editors, p50 | p99 |
|---|---|---|---|---|
| Plain compare-and-append | 13,365; 13,586; 13,435 | 26,103; 26,346; 26,182 | 79; 76; 71 | 349; 341; 331 |
| Reservations | 565; 569; 572 | 949; 981; 946 | 132; 127; 126 | 423; 401; 394 |

Without reservations the distant editor's first keystroke was confirmed only when the others stopped.
Fairness costs the nearby editors about 50 ms at the median. The example's test fails on the plain variant.

## Faults and turns in Chromium

One run each, on six sites of a busy machine. A `YjsProvider` in Chromium typed five times a second, and was given its site. Each fault at Paris lasted 40 s,
and a flapping one changed every 2 s. Without a fault, the ack p50 was 10 ms.

| case | owners | ack p50 / p99 in the fault, ms | back after |
|---|---|---|---|
| Links 100 ms slower | Paris | 110 / 111 | |
| The same, flapping | Paris | 11 / 111 | |
| A hung disk | Paris, London, Paris | 18 / 19 | 45 s |
| The same, flapping | Paris, London, Paris | 18 / 51 | 40 s |
| Turns of 20 s with Tokyo for 4 minutes, also with links that flap every 5 s | Paris, Amsterdam | | |
| Turns of 60 s for 4 minutes | Paris, Tokyo, Amsterdam | | |
