# A slow move blocked the repair and the deletion of its document

**Found by** a model acting as an independent tester. Release 6312968 has the bug too.

**Symptom.** 32 documents of 30 MiB moved to one site, and a follower of two of them was wiped. They stayed under-replicated for 111 s, until their
moves ended (CORE-3, LOAD-5). Meanwhile a `DELETE` got 503, and so did a move to another site (OPS-17).

**Cause.** A group has one move at a time, and only a failed learner or a stalled registration ended one early.

**Fix.** These operations [abandon the move](../../docs/reference/placement-rules.md#what-interrupts-a-move), and no other move starts before them (`migration/preemption.go`).
A retry of the same move abandons nothing. A limit of three interruptions lets a move finish when every repair is refused, or two operators disagree.
Giving the move the priority of a repair was rejected, because it would still send three copies to the busiest site.

**Cost.** The abandoned transfer is wasted unless the move starts again within a minute. An operator's move whose client has given up does not start again.
A drain or a change of `replicas` interrupts no move.

**Tests.** `move_preemption_test.go` in `internal/node/fabric`.

## An inherited move

**Found by** a model acting as an independent tester.

**Symptom.** 16 documents of 30 MiB were moving when their owner was killed. They had two complete copies for 80 s, and for 34 s without the moves (CORE-3, LOAD-5).
With four documents and `transfer_mbit = 10` at the target, it was 67 s against 12 s, although another node was idle. Each figure is from one run. Nothing was lost.

**Cause.** `CanReplaceMove` needed the move's entry in `Migrator.moves`, which a new owner lacks. The inherited move has a repair's priority, but sends three streams, and ends with its slowest learner.

**Fix.** A repair abandons an inherited move that removes a healthy voter. An inherited repair removes none, so a failover does not restart it.
The case with four documents now takes 12 s.

**Cost.** The inherited transfer is wasted, as above.

**Test.** `TestRepairPreemptsAnInheritedMove`.

## After three interruptions

**Symptom.** Once three repairs had interrupted a move and failed, the next waited for the whole move, even if it could succeed (CORE-3, LOAD-5). The first fix had that limit by design.

**Fix.** A further repair first asks its new voters for a reservation, while the move continues, and interrupts it if they admit the replica.
Each such interruption doubles the age that the next move must reach, so a move still finishes if repairs keep failing after their reservation.

**Cost.** Such a repair takes one more round trip. The fifth in a row waits until the move is 4 s old, the sixth 8 s, and so on.

**Test.** `TestRepairPreemptsAMoveAfterThreeFailedRepairs`.
