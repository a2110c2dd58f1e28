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

**2053387, still failing: the monitor is too strict.** A1 stopped cleanly with B1 as the only token holder of the group, because C1's
acknowledgement did not arrive. Its next boot was paused with B1's acceptance in flight, and was cloned. When it resumed, it used that acceptance, as
rule 7 allows. The monitor excuses a resumed replica only if it has kept all its promises, and it counts the clone's later promises too. It
should compare with the promises at the time of the acceptance. The run ends at the report, so it does not show that the fence then stops the
process.

Of seeds 3000001 to 3040000 at f60f6f6, only 3024216 fails. It has the same report, also at the end of a pause of a node whose token had been
accepted. Its cause is not confirmed.
