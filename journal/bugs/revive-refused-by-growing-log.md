# `bivane revive` could not revive a group whose survivor still led it

**Found by** a model acting as an independent tester.

**Symptom.** Two of five nodes lost their disks, and a third restarted. In 4 of 9 runs, every `revive --accept-data-loss` left some home shards unavailable,
with "the replica has changed since it was inspected".

**Cause.** The survivor required exactly the inspected log position, 5 s after the inspection. A leader without a quorum still appends proposals.

**Fix.** It also accepts a log that has grown by uncommitted entries of the same term. A later commit or another last term still refuses the revival.

**Cost.** None. A revival already commits every entry of the survivor's log.

**Test.** `TestRevivalAcceptsALogThatHasGrownOnlyIfNoNewEntryHasCommitted`.
