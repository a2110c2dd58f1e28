# Status omitted revived documents that served nobody

**Found by** an independent test.

**Symptom.** After a revival with too few failure domains for their label, every request failed, and status counted no unavailable split.

**Cause.** The census and the audit took the single voter for a quorum.

**Fix.** Both ask `AwaitsRevivalRepair`, and list the group as `no_quorum`.

**Cost.** None.

**Test.** `TestStatusCountsARevivedDocumentUntilItServes`.
