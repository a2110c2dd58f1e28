# A stalled upload blocked the next restore

**Found by** a model acting as an independent tester.

**Symptom.** A proxy stopped forwarding a snapshot of 120 MiB, and kept its connection open. The repeated restore at that node timed out.

**Cause.** The admin port reserves a call's memory before it reads the body, and that read had no timeout.

**Fix.** A body that stalls for a minute gets `upload_timeout`, which releases the memory.

**Cost.** An upload that stalls for a minute must be repeated.

**Test.** `TestStalledMaintenanceUploadIsRefused`.
