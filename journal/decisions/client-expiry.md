# Bounding client windows

This design lost exactly-once. [Named clients no longer expire](../bugs/expired-client-applied-twice.md), and
[hashes are no longer dropped](../bugs/trimmed-window-acks-other-bytes.md).

## Problem

A document kept 256 receipts, about 3 KB, for every client that had ever written to it. With 100,000 past clients, a document of
5 bytes took 117 MB on each replica, outside every limit, and a move took 23 s. Simply deleting a window breaks I4, because a retry of
`client_seq` 1 then looks like a new client.

## Options

| option | outcome |
|---|---|
| Expire after a time without edits | Not built. It bounds nothing while clients arrive quickly, and refuses an offline editor of a quiet document for no gain. |
| Only trim windows | It leaves about 100 bytes for each client, without a bound. It is what released clients get, because they send no `known_seq`. |
| The owner lists the clients to delete in a log entry | Not built. It needs a scan before each proposal, and entries with thousands of IDs. |
| Each replica expires by itself | It is safe, but a follower could no longer assert that each edit continues its window. |
| Two watermarks in the log, applied whenever a window is read, and a local sweep of the store | Chosen. The ordinary edit gains 3 bytes in its log entry. |

## The first edit of a session

A library sends its first edit with the open, when it knows no seq. Three designs for that failed on paper:

1. **Send 0, and let the gateway replace it after a refusal.** A gateway that is paused with the request can wake after the client
   has succeeded elsewhere and expired. It would then apply the edit twice. Only the sole sender may change `known_seq`.
2. **Send 0, and let the client replace it if no attempt is in doubt.** Every redirect leaves doubt, and an open often causes a
   move, so new clients of a popular document would get a terminal error.
3. **Wait for the open.** That adds a round trip to every first edit, on documents that will never expire a client too.

The rule that works makes 0 safe to replace at any time. An edit applied with 0 makes its window permanent, and a document refuses 0
from its first expiry step on. So current libraries leave at most about 8,192 permanent windows.

## Other cases that the first design missed

- An idle session whose window had expired would have failed at its next edit. `is_first_unacknowledged` lets it continue.
- A client under an alias would have returned to its plain ID once the other subject's window expired, and its retry would have been applied twice.
- In a crowd of over 16,384 first edits with one `known_seq`, the last would have been refused as expired. An owner now leaves 10 s between two steps.
- A restore would have turned every expired client that is still in the log into a permanent one.

## Sizes

A document of 5 bytes whose past clients wrote 256 edits each moves to three new replicas. One run each:

| receipts in a trimmed window | receipts in a trim step | clients | sent to all three | move |
|---|---|---|---|---|
| 8 | 98,304 | 20,000 | 13 MB | 1.8 s |
| 4 | 32,768 | 20,000 | 9 MB | 1.4 s |
| 4 | 32,768 | 48,000 | Just under 10 MB | 1.6 s |

Halving the expiry step would also have met the aim of 10 MB, but `client_expired` is worse for a user than `already_applied`.

These runs trimmed every window to its last edits. That broke the released Go library, which ends a session on `already_applied`. A permanent window
now keeps all its seqs, as runs, and drops hashes instead. It keeps the first hash, because a program that reuses an ID starts again at 1.
The move with 20,000 clients then sent 8 MB.

The independent check then sent other bytes under a `client_seq` without a hash, and got an ack for an edit that was not stored. Such an edit is now acknowledged
only in a request that also repeats the two hashed edits after it, as a library's retry does. Other requests get `already_applied`. One gap remains: a request
that changes an edit without a hash and keeps those two is still acknowledged. Closing it needs every hash (2 KB for each client), or `already_applied`
for every such retry, which ends a session of the released Go library.
