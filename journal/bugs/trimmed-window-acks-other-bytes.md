# A trimmed window acknowledged other bytes

**Found by** a model acting as an independent tester.

**Symptom.** After 300 other clients had written, a client without `known_seq` sent three applied `client_seq`s again, the first with other bytes. All three were acknowledged, and the new bytes were never stored. A retry that the first release's Go library divided into two requests got `already_applied`, which ended its session.

**Cause.** Trimming kept such a window's seqs and dropped all but three hashes. A receipt without a hash matched any bytes if the request also repeated the last two edits.

**Fix.** A receipt is kept whole or dropped. A window without `known_seq` keeps all 256, because its client may need every ack. A stored receipt whose hash is already gone answers `already_applied`. One hash over the whole window would not do, because a retry may start at any edit.

**Cost.** Such a window takes up to 3 KB instead of about 100 bytes. A window whose first edit had a `known_seq` of 0 can now be trimmed, so current libraries do not pay that.

**Test.** `TestTrimmedWindowAcknowledgesOnlyComparedBytes` and `TestReceiptWithoutHashIsNotAcknowledged`. The first replaces a test that required an ack for an edit without a hash.
