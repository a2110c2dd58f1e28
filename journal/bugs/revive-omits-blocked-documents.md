# `revive` omitted the documents whose recovery was blocked

**Found by** an independent test.

**Symptom.** With one node down and another restarted after a crash, it listed none of 40 unavailable documents, and exited with status 0.

**Cause.** An inspection counted a replica that exists as one that votes.

**Fix.** Unless a quorum reports that it is intact, the inspection sends a request to the group. If that fails, the group is undecided, with the request's error. It is never revived.

**Cost.** One request for each such group, which may wait for its deadline.

**Test.** `TestInspectionReportsADocumentWhoseRecoveryIsBlocked`.
