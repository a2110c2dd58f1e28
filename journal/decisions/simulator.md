# Deterministic simulation

## Problem

The promises must hold in interleavings that real processes almost never produce. The core passed its
scripted tests, and 24 of the simulator's first 300 seeds then failed on it.

## Decisions

| question | options | choice and reason |
|---|---|---|
| What to check | Client histories only; also the inside | Both. With only its consequences checked, the missing minimum position took 317 seeds, and a report before its sync was not found in 1,000. Checks on the votes and reports themselves find them in 7 and 1. |
| When to inject faults | At random times; at protocol steps | Both. A move's steps last one RTT each. Each seed also disables or boosts kinds of fault and of request at random. |
| Partitions | Drop frames; hold them as TCP does | Hold, with TCP's backoff, so a dead boot's frames can arrive late. Frame loss is a separate fault. |
| Probes after a heal | Always; sometimes | In 70% of rounds. A request elects an owner, which would hide a closed document that is not repaired. |
| Regressions | Keep the seed; script the interleaving | Script it. A seed's run changes with the protocol's timing: of 11 failing seeds, 1 still failed one commit away. |

A seed costs about 0.3 CPU-seconds; the aim was 0.2. The profile is flat: allocation 25%, decoding 12%,
the monitor about 10%. A run has about 15,000 frames, and some had 40,000 heartbeats, because a link reset
made the owner heartbeat every member. It now heartbeats only that link's member.

## What it found

| finding | effect |
|---|---|
| A new leader sent state only after its first commit, which needed a follower behind the snapshot | Unwritable for good |
| Followers of an idle home shard never learned of its last commit; the creation that followed the missed lookup was refused | An existing document was unreachable from one site |
| A home shard counted two lost replicas in one failure domain, or a replaced one, as two losses | Unwritable for good |
| A lost replica returned with its disk while it was being replaced on the same node (found on real processes first) | The repair never ended |
| A move that only removes voters skipped the joint configuration; a cancelled drain left a flag | Thousands of configurations a minute |
| A replica behind its minimum position woke only itself; a refused move suppressed a repair | Under-replicated until the next event |
| A removal notice for an old replica ID carried a deletion | Erased before the home shard had the deletion |
| Several ways to miss one's own removal or an unfinished change: paused, dormant, retired, briefly absent, commit index lost | Leaked replicas |
| A frame gap that was reported over a second connection failed no call | A request waited for its timeout |
| Every redirect resent every pending request, large snapshots included | Over 10 s of backlog |
| An election timeout was computed during a slow period | Over 10 s without an owner |
| An arbiter of `init` crashed after its choice, and another took over (scripted) | Two cluster IDs |
| A slow owner made every editor "leave" (scripted) | 22 moves in 5 minutes |

One fix caused a failure of its own: a replica that cannot campaign woke the first voter that it knew,
and two such replicas then woke each other for good (1 seed in 30,000).

Three seeds in 32,000 missed P5 behind up to 360 MB of retried snapshots on one connection. That was
the world's fault: the transport fails a connection at 64 MiB, and the simulated one had no bound. With the
bound they pass. The bound then showed a real failure: dozens of reads of one 2 MB snapshot overflowed the
connection, and so did their retries. A large page now gets `overloaded` while the link is nearly full. Merging
a site's reads of one snapshot is not built.

No seed has shown a lost edit or a wrong answer from the unmodified code. The one safety hole in
the design was found by [the spin model](spin-models.md).

## Planted bugs

`go run ./internal/simulation/mutation -runs 1000` at fbb9db4. Seeds run from 1, so the first failing seed is the number needed.

| bug | seeds | violation | a scripted or unit test fails |
|---|---|---|---|
| ack-before-sync | 1 | I2 response before sync | yes |
| vote-before-sync | 1 | I2 response before sync | yes |
| two-votes-in-a-term | 8 | P3 two owners | yes |
| vote-for-a-shorter-log | 20 | I8 support for a stale log | yes |
| vote-not-stored | 17 | I2 response before sync | yes |
| read-without-epoch-check | 10 | I3 read is not linearizable | yes |
| late-reads-share-the-election | over 1,000 |  | yes |
| client-windows-not-stored | 1 | panic | yes |
| last-creation-wins | 4 | I6 group was not chosen | yes |
| abort-not-recorded | over 1,000 |  | yes |
| transfer-into-any-boot | 53 | I7 replica created in another boot | no |
| no-recovery | 1 | I8 message before recovery | yes |
| recovery-from-a-majority | 1 | I8 recovery without every voter | yes |
| no-minimum-position | 2 | I8 support for a stale log | yes |
| report-before-sync | 1 | I8 report before sync | yes |
| forward-along-any-record | 2 | I5 forward without progress | yes |
| subscription-skips-gaps | 2 | missed_delivery | yes |
| no-resubscription-after-reset | 34 | P5 client is stuck | no |
| no-commit-in-votes | over 1,000 |  | yes |
| commit-of-an-earlier-term | over 1,000 |  | yes |
| ack-of-an-earlier-term | over 1,000 |  | yes |
| append-after-any-entry | 153 | I2 divergent logs | yes |
| commit-beyond-the-append | over 1,000 |  | yes |
| read-confirmed-by-any-heartbeat | over 1,000 |  | yes |
| erase-before-home-shard | 1 | I7 member deleted | yes |

