# A removed authority kept its connections

## Who found it

A model acting as an independent tester.

## How it showed

After its authority had been removed from `ca_file` on the other nodes, a node still read new edits.

## Cause

A certificate was verified only in the handshake. The same held for a certificate that expired.

## Fix

Each connection keeps its chain. After every reload, and every 5 s, the node ends those that a handshake would now refuse.
Signatures are checked only after a reload or at the expiry. A handshake that overlaps a reload is checked again at its end. The
cost is one reconnect for each link that still used an old certificate.

## Test

`TestRemovingAnAuthorityEndsOnlyItsConnections` in `internal/network/transport`, and
`TestNodeOfARemovedAuthorityLosesItsConnections` in `test/cluster`.
