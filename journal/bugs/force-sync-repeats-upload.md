# Each forceSync uploaded a provider's unstored updates again

**Found by** an independent test of [the second handshake](hocuspocus-second-handshake.md). No release has it.

**Symptom.** A provider with a `forceSyncInterval` of 1 s pasted 2 MB at 250 kB/s. It uploaded 18 MB, and its next keystroke was stored after 63 s.

**Cause.** The node answered each sync step 1 that had waited behind the paste with the state vector of the stored content, which still lacked the paste.

**Fix.** That state vector includes the connection's accepted and held updates. The ack of the answer still waits until they are stored. The same test uploads 2 MB, and its keystroke is stored after 0.3 s.

**Cost.** One more check of dependencies for each held update of a Hocuspocus client.

**Test.** `TestRepeatedHocuspocusHandshakeRequestsNoReceivedUpdateAndWaitsForItsStorage`.
