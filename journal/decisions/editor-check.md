# An independent check of the layer between editors and the fabric

## Method

The check was made without having written the gateways, the libraries or the CLI. It used a cluster of five sites with tokens, through
y-websocket 1.5, 2.1, 3.0 and 3.1, `YjsProvider`, HTTP and the CLI, with other inputs than those of the tests: deleted map values, attributes
and nested types; versions of nested maps; 9 MB of binary array elements with undo and redo; a viewer's 6 MB change and 5 MB awareness;
clients without an awareness state; 15 misleading HTTP requests and 16 unusual tokens. The Go library was read, and run through the conformance suite.
The machine had a load of 80 to 220 on 32 cores, so every time is noisy.

## Faults found

| Input | Result | Now |
|---|---|---|
| `YjsProvider` pastes 5 MB at 1 Mbit/s, and then types | Saved after 80.6 s, on 4 connections. The keystroke's ack waited behind the download of the paste | 41.2 s on 1. The upload uses the WebSocket, and its author receives the edit without data |
| A read directly after the last writer has left, or after its node has crashed | Deleted text | The reader's node compacts first |
| The same in a document whose first edit came over HTTP | Deleted text, also with that fix | A flag records that a Yjs client has written |
| A job writes a snapshot from `Y.mergeUpdates` | Deleted text for every later reader | The node discards it |
| A Go session's backlog outlasts its token on a slow link | Terminal `token_expired` | After a refusal, edits wait for `Opened` |
| A library repeats a snapshot or a move | The first copy could replace a later one | Each attempt carries the fence count |
| A paused node resumes after its HTTP client has timed out | It ran the request | It drops the request |
| `aud: []` | Accepted | Refused |
| A page from a forbidden origin | y-websocket's own backoff, which ends at 2.5 s | 4 connections in 25 s |
| An append with a gap or a condition, to a missing document | 409, and the document existed | Nothing is created |
| More than 1 MiB of presence | Dropped silently | 4 MiB, and then a refusal |
| Token keys without a certificate, off loopback | Tokens in plain text | The node does not start |

The other inputs behaved as documented. With every client, 5 MB at 1 Mbit/s and 80 ms took 40.3 to 41.4 s in either direction, on one connection.
y-websocket clients of each version send back what a real restore or revival has lost.

## Options

| Problem | Rejected | Chosen |
|---|---|---|
| Deleted text | Filtering a page changes the bytes of stored edits, and needs the whole document for each page. Compacting for every viewer would rewrite a popular document at each open | The owner marks a page when no editor is connected. Only then, and only if the page may hold deleted content, the gateway compacts and reads again |
| A repeated snapshot | Not repeating it breaks programs that rely on failover. A retry mark alone is not enough, because the first copy's gateway would stamp the new count | The client reads the count, and the gateway keeps it. It costs one more round trip for each snapshot and move |
| An abandoned request | The request's context ends only after a race with the handler. Refusing every half-closed connection breaks clients that close their sending side at once | The socket is closed, and had received nothing for 100 ms before or after the body was read. A check only afterwards missed a 600 kB body. This needs Linux |

## Compatibility

The first release's own TypeScript tests, which include the conformance suite for both of its libraries, ran against new nodes: 100 of 101 pass.
The other expects 4413 for a 20 MB paste, which is now stored. The released `bivane doc`, `status` and `backup` commands work.
The released `restore` reports a difference for a document with a snapshot, so the changelog asks for the new command.

## Changed tests

Each existing test of these layers is as strict as before, or differs by behaviour that the new rules demand.

| Test | Change | Judgement |
|---|---|---|
| `TestBadMessagesAreTerminalAndAffectNobodyElse`, `TestReadOnlyTokenCausesNoWrite`, both oversized pastes | Large changes, awareness and a viewer's change end no session | Demanded. Each removed case has a test of the opposite |
| `TestOfflineEditsAboveTheEditLimitAreSplit`, `TestSplitRespectsTheLimit` | One edit; parts that stay pending | Stricter, although the part sizes are larger |
| `TestSlowReaderUsesBoundedMemoryAndMissesNothing` | Compares whole documents instead of the fast reader's single messages | Demanded by parts, with the same memory bound |
| `TestFragmentsMaySplitAMessageAnywhere`, the prefix in `auth_test.go` | No unknown fields; a prefix ends at a boundary | Demanded |
| `TestReviveAfterTwoDisksAreLost` | The session ends although nothing was lost | Follows from histories, and is in the changelog |
| `TestEveryFabricErrorHasItsStatus`, `TestPageSchemasMatch` | New codes; reserved fields are skipped | As strict |
| `TestPresenceIsRateLimitedAndBounded` | This check raised its bound from 1 to 4 MiB, and made it require that each state is visible or refused | As strict for the new limit, according to [the independent check](independent-check.md) |

## What remains

- y-websocket cannot receive one indivisible value that takes its link more than 30 s. Only a complete message resets its timeout.
- One edit of a plain session is never applied if its transfer outlasts a whole token. A token that expires during a backlog restarts the rest of it.
- Gateways that together admit more than 16 MiB of one document's presence at the same moment still drop states.
- A document whose first edit came over HTTP accepts a v2 update until its first compaction, which archives it.
- Sending in parts costs a fast link some time. A 5.7 MB sync on loopback took 784 to 1,887 ms against the first release's 567 to 2,115, in nine
  alternating runs. Both medians were 964 ms. Trusting the first part's rate would remove the cost, but a burst could then cause a timeout.
