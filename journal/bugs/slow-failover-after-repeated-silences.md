# The TypeScript client keeps a dead connection for 16 s to minutes

**Found by** a model acting as an independent tester.

**Symptom.** The connection went silent every 10 s. With a document opening, an ack took 16 s at the fifth fault and 32 s at the sixth (P5). Nothing was lost.

**Cause.** `recordDisconnect` takes repeated silence for a slow link and doubles `timeoutFactor`, up to 256. `checkPing` multiplies every margin by it.

**Not fixed.** No change was tried. A lower limit, or a reset after a fast handshake, could make a slow link reconnect for ever, because an empty link answers quickly too. The test covers the monitor with the factor that the connector would set.

**Test.** "a fast connection goes silent after repeated silences" in `sdk/typescript/test/liveness.test.ts`, expected to fail.
