# Hocuspocus refused a user who had a valid token

**Found by** an independent test.

| trigger | cause | fix |
|---|---|---|
| `forceSyncInterval` fires while the token is being fetched | Its sync step 1 looked like that of version 2 without a token | That refusal waits 30 s for a token. Up to 64 KiB of updates and stateless messages wait too |
| The provider's offline queue has an expired token | It ended the document | A refused token leaves the present one in force. If it is the first, and may be queued, its refusal waits as above |
| The token is in the URL | The provider answered the request for a renewal with an empty one | The same |
| The application's cache returns the same token 30 s before the expiry | The node asked only once, so each expiry was a reconnect | It asks again each second |
| The token expires while its document waits for a quorum | The check after the wait was terminal | It closes the socket with 1013, as any expiry does |
| Version 2 replaces a provider during its handshake, and has a slow token (found by `sequences.test.ts`) | It takes the "authenticated" for its predecessor, and sends no token | Once the client has closed a document, a sync step 1 without a token causes a reconnect |
| Version 2 without its own token has a state vector above 64 KiB | That was the limit of a socket without a document, even with a valid token in its URL | Such a socket has a viewer's limit |

A renewed token with another `residency` claim was accepted unchecked, and now causes a reconnect.

**Cost.** Version 2 without any token learns that after 30 s. A user whose renewal is refused keeps the document until the present token ends.

**Tests.** Those of `hocuspocus_handshake_test.go` in `internal/gateway/yjs`. The case of version 2 in "a provider is told of no token" became `TestHocuspocusDocumentWithoutATokenIsRefusedAfterTheTimeout`.
