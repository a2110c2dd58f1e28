# Idle sockets held every handshake slot of the peer port

## Who found it

A model acting as an independent tester.

## How it showed

With 2,200 unauthenticated connections at each node, a heal took 4.4 s instead of 0.5 s. With 2,100 idle sockets at one transport,
a peer could not connect.

## Cause

At the limit, the transport closed the new connection, so whoever held the slots kept them until the handshake timeout.

## Fix

At the limit the transport closes an unfinished handshake instead: the oldest from the address that has the most, and among those
first one without a ClientHello. Closing simply the oldest was rejected, because a flood that reconnects at once would replace all
slots within a distant peer's round trip.

A flood of ClientHellos from a peer's own address can still displace that peer's handshake. Nothing tells the two apart before the
certificate arrives.

## Cost

At the limit, an unfinished handshake of a real peer can be closed, and that peer dials again.

## Test

`TestIdleSocketsDoNotKeepAPeerOut` and `TestFloodEvictsOnlyItsOwnHandshakes` in `internal/network/transport`.