Random runs are weak on the seven bugs that only scripted or unit tests find. `no-commit-in-votes` took 32 seeds
on an earlier commit, so a single count says little about the rate.

## Two findings at one in 100,000 seeds

| symptom | cause | fix |
|---|---|---|
| A `create` got the answer to a move that the node's previous boot had sent. | Call IDs started at 1 in each boot, and the guard trusted the frame's hello. The simulator moved the reply into a later frame, which TCP does not do but the fault model allows. | Call IDs start at a value taken from the boot ID, which replaces three guards and costs about 5 bytes in each call and reply. |
| A recovered replica campaigned with a log that lacked an earlier commit (I8). | A move committed during its survey. The new voters had reported before they caught up, and the one current report no longer counted because its voter was removed. | The minimum position is at least that of the newest committed configuration. |

`TestMinimumPositionCoversMoveThatCommitsDuringRecovery` and `model/recovery.pml` hold the second. Seed 5039571 shows it at `6453376`; with the fix, the trace is
identical up to that vote and the seed passes.

## Seed 5087274: the wrong suspect

Four readers of a document with a 2 MB snapshot had not caught up after 10 s, and the guess was that their downloads
filled the link. The trace showed uploads instead. A router held 61 writes of that snapshot and sent them all with each
attempt, which is twice the connection's bound of 64 MiB. The overflow reset the link, and the next attempt did the same.

A router now holds a large request while 16 MiB are unacknowledged, and lets reads pass it. Appends stay in order.

The downloads were merged too, because 20 readers at one site did fetch 20 copies. Answering several reads from one response is
not linearizable for a read that arrived after the first was sent. So the owner confirms each read, and omits a snapshot that it
has already sent to the same batch of reads. The first version identified a snapshot by its seq. Review found that one may be
replaced at the same seq, and that overlapping reads then returned the old bytes. It is now identified by epoch and log index.

## Four stalls in 100,000 seeds

Sweeps of 35,000 seeds during the work on speed found nothing. The full sweep at `433a5f2` found no safety violation and four of P5.

| seed | cause | fix |
|---|---|---|
| 9096464 | A new leader, deposed by a candidate that lacked only its first entry, campaigned at once. The candidate won with the third voter and did the same, for 270 terms. | A deposed leader waits for the candidate. |
| 9080620 | The only electable voter was a term behind the retired owner, whose signals renewed its wait for the handover's target. | It waits only in a term above the recorded one. |
| 9094787 | A read waited for an election while its sender restarted. It then subscribed with the old boot's version, so the new boot ignored the release. | A waiting request ends with its sender's boot. |
| 9006082 | A request joined the route of a deleted document from the callback of one that was being failed, and no timer ran. | The route starts another attempt. |

The same 100,000 seeds pass with the fixes. Faults at this rate are too rare for CI's seeds, so a change to elections needs the full sweep.

Each case also has a scripted test, which fails with only its own fix reverted. The first drafts of three of them passed
without the fix, so a script proves nothing until that is tried.

## New seeds

Passing the same seeds again proves little, so each later commit got new ones: about 340,000 in all. Four failed.

| seed | commit | cause | outcome |
|---|---|---|---|
| 13036470 | `3d69eb3` | An owner was paused for two terms. Of the members that it knew, one had been replaced and one lost, so nobody deposed it, and it refused the pre-votes of the only other voter. | A pre-vote whose log has a later term is granted. |
| 14026004 | `e670e27` | A drain's cancellation was ignored after a rollback, which left two failure domains for a creation. | It is finding 25 of the [independent check](independent-check.md). |
| 15077537 | before `f0ac041` | A state transfer recorded the replica's vote as spent, so a repeated grant differed from the disk. That is safe, but the monitor cannot tell. | The vote is kept. |
| 17011591 | `e88ff56` | A dormant replica and its creator were cut off and replaced. After the heal the creator's stale vote request started the replica, which then never heard of its removal. | Not fixed. It holds no edit, and by the code its node's next restart removes it. |

The first script for 13036470 failed without the fix, but in its set-up, and so with the fix too. A unit test replaced it.
