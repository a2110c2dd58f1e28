# A refused move has cancelled another move

**Found by** a tester, which is a model.

**Symptom.** During a slow move, a move to a site that reached too few failure domains got the terminal `move_refused`. The first move never finished.

**Cause.** The owner abandoned the first move before it asked the second target for a reservation.

**Fix.** If a move fails after it has interrupted another, the owner answers with the retryable `unavailable`, which does not say that nothing has changed.
The HTTP reference no longer says that a move never cancels another.

**Attempt.** A build also reserved the second target before it interrupted the first move. A second model tester showed that such a reservation could outlast its request and
undo a later move, and that a target with a long queue never interrupted any. It was undone.

**Test.** `TestMoveThatHasPreemptedAnotherGetsNoTerminalError`.

**Cost.** The interrupted move does not resume by itself.
