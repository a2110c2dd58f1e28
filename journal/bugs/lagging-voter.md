# A node was safe to stop while another voter still needed a state transfer

## Who found it

A model acting as an independent tester.

## How it showed

In a rolling restart as documented, the first follower came back behind a snapshot. `/readyz` succeeded, status showed no
under-replicated split and the second follower as `safe_to_stop`, and SIGTERM ended that one at once. Twelve documents were
unavailable for 14 s.

## Cause

The census judged a member by its node alone. Only the leader knows that a voter which answers needs a transfer or a long backlog,
and a follower that stops is not the leader.

## Fix

A leader watches each voter that needs a transfer or whose appends wait for its link. After 400 ms it reports that voter to all
the others, every second until it has caught up. A report lasts 4 s, which spans a change of leader. The census counts such a
voter as deficient, so status and SIGTERM follow, and a stopping owner hands over to another voter. A restarted node learns from
its recovery that it is behind, and fails `/readyz` until it has the entries.

Asking every leader during each census was rejected, because every scrape would then call each peer. Reports cost nothing while no
voter lags. Repair does not replace a lagging voter, because a new one would need the same transfer.

## Test

`TestFollowerIsNeededWhileAnotherAwaitsItsState` and `TestStoppingOwnerHandsOverToAVoterThatHasTheState` in
`internal/node/fabric`.
