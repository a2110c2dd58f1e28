# A slow move blocked the repair and the deletion of its document

**Found by** a model acting as an independent tester. Release 6312968 has the bug too.

**Symptom.** 32 documents of 30 MiB moved to one site, and a follower of two of them was wiped. They stayed under-replicated for 111 s, until their
moves ended (CORE-3, LOAD-5). Meanwhile a `DELETE` got 503, and so did a move to another site (OPS-17).

**Cause.** A group has one move at a time, and only a failed learner or a stalled registration ended one early.

**Fix.** These operations [abandon the move](../docs/transfers.md#what-interrupts-a-move), and no other move starts before them (`migration/preemption.go`).
A retry of the same move abandons nothing. A limit of three interruptions lets a move finish when every repair is refused, or two operators disagree.
Giving the move the priority of a repair was rejected, because it would still send three copies to the busiest site.

**Cost.** The abandoned transfer is wasted unless the move starts again within a minute. An operator's move whose client has given up does not start again.
A repair still waits for a move after three interruptions.
A drain or a change of `replicas` interrupts no move.

**Tests.** `move_preemption_test.go` in `internal/node/fabric`.

## Open: an inherited move

**Found by** a model acting as an independent tester.

**Symptom.** 16 documents of 30 MiB were moving when their owner was killed. They had two complete copies for 80 s, and for 34 s without the moves (CORE-3, LOAD-5).
With four documents and `transfer_mbit = 10` at the target, it was 67 s against 12 s, although another node was idle. Each figure is from one run. Nothing was lost.

**Cause.** `CanReplaceMove` needs the move's entry in `Migrator.moves`, which a new owner lacks. The inherited move has a repair's priority, but sends three streams, and ends with its slowest learner.

**Idea for a fix.** None was tried. Record when an owner inherits a move, and let a repair abandon it 2 s later, as a deletion can, unless its voters have begun to change.
An inherited repair must be told apart from it, or each failover would restart that repair.

**Test.** `TestRepairPreemptsAnInheritedMove` is expected to fail.
