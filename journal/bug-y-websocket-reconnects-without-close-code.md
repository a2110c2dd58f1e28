# A y-websocket client reconnected for ever without a close code

A model acting as an independent tester found this.

**How it showed.** A provider with the option `protocols`, or with the room name `100%`, never connected and never stopped.

**Cause.** A WebSocket client fails a handshake that selects none of its subprotocols, and the node selected none. `net/http` answers a path
with an invalid escape by itself, with a status that a browser does not show.

**Fix.** The endpoint selects the first subprotocol offered, as the reference server does. A stray `%` in the first request of a connection to `/yjs/` is masked
before `net/http` reads it, and the handler closes with 4400.

**Still open.** The mask is applied below TLS, so it has no effect at a node that terminates TLS. `net/http` has no hook for a request that it cannot parse. A wrapper
above TLS hides the `*tls.Conn` from it, and the node would have to take over the handshake, its timeout and its error handling for every client.
That was not built. `TestRoomNameWithAStrayPercentGetsACloseCodeOverTLS` is expected to fail.

**Tests.** `TestHandshakeSelectsTheFirstOfferedSubprotocol` and `TestRoomNameWithAStrayPercentGetsACloseCode`.
