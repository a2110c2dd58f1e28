# Each PATCH left a permanent client record

A model acting as an independent tester found this.

**How it showed.** After 15,000 `PATCH` requests with a long subject, the document's size exceeded that of its snapshot, and the difference counted toward the limit.

**Cause.** Each request appended under a new client ID that looked like a client's own, which a document never forgets.

**Fix.** A `PATCH`, a provider's upload and the edit of a snapshot now append as anonymous requests, whose records expire.

**Cost.** None is known. Nothing was measured.

**Test.** `TestYjsRequests/client_records`.
