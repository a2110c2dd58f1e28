# A Yjs upload was stored long after its token had expired

A model acting as an independent tester found this.

**How it showed.** A client announced a `StoreYjsUpdate`, kept the connection open with pings, and sent an update 136 s after its token had expired. It was stored.

**Cause.** The token was checked only at the announcement, and nothing bounded the time until the update.

**Fix.** It is checked again when the update starts to arrive. From then on the upload must make progress, as an HTTP body must.

**Cost.** One more check of the token for each upload, and a stalled upload now fails.

**Test.** `TestUploadThatStartsAfterItsTokenHasExpiredIsRefused`.
