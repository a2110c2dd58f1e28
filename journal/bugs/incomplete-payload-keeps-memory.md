# An incomplete upload kept the owner's memory for a minute

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A node that forwarded a Yjs snapshot of 60 MiB was killed and restarted. The owner then refused the document's `PATCH` requests for 27 s, and its reads for 60 s (P5).

**Cause.** A link reserved an incomplete payload for `payloadLifetime`, even after its sender had crashed.

**Fix.** All fragments of a payload and their request use one connection, so the link drops the payload when that connection closes. Dropping it when the peer's
boot changes would miss a sender that stays down, and a reset connection.

**Cost.** None. A running sender whose call ends in the middle of a payload does not tell the receiver, which keeps that payload until the next one of its class, or for `payloadLifetime`.

**Test.** `TestIncompletePayloadOfARestartedNodeIsReleased`.
