# The only voter that reaches a quorum is not elected

**Found by** a model acting as an independent tester, on real processes. It is open, and release 6312968 has it too.

**Symptom.** With `replicas = 5`, four voters run, and the link between two of them is cut. A third is `safe_to_stop`, because the fourth reaches both.
After it stopped, 4 to 8 of 20 documents answered `unavailable` for over 20 s, also at the fourth voter. In a longer run, one still did after 90 s.
No edit was lost, and all served within 1.5 s after the link healed.

**Cause.** The last owner, at one end of the cut link, reaches only two voters but still starts a pre-vote. Between pre-candidates with equal logs,
`admitPreVote` prefers the higher rank, whether or not that replica can win. So the last owner withholds the pre-vote that the connected voter needs,
and repeats its own, to which the connected voter yields.

**Idea for a fix.** Let `admitPreVote` insist on its rank only if `HasReachableQuorum` holds. With that condition, the test's symptom disappears.
It is not applied, and has not been tried in random simulations or on real processes.

**Test.** `TestOnlyVoterThatReachesAQuorumIsElected` is expected to fail.
