# Three `bivane doc` commands did something other than what they reported

**Found by** a model acting as an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated `append --lines` of over 256 lines failed with `already_applied`, and never appended the rest | The owner compares only the edits in the client's window | The command compares the older lines with the document's edits, and continues after them |
| An outdated `snapshot` printed "replaced" | The API answers such a snapshot with success | The command reads the document, and says when a later snapshot supersedes its own |
| A refused `append` created the document | Opening a session creates it | An edit that cannot be the first needs an existing document, and a line is checked before the session opens |

Skipping to `next_client_seq` without a comparison was rejected, because `already_applied` says nothing about the bytes. So if a
snapshot has replaced those edits, the command appends nothing and says where to continue.

**Cost.** A round trip for the first line, one read after a snapshot or before a conditional append, and a read of the document when old lines are repeated.

**Tests.** `TestRepeatedAppendOfLinesAddsOnlyTheMissingOnes`, `TestSnapshotThatIsNotKeptIsNotReportedAsAReplacement`, `TestRefusedAppendCreatesNoDocument`.
