# Raft as a package without I/O

## Problem

`Replica` had 137 methods. Raft's rules called links, timers and the store directly, so no rule could be read or tested
without them. Callbacks ran in the middle of a change: a command's waiter inside the apply loop, and the redirects of a
deposed owner inside its vote. Each therefore had rules about what it could call. A fenced move needed a timer of zero delay,
because its waiter could not propose a configuration.

## Decisions

| question | options | choice and reason |
|---|---|---|
| How effects leave a step | An interface that sends and writes; a new `Ready` for each step, as in etcd; a reused outbox | One outbox for the node. An interface would allow callbacks inside a step again, and `RawNode` with its conversions was a quarter of the CPU ([edit-path.md](edit-path.md)). The steps of an edit allocate only its entry. |
| How a leader learns of a saturated link | The caller drops the append; the step asks | The step asks, through an interface without effects. A dropped append would already count as sent. The link cannot see the outbox, so a step builds one append for a member and names that member for the next step. |
| When waiters run | After each entry; after the whole commit | After the whole commit, because after each entry is still inside the loop. An applied batch stays in the pipeline until its waiters have run, so a request from one waiter cannot overtake the next batch. |
| A member that needs state | A flag beside the tracker's phase; that phase alone | The phase. With the flag, the leader counted appends as sent and then dropped them. |
| Votes that wait for a sync | A closure for each; the queue of the acknowledgements | The queue, so that one place enforces I2. |
| Where the comparison with etcd runs | In `raft`; in `replication` | It stays in `replication`, where it also checks the stored vote and the wait for the sync. |

`Replica` now declares 51 methods, of which 36 are what other packages call. `raft.Core` has 38, `raft.Leader` 26, `election` 14,
`raft.Log` 13, `sender` 12 and `leadership` 10. Each other new type has 7 or fewer. `Engine` was not divided, and has over 60.

## Checking the move

The changes of behaviour went first, in the old structure (7fa48ac, fa77cdf). The extraction (cefded3) then had to leave the
traces of seeds 1 to 300 identical. Two differed, and the fault was in the first part: a deposed leader forgot who had deposed
it, and started a needless pre-vote (b523b90). No test and none of 500 seeds had objected to that. The first 60 traces were
identical, so a comparison of a few seeds proves little.

## What it cost an edit

`BenchmarkEdit/200_per_turn` with 100,000 edits, on a busy machine. Runs in alternation varied by over 20%, which hid the
effect. So the builds ran at the same time on one core, and their user CPU times were compared. Two copies of one binary then
differed by 0 to 3.4%. Each row has six runs against e574eaa, and includes the rows above it.

| build | CPU above e574eaa, mean | range |
|---|---|---|
| Without the optimisations below, and with callbacks after the step | 0.7% | -1.3 to 2.3% |
| Extracted, and with two allocations fewer in `Split.findEpoch` | 5.6% | 2.8 to 8.2% |
| Fields ordered by use; a leader looks a sender up in its progress | 4.7% | 2.2 to 7.0% |
| Endpoints in a slice of values; the group ID in the replica | 3.7% | 2.0 to 5.2% |
| Progress in a slice of values | 2.8% | 1.0 to 3.7% |
| No read of the record unless the term or the configuration changed | 2.4% | 1.6 to 4.4% |
| `isMoving` and `isInService` derived once for each configuration (4b72d83) | 0.9% | -1.1 to 2.9% |

Most single steps are within the noise, and their sum is not. With one edit in each turn, the last build used 1 to 2% less CPU in
three runs. It executes 2.5% more instructions with 200 edits in a turn and 0.2% more with one, by callgrind. An edit allocates
114 objects instead of 116, those of the simulation included, and that gain is `findEpoch`'s.

The first guess was that the outbox and the assertions cost the 5%. `perf` put most of it on first reads of separate objects
instead: each new type was another pointer, and with 200 documents another cache miss. `CheckInvariants` takes about 230
instructions for an edit, over all three replicas.

## Removed optimisations

[edit-path.md](edit-path.md) showed no gain for these. e574eaa is the last commit that has them all.

| optimisation | outcome |
|---|---|
| Arrays inside `Replica` for its first members and unapplied entries (219b2e8) | Removed, and then [restored](edit-path.md#the-regression-since-4039bb0). |
| Small appends tracked together in the flow control (3bbd95e) | Removed. |
| Three fields copied from the configuration (3bbd95e) | Removed, and then restored. Two of them save about 1.5% in the last row above, which the earlier method could not resolve. |

The delayed appends to a spare voter stay. Their longer delay gained no measurable CPU, but it saves syncs
([cpu-per-edit.md](cpu-per-edit.md)).

## Two faults that a later sweep found

The seeds are those of dc44cb4.

**An unloaded replica took a step** (315610, 317565, 372917, 388815). `CheckInvariants` found the commit index above the last
entry, each time as a hung disk returned. No rule of Raft was wrong. A candidate's vote for itself had waited for the sync, and
the idle replica was unloaded and loaded again meanwhile. The state cache gave both instances one `ReplicaState`, but each had
its own log. The vote then stepped the old instance, which saw the new one's commit index. A response to oneself is now dropped
after an unload. A temporary panic on every other step of an unloaded replica did not fire in 600 seeds.

**An owner on an old disk woke only itself** (351428). Its survey found a configuration in which it was still the owner and all
other voters were new. It ranked first there, so `Wake` chose it. Being behind its minimum, it passed the signal to the members
that it had applied, which no longer had a replica. The new voters signalled it once, while its attempt was already running.
`Wake` now skips a replica that has not applied the newest configuration, so a present voter starts the election.
