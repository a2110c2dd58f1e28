# A reset between nodes made a move's refusal terminal

**Found by** a model acting as an independent tester.

**Symptom.** Moves to a healthy site got `move_refused` with "link was reset".

**Cause.** The owner treated every failed reservation as a refusal, including one whose call had failed at the owner or at the target.

**Fix.** After a reset at either, the router repeats the move.

**Cost.** One field in a reservation.

**Test.** `TestMoveIsNotRefusedAfterItsReservationMeetsAReset`.
