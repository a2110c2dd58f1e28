# Presence

## Problem

Cursors must be right after moves, failovers and disconnects, cost nothing when idle, and cross the WAN once for each site.
The hard case is a client that changes site: its removal at the old site can arrive after its state from the new one.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Periodic refresh with expiry | Idle traffic grows with the open documents, and a leaver lingers |
| One entry for each client, with a version | Versions must survive reconnects, and removals need tombstones |
| One entry for each client and edge of the fan-out tree | A client may have two entries for a moment |

Each feed tells each neighbour the last state that it has from any other edge. An edge's entries end with its subscription. The order
of a removal and an arrival then does not matter. Updates carry the version that they follow, and a mismatch asks for the whole state.

A new owner starts empty, so its first answer would remove every cursor until the other sites attach. States from a former upstream
therefore stay for 3.5 s. With the first value, 2 s, the audit saw cursors vanish for 190 ms in a move from Paris to Sydney. In the simulated tests a move causes no removal, and a site crash removes only that site's clients.

## Rate

A fixed delay at each of up to five feeds would add up. So a feed sends a change at once and merges those that follow for 20 ms, or for as long
as the last flush takes at 32 MB/s. In the test, 1,000 changes in a second reach an observer as at most 52.
