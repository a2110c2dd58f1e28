# Transfers that finish, and the pace of work that nobody waits for

## Problem

A transfer sent a fixed view of the store, and Raft then sent the entries after it. Three things went wrong.

- If a snapshot truncated those entries meanwhile, the transfer started again. With a snapshot of 100 MB every 3 s, no move or repair ever finished.
- A chunk held at least one whole entry, but was charged 256 KiB at most. Edits of 4 MB were sent at 1,240 Mbit/s against a limit of 134.
- Any error discarded everything, and a chunk that took a minute was an error.

## Options

| option | outcome |
|---|---|
| Keep the log until the learner has caught up | Not built. The learner would receive every obsolete snapshot, and at 1 Mbit/s the log would grow by 26 GB in the example. |
| Send the live log beside the fixed view | Not built. The learner would store and then apply that whole tail in one event. |
| Delay snapshots during a transfer | Not built. The application's writes would time out. |
| Read the live log, skip what is truncated, and send changed values again | Chosen. It is the pre-copy of a virtual machine's migration. |

A writer of 33 MB/s outruns a limit of 17 MB/s, so no design can both finish and limit every byte. The limit covers the state at the start.
Later entries are what the new replica will receive anyway. They have the pace of edits, because the writer has that pace too.

The log is still held for one round trip after the last chunk. Without that, small snapshots every 33 ms overtake a learner that is 100 ms away each time.

The receiver keys its import by group, not by transfer. Committed entries are equal within a history, so its first acknowledgement tells
a new sender where to continue, which costs no round trip and wastes one window at most. Values are mutable and are sent again. A restart
of the receiver discards the import: I7 forbids the new boot to become that replica, so the move starts again anyway.

The installed state equals the sender's byte for byte, which a seeded test checks, so no rule of consensus changed. Nothing reads a fixed view of the
store any more, so its snapshots and the memtable's undo log were deleted.

The first version finished the fragments of an entry that was already truncated. At 100 KB/s that alone took 15 s.

## Pacing

Moves had an interval of 10 ms that shrank with the queue, repairs a slow start, and drains and rebalancing pauses of their own.
All now pass an estimate of their CPU time to the admission controller. Only the byte rate, which an operator sets, and the bounds on
concurrent repairs, which bound memory, remain.

Two guesses were wrong.

- We first kept the 10 ms as a move's "cost". The controller multiplies a cost by up to 64, so on a starved machine a cost of 8 ms
  finished 3,102 of the moves of `storm-fast` in 50 s, and 2 ms finished 12,887. Costs must be true.
- With true costs, work runs at 100% until the delay passes the 2 ms that the controller ignores. Each of an edit's four turns then waits,
  which no signal shows. So a node that has edits gives repairs at most half of its time, moves a third, and background work a quarter.

A backup's memory came from 256 first requests at once, each of which could return a whole snapshot. The first request now carries a size
limit, and the refusal gives the size, which the command takes from a budget. Asking every document for its size first would have doubled the
requests. The node's cache then kept everything that the backup had read (880 MiB for 450 MB), so it drops such a document after its last page.

## Measurements

All runs shared a busy machine, on cores of their own. Each figure is one run. The typist's p99 is in ms, beside the load and then idle before it.

| load | without headroom, emulated disk | with it, emulated disk | with it, a real disk that others also used |
|---|---|---|---|
| backup | 20.8, 14.8 (9 s) | 17.2, 15.9 (16 s) | 26.8, 21.5 |
| restore | 24.4, 14.2 (25 s) | 18.9, 13.3 (46 s) | 32.9, 18.4 |
| repair | 18.9, 14.8 (22 s) | 21.6, 15.1 (19 s, with the lower costs below) | 26.1, 32.9 |
| import, erasure, storage | | | 28.1, 18.4; 23.2, 25.5; 30.0, 22.4 |

The first column ran with the execution tracer on. It shows what remains: events of 4 to 5 ms while a restore writes the 1 MiB parts of a snapshot,
11 ms to allocate a snapshot of 20 MB, and slices of the collector of 2 to 5 ms, all on a node's only processor.

`destroy-stored` on 6 cores repaired in 72 s with the old limiters. It took 150 s while a repair was charged 3.5 ms in all, and 85 s with 1.2 ms.

Targets alone cannot pace moves, because one source serves many. In the simulator's `return` load, these are a typist's latencies after the overload, in ms:

| the source's cost of a move | seeds 1 to 6 |
|---|---|
| none (an earlier build) | 8, 3, 3, 635, 14, 3 |
| 1.25 ms | 12, 3, 3, 34, 149, 3 |
| 1.25 ms, and 1 ms for a follower instead of 0.3 | 9, 3, 3, 7, 174, 3 |
| 2.5 ms (chosen) | 3, 3, 3, 3, 5, 3 |

The bystanders of `storm-fast` have gained nothing that we can measure. With one node for each site and a sixth of the load, their excess p99
was 20 and 27 ms, against 18 and 20 ms with the old limiters in alternate runs, and 11.5 ms at a quieter time. A trace shows no single cause: the target
uses half of its processor, a third of that in system calls. These runs preceded the pacing at the source.
