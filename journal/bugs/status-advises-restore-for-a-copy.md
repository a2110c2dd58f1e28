# Status advises `bivane restore` for an abandoned copy (open)

**Found by** an independent test. It is open, and no fix was attempted.

**Symptom.** Status counts an abandoned copy under `restoring_documents`, and says to run `bivane restore` again. A client's write or a backup ends that.

**Cause.** A copy is written in the parts of a restore, and the census does not distinguish them.

**Test.** `TestStatusAdvisesNoRestoreForAnAbandonedCopy` is expected to fail.
