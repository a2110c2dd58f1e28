# A restore never ended if its node owned a large document of the file

**Found by** a model acting as an independent tester.

**Symptom.** A document of 120 MiB had moved since the backup. A restore through its present owner made no progress, and restored no later document either.

**Cause.** The node reserved memory for the part and sent it to the site that the backup names, which routed it back. The returning
request needed more memory of the same class, which the call itself held, so every attempt was refused.

**Fix.** Only a small request goes to that site, to create a missing document there. A part above 16 KiB goes straight to the owner, and needs no second reservation if that is the same node.

**Cost.** One more round trip for a document whose first part is above 16 KiB.

**Tests.** `TestLargePartDoesNotReturnToTheOwnerWhoseMemoryItHolds`, `TestDocumentWithALargePartIsRestoredAtItsEntrySite`.
