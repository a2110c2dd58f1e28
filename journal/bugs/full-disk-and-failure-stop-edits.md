# A full disk and one failure stop a document's edits

**Found by** the measurements of [the disk reserve](../decisions/disk-reserve.md).

**Symptom.** A document has a follower whose disk has only its reserve left, and no other failure domain takes the replica. If one of the other two voters fails, reads work, but edits are refused until
that voter returns or space is freed. In the measurement, 16 documents of 52 MiB were also refused for 85 s while they left three full disks.

**Cause.** An acknowledged edit must be on two disks (I2), and only one of the running two has space.

**Not fixed.** Taking the edits from the reserve would stop the node, and with it the reads and deletions of all its documents. The time of the moves is bound by `transfer_mbit`, which allowed no less than 52 s.

**Test.** `TestDocumentWithAHeldReplicaTakesAnEditAfterAFailure` is expected to fail.
