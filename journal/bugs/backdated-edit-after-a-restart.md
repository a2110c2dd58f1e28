# A restarted node could give an edit the time of the previous one

**Fixed.** About one in five runs of the audit reported `History at_time`: a read at a time returned seq 1, and seq 2 later had the same time as seq 1.

In the run that was traced, seq 2 was first sent 4.8 s after that read. Its owner had restarted 1.7 s earlier, while two other nodes' clocks were set back by half an hour. Until its first comparison of clocks, 5 s after
its start, a node took the earliest time of its voters (`peerclock.Agreement.QueryVoter`), because a time in the future would hold back all later ones. Times never fall, so the edit got that of its predecessor. The read was right,
but a later read or a restore at that time includes the edit.

The first guess was a step of the node's own clock before that comparison. That was a gap too and is closed, but the audit still failed.

Letting the audit accept equal times was rejected in review, because it hid this bug. A node now takes an earlier time only if two voters agree on it (`TestRestartedOwnerIgnoresTheSlowClockOfOneVoter`).
The price is that a node which starts with a fast clock, and hears only one voter, gives edits its own time until the comparison.

## The second fix

A model that had not written the first fix attacked it, and four of the six cases of `TestFirstEditAfterAStartWithAWrongClockHasTheTimeOfThePeers` failed:

- A node that started with a slow clock was never corrected before its first comparison. Its edits of the first 5 s got their predecessors' times, so a restore to the time before a mistake could include the mistake.
- A node that started with a fast clock, and had one distant voter, ordered an edit before that voter had answered. Every edit of the next 24 hours then kept that time.

| option | result |
|---|---|
| Ask the first four sites at their first RTT sample, and take the majority's time | The distant voter still failed: its recovery report is that sample. |
| Ask when the connection is established | The same. The recovery query travels with the hello, so its answer is one round trip ahead. |
| **Put the time in the hello** | Chosen. All cases pass, no message is added, and the query of each voter is deleted. |

A node that has reached only one other site cannot tell whose clock is wrong, and keeps its own until it reaches a second.

The first fix had also swapped the restart and the step in `TestOwnerWithAFastClockGivesEditsTheTimeOfItsPeers`. The new order is the harder one, and the test now has both.
