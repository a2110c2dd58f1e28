# An incomplete upload keeps the owner's memory for a minute (open)

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** A node that forwarded a Yjs snapshot of 60 MiB was killed and restarted. The owner then refused the document's `PATCH` requests for 27 s, and its reads for 60 s (P5).

**Cause.** A link reserves an incomplete payload for `payloadLifetime`, even after its sender has restarted. No fix was tried. The link could drop it when the peer's boot changes.

**Test.** `TestIncompletePayloadOfARestartedNodeIsReleased` is expected to fail.
