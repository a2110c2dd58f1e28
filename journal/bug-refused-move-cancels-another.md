# A refused move has cancelled another move

**Found by** a tester, which is a model.

**Symptom.** During a slow move, a move to a site that reached too few failure domains got the terminal `move_refused`. The first move never finished.

**Cause.** The owner abandoned the first move before it asked the second target for a reservation.

**Fix.** The target and its followers must admit the replica first. If the move fails after it has interrupted another,
the owner answers with the retryable `unavailable`. The HTTP reference no longer says that a move never cancels another.

**Test.** `TestMoveThatItsTargetRefusesPreemptsNoMove`. No test covers a refusal between the two reservations.

**Cost.** An interrupting move reserves twice. One that its target refuses gets `unavailable` until the first move has ended.
