# A restarted node could give an edit the time of the previous one

**Fixed.** About one in five runs of the audit reported `History at_time`: a read at a time returned seq 1, and seq 2 later had the same time as seq 1.

In the run that was traced, seq 2 was first sent 4.8 s after that read. Its owner had restarted 1.7 s earlier, while two other nodes' clocks were set back by half an hour. Until its first comparison of clocks, 5 s after
its start, a node took the earliest time of its voters (`peerclock.Agreement.QueryVoter`), because a time in the future would hold back all later ones. Times never fall, so the edit got that of its predecessor. The read was right,
but a later read or a restore at that time includes the edit.

The first guess was a step of the node's own clock before that comparison. That was a gap too and is closed, but the audit still failed.

Letting the audit accept equal times was rejected in review, because it hid this bug. A node now takes an earlier time only if two voters agree on it (`TestRestartedOwnerIgnoresTheSlowClockOfOneVoter`).
The price is that a node which starts with a fast clock, and hears only one voter, gives edits its own time until the comparison.
