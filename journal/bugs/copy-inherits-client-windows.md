# An edit to a copy is dropped, or is in its log twice

**Found by** an independent test.

**Symptom.** A client that had edited the source appended to the copy from `client_seq` 1. With the bytes of a copied edit it got an ack, and nothing was appended. If the source had a snapshot, the log had one `client_seq` twice.

**Cause.** A restore brings every client's window, and takes a matching append for a retry. A copy brings none, so an edit that did not start at `client_seq` 1 got no window.

**Fix.** A copy's windows start at any `client_seq`. An append under the number of a copied edit gets `client_seq_reused`, whatever its bytes. Renaming the copied edits' client IDs would let such a client
start at 1, but a copy is documented to have its source's edits. It needs cluster version 6, and costs one comparison for each retry. A backup does not record which edits were copied.

**Test.** `TestAppendToACopyIsNeverTakenForACopiedEdit`.
