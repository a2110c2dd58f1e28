# An incomplete upload kept the owner's memory for a minute

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A node that forwarded a Yjs snapshot of 60 MiB was killed and restarted. The owner then refused the document's `PATCH` requests for 27 s, and its reads for 60 s (P5).

**Cause.** A link reserved an incomplete payload for `payloadLifetime`, even after its sender had crashed.

**Fix.** All fragments of a payload and their request use one connection, so the link drops the payload when that connection closes. Dropping it when the peer's
boot changes would miss a sender that stays down, and a reset connection.

**Cost.** None.

**Test.** `TestIncompletePayloadOfARestartedNodeIsReleased`.

## A call that ends

**Symptom.** A running sender whose call ended in the middle of a payload did not tell the receiver, which kept the reservation until the next payload of its class, or for a minute.

**Fix.** In place of the request that it drops, the sender sends an empty fragment that continues no payload. Every release drops its payload at such a fragment, so the format is unchanged.

**Test.** `TestPayloadOfAnEndedCallIsReleasedAtItsReceiver`.
