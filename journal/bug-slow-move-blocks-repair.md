# A slow move blocked the repair and the deletion of its document

**Found by** a model acting as an independent tester. Release 6312968 has the bug too.

**Symptom.** 32 documents of 30 MiB moved to one site, and a follower of two of them was wiped. They stayed under-replicated for 111 s, until their
moves ended (CORE-3, LOAD-5). Meanwhile a `DELETE` got 503, and so did a move to another site (OPS-17).

**Cause.** A group has one move at a time, and only a failed learner or a stalled registration ended one early.

**Fix.** These operations [abandon the move](../docs/transfers.md#what-interrupts-a-move), and no other move starts before them (`migration/preemption.go`).
A retry of the same move abandons nothing. A limit of three interruptions lets a move finish when every repair is refused, or two operators disagree.
Giving the move the priority of a repair was rejected, because it would still send three copies to the busiest site.

**Cost.** The abandoned transfer is wasted unless the move starts again within a minute. An operator's move whose client has given up does not start again.
A repair still waits for a move after three interruptions, and for one that an earlier owner started, whose transfers have a repair's priority.
A drain or a change of `replicas` interrupts no move.

**Tests.** `move_preemption_test.go` in `internal/node/fabric`.
