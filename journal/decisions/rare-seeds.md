# Rare failing seeds

Three seeds failed at commit 454eb88. They had two causes, both in the simulator. The nodes followed the recovery rules in all three.

## A report that the monitor did not count

Seed 1124863 reported "I8 recovery without every voter": A1 seemed to have recovered without a report from C1. The trace shows that
A1 did wait for it. C1 sent the report at 146.31 s, and A1 recovered at 146.55 s.

A1 had queued its queries on a connection to C1's address while another machine had that address. The addresses were swapped back,
and the retried dial reached C1. The monitor had recorded the queries under the machine of the first attempt, so it matched no
query to C1's reply.

The monitor now records the receiver of a query at its delivery. A report counts only if the current boot sent the query and a
machine with the reporter's name received it. Matching by call ID alone would have been weaker, because each peer has its own call
IDs. The check still finds the planted bug `recovery-from-a-majority`, in 16 of the seeds 1 to 30.
`TestMonitorCountsReportWhoseQueryWaitedForARetriedDial` fails without the change.

## A site's removal that never completed

Seeds 1123399 and 1170083 reported "P5 not writable". In both, the first node of a site was removed, and the whole site was
destroyed later. The site's removal was not recorded during the round: in 1123399 the round ended before the command ran, and in
1170083 the command was refused at a node with a wrong failure domain.

The end of a round repeats each removal until a node has recorded it, but it tested only the first node of the removal, which was
already lost. The site's other nodes were therefore never declared lost. A restarted voter waited for one of them, as rule 2
requires, and clients got `recovery_blocked` with that node's name.

The simulated operator now repeats the command until every node of the removal is recorded as lost.
`TestHealCompletesRemovalOfSiteWhoseFirstNodeIsAlreadyRemoved` fails without the change.

## The second 200,000 seeds

Seeds 2000001 to 2200000 at e09f176 had two failures.

**2189081, fixed.** The owner's disk was wiped just after it had sent the end of a joint configuration to one incoming voter. That voter had
the best log, but did not know that the joint configuration was committed, so it took itself for a learner. The others had restarted and
were behind their minimum. The commit of a configuration travelled only in election messages, and nobody could send one. Signals now
carry it too. `TestIncomingVoterLearnsItsPromotionWithoutACampaign` fails without that.

**2053387, and 3024216 at f60f6f6: the monitor was wrong.** The second is the only failure of seeds 3000001 to 3040000. In both, a node
stopped cleanly, and its next boot was paused while an acceptance of its token was in flight. A clone then recovered by a full survey and
acknowledged entries. When the original continued, it resumed by the acceptance, and the monitor blamed it for not knowing the clone's promises.

| seed | group | promises at the last acceptance | the clone's promises | rest of the run without the report |
|---|---|---|---|---|
| 2053387 | A document with 3 voters and one holder | term 3, no entry | term 3, index 36 | 161 edits, no violation |
| 3024216 | A home shard with 5 voters | term 5, index 24 | term 7, index 27 | 130 edits, no violation |

No rule can prevent that resumption. A process that pauses just before it resumes has the same inputs as one that pauses just afterwards, and
the second is the ordinary paused original. The clone's survey has given its boot to every member durably (rules 2 and 9), so each refuses
the original (rule 8). A member forgets that only with its disk, which is a second lost failure domain while the clone counts as the first.

`TestProcessThatResumesByTokenAfterItsCloneIsFenced` tries to lose an edit this way. Only the clone and the holder have the edit, the holder is
paused, and clients write at the original and at the third voter, which together are a quorum. The clone runs, is paused or is destroyed, or the third
voter restarts. No write succeeds. With the planted bugs `superseded-boot-accepted` and `superseded-boot-handles-messages`, the third voter wins an
election without the edit, so the script does reach the fence.

The monitor now excuses a promise only if a boot that started later made it after the last acceptance was sent. Excusing every promise after
the acceptance, which was the first plan, would have missed a token that is wrongly accepted while an earlier boot still runs.
With each of five
planted token bugs, the old and the new monitor give the same reports for the seeds 1 to 1500 that the old one fails: 16 for `one-token-holder-suffices`, and none for the others, which
only scripted tests find.

## A second declarer

Seed 6006601 reported that C1 had recovered a home shard in a superseded configuration. C1 and B1 had missed the shard's move, B1 because it was rolled back,
and an operator declared the third voter lost at B1. That is a majority of damaged voters without the shard's index, which the fault model excludes. The
monitor had kept only the disk of the first declarer, which knew of the move but whose command had failed. It now keeps the disk of every declarer.

## Empty disks that accept each other

In seed 11300409 a client waited over 10 s at a site whose three nodes had all been wiped. They joined after 5 to 7 s and acknowledged each other's frames before an
intact node refused them. Each therefore took itself for an accepted process that a clone had superseded, and waited 3 s more before its restart. The first boot of
a disk now counts no acknowledgement for 3 s after it joins.

## Seeds that still fail

Of 200,000 seeds at 8e8620d, two failed, and neither lost or reordered an edit. Seed 11413202 crashed a monitor, which is fixed. In seed 11011657 a subscriber
behind an uplink of 88 KB/s stays silent for too long. Seed 6300292, from an earlier sweep, has a silence of 15 s after a pause at a CPU slowdown of 75. Neither is fixed.

## Seeds 901312 and 903975

| Seed | Cause | Change |
|---|---|---|
| 901312 | The monitor. Damage erased a replica's stored state after the boot had read it. The monitor looked the replica up on the disk, ignored the holders' answers, and took a correct resumption for a survey | It identifies a replica by the query |
| 903975 | The fabric. An owner with a low disk had been cut off from the archivers for 0.4 s, and its snapshot discarded unarchived edits on every replica. No alert followed, because the document had no mark yet | A low disk costs history only after 5 minutes of failed uploads, and that snapshot commits a mark |

A review of the monitor's rule for resumptions found three ways in which it could accept an unsafe one. It counted no leadership as a promise, although a leader counts its own vote and log without a message.
It took a higher term on the disk as proof of a later boot's acknowledgements. And it counted confirmations from nodes that were no members. All three are closed.

## The sweeps before 0.4.0

None of these seeds lost or reordered an edit. The last two rows are all the violations in 20,000 new seeds at d07d5151, with 2.6 million acknowledged edits.

| Seeds | Cause | Change |
|---|---|---|
| 4001481 and three more, of 5,500 | A large write whose answer was lost stayed pending for minutes, because its deadline had been extended for slow links | 49a58549 ends it |
| 4010770 and two more, of 4,000 | A retry that reopened a document got an ack without `stored_at`, which was filled in before the term's first commit | It is filled in at the confirmation |
| 5003703 | The subscriber's router was starved, with a queue of 39 s | None. It is a [known issue](../bugs/silent-subscriber.md) |
| 5006961 | The simulator. It chose archivers by the index of a machine, so the clone of a label's only archiver had no bucket. That ended the label's archive for 3 s, and the earlier edits were rightly discarded | The seed passes if a clone has the configuration of its original |

The simulator's clients never skip the history, so its seeds do not cover the open that a writer's first commit confirms. `test/audit` does.
