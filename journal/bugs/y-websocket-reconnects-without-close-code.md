# A y-websocket client reconnected for ever without a close code

A model acting as an independent tester found this.

**How it showed.** A provider with the option `protocols`, or with the room name `100%`, never connected and never stopped.

**Cause.** A WebSocket client fails a handshake that selects none of its subprotocols, and the node selected none. `net/http` answers a path
with an invalid escape by itself, with a status that a browser does not show.

**Fix.** The endpoint selects the first subprotocol offered, as the reference server does. A stray `%` in the first request of a connection to `/yjs/` is masked
before `net/http` reads it, and the handler closes with 4400.

With TLS, the mask must be applied to the decrypted input. That hides the `*tls.Conn` from `net/http`, so the wrapper runs the handshake, with the same timeout and the
same answer to a plaintext request. Its log message for a failure is "TLS handshake error".

**Cost.** Every client connection passes through the wrapper, which inspects its first request line. That time was not measured. The node confirms a subprotocol that it does not interpret.

**Still open.** A second model tester showed that nginx refuses such a URL itself, so no node sees the handshake, and [passing it on failed](nginx-refuses-valid-ids.md). The case in
`tools/yjs-replay/test/proxy.test.ts` is expected to fail.

**Tests.** `TestHandshakeSelectsTheFirstOfferedSubprotocol` and `internal/gateway/yjsocket/room_name_test.go`.
