# A y-websocket download that outlasted its token never ended

A model acting as an independent tester found this.

**How it showed.** With tokens of 5 s, a download of 20 s started from zero on every connection.

**Cause.** The node closed the connection at the expiry. Pending parts are not in a state vector, so the next connection asked for everything again.

**Fix.** A download that started before the expiry now ends first, as an HTTP response does. It holds only content from before the expiry, and
the node meanwhile sends the client no update and accepts none. Removing a key still closes the connection at once.

**Still open.** A download starts again when its connection breaks. Ascending parts would survive that, but show half of a change.
Skipping the parts that an earlier connection confirmed needs proof that the `Y.Doc` still has them. A state vector gives none, and without
it `synced` could be wrong. For the same reason a WebSocket message or an HTTP body that a client uploads starts again.
`TestInterruptedDownloadInPartsContinues` is expected to fail.

Asking the client was tried with the `yjs` package, because a sync step 2 includes pending structs. A request for the highest element got the same 14 bytes from a
`Y.Doc` with 1,000 pending characters and from one with a million. Proof of a million took an upload of 1 MB, which is no shorter than downloading them again.

**A race in the first fix.** The expiry's callback could run after the transfer had ended, and the client then got one later edit. The test failed in 11 of 360 runs under load.
The end of a transfer now checks the token itself, and 480 runs passed.

**Test.** `TestDownloadOutlastsItsTokenAndTheClientGetsNothingElse`.
