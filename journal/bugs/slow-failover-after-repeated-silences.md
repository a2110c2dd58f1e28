# The TypeScript client keeps a dead connection for 16 s to minutes

**Found by** a model acting as an independent tester.

**Symptom.** The connection went silent every 10 s. With a document opening, an ack took 16 s at the fifth fault and 32 s at the sixth (P5). Nothing was lost.

**Cause.** `recordDisconnect` took any repeated silence for a slow link and doubled `timeoutFactor`, up to 256. `checkPing` multiplies every margin by it.

**Fix.** The factor exists for a link so slow that each connection ends before its answers have arrived. So it now grows only after a connection that never
had all its answers, and any other resets it. A lower limit, or a reset after a fast handshake, could make a slow link reconnect for ever, because an empty link answers quickly too.

**Test.** "repeated silences extend no timeout if each connection had got its answers" in `sdk/typescript/test/transport.test.ts`. It replaces a test of the monitor alone, which
passed it the factor, and so could not see the connector choose another.
