# The only voter that reaches a quorum is not elected (partly open)

**Found by** a model acting as an independent tester, on real processes. Release 6312968 has it too.

**Symptom.** With `replicas = 5`, four voters run, and the link between two of them is cut. A third is `safe_to_stop`, because the fourth reaches both.
After it stopped, 4 to 8 of 20 documents answered `unavailable` for over 20 s, also at the fourth voter. In a longer run, one still did after 90 s.
No edit was lost, and all served within 1.5 s after the link healed.

**Cause.** The last owner, at one end of the cut link, reaches only two voters but still starts a pre-vote. Between pre-candidates with equal logs,
`admitPreVote` prefers the higher rank, whether or not that replica can win. So the last owner withholds the pre-vote that the connected voter needs,
and repeats its own, to which the connected voter yields.

**Fix.** A pre-vote says whether its sender reaches a quorum (`lacks_quorum`). A pre-candidate that reaches one precedes one that does not, whatever their ranks.
A voter that can win starts its own campaign when it gets such a pre-vote, instead of waiting for the sender's.
Only letting the last owner yield passed the first test, but left 3 of 20 documents unavailable on real processes. With the whole fix, all 20 were written within 0.2 s.

**Cost.** One field in wire format 3. A candidate whose suspicion was wrong can get a rival, and so a second round of votes.

**Tests.** `TestOnlyVoterThatReachesAQuorumIsElected` and `TestOnlyVoterThatReachesAQuorumIsElectedWhileOthersCampaign`.

**A shorter log.** Raft elects no voter whose log is behind that of a voter which it needs, so a connected voter that had missed one edit was still not elected.
A voter that cannot win now answers such a pre-vote with an offer of the missing entries, and the candidate adopts them and campaigns again (`consensus/raft/adoption.go`). `model/recovery` checks that as
rule 16, with offers of any age. A candidate that only extends its log would have been simpler, but an isolated owner returns with a conflicting entry.
The test is `TestOnlyVoterThatReachesAQuorumIsElectedWithAShorterLog`.

**Still open.** The offer needs the entries. If the other voters have truncated them, the candidate needs a state transfer, which only a leader sends.
`TestOnlyVoterThatReachesAQuorumIsElectedAfterAMissedSnapshot` is expected to fail. No edit is lost, and the document serves when the link heals.
