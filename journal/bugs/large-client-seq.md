# One large client_seq made a document unreadable in TypeScript

**Found by** a model acting as an independent tester.

**Symptom.** In a document that had forgotten clients, a session started at `client_seq` 1.8e18 and got an ack. Every TypeScript client then failed to decode that page, and reconnected without end.

**Cause.** An unknown client could resume at any `client_seq` below 2^63, and the library refuses integers above 2^53 - 1.

**Fix.** The owner refuses a `client_seq` above 2^53 - 2 from every interface, which also keeps `next_client_seq` decodable. A document that already has such an edit needs a snapshot that replaces it.

**Cost.** A `client_seq` above 2^53 - 2 is refused.

**Test.** `TestResumedWindowStaysWithinSafeIntegers`.
