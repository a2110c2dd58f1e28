# A closed voter could report a log without its last append

## How it showed

An independent test found it by reading the closed votes of release 0.4.1, and showed it in a unit test. Runs of real processes did not reach it, and no release has it.

## Cause

A closed vote stores a state with an empty tail. If a survey read that tail from the store, after a restart or a purge, the `tailCache` kept its summary. An append without a load then replaced the cached entries, but not
the summary, which outlives them. After the next purge the replica reported a log without the entries that it had acknowledged, so a voter with an old disk could have recovered with too low a minimum (I8).

## Fix

`addEntries` removes the summary of the tail that it replaces. That costs one lookup in a map.

## Test

`TestClosedVoterReportsItsFirstEditAfterThePurgeOfItsTail`.
