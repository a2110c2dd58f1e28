# One model of load

## Problem

Six load signals and nine limiters each guarded one path ([overload.md](overload.md)), and a storm still collapsed a region: the event loop's queue reached
54 s, and sync completions waited in it. This entry is about the scheduler that replaced them. [busy-peers.md](busy-peers.md),
[client-admission.md](client-admission.md), [request-path.md](request-path.md) and [transfers.md](transfers.md) have the measurements of each user, and
[simulated-overload.md](simulated-overload.md) those of the whole. The choices below were reasoned and unit-tested, and not measured one by one.

## Choices

| subject | chosen | rejected, and why |
|---|---|---|
| Order | Priority, limited by a weighted share of the measured time | Strict priority stops repairs for as long as an overload lasts. Plain fair queueing makes the second of two edits wait for a backup |
| Signal | Waiting time | CPU utilisation says nothing on a shared host, and a queue's length depends on the cost of its events |
| Own work | An estimated cost, charged in advance | An event that only sends a message is nearly free, so a fair share starts thousands within one RTT, and their replies flood the highest class |
| Memory | Reservations plus the live heap of the last collection | Reservations alone miss open documents. The heap alone is a collection late |
| Above the budget | The collector keeps 25% of headroom | A fixed limit makes it run all the time, which slows the work that would free memory |

## What the first version missed

- **Unread input.** Each reader that posts an event makes Go run the loop next. The loop and its timers were therefore punctual while thousands of readers waited. An
  alarm that expires at once now measures the readers' queue.
- **The start of a request** has the same defect as own work. At ten times the capacity, 6 creations a second finished of 3,000. `PaceStart` was added for that.
- **Scans.** A census was paced like work with replies, and so took 28 to 98 s on an overloaded node. A scan whose whole cost is in its events needs no pacing,
  and with its plain share of the loop, status answered within 0.8 s under ten times the capacity of reads.
- **Small delays.** Background work at full speed added 6 to 10 ms to a typist's p99 without ever reaching the 2 ms that the signal ignores. It now leaves headroom while the node has edits.

## Cost at normal load

`waits.toml` at half scale, once on each of three 8-core machines in rotated order. The second and third machines were short of CPU for every build.

| build | node CPU for an edit, µs |
|---|---|
| 4039bb0 | 1,104, 1,248, 1,234 |
| Before the model (b45131c) | 1,160, 1,300, 1,267 |
| With it, the site cache and weights by person | 1,165, 1,422, 1,321 |
