# Status counted serving documents as unavailable

**Found by** an independent test.

**Symptom.** A node with 130,000 replicas crashed with edits that only its own log had, and restarted. Status listed those documents as `no_quorum`, and their two healthy
followers as emptied, although the documents had taken edits since.

**Cause.** A comparison gave a lost replica and one that is only behind the same mark, and the mark lasted until the end of the next pass over all replicas.

**Fix.** A replica that is behind has its own mark. It counts toward a quorum, because it votes and the next owner sends it the entries. It still makes the document
under-replicated and a stop of another voter unsafe, but only until the group has a new owner, which reports the members that stay behind.

**Cost.** None.

**Test.** `TestFollowersThatLackAnUncommittedEditAreNotReportedAsEmptied`.
