# A subject's new edit was acknowledged as another writer's retry

**Found by** a model that tested [the fix for edits without a subject](edit-without-subject-applied-twice.md), which had caused it.

**Symptom.** A token without `sub` appended `+1`, and alice continued its `client_id`. Bob opened a session with the same ID and appended `+1`. He got the ack of the first edit, and his own was never stored.

**Cause.** The first release stored no subject, so any subject's edit was compared with the edits before the claim. Equal bytes were taken as proof of a retry.

**Fix.** A subject repeats or continues those edits only if its oldest unacknowledged edit is above `client_seq` 1, because then it has an ack from that window. From 1, its edits are its own. One case has no proof either way: a request in the first release's form, whose first edit no receipt shows to differ. It gets `client_expired`.

A first attempt recognized the first release by the absence of `known_seq`. The current libraries also omit that when the application chooses the ID, which is exactly when IDs collide. They do set `is_first_unacknowledged`.

**Cost.** A session of the first release can be refused where it used to get an alias.

**Test.** `TestEditsOfASubjectAreNotTakenForEditsWithoutOne`, `TestFirstEditThatMayRepeatOneOfTheFirstReleaseHasAnUnknownOutcome`, `TestSubjectWithAnAckContinuesTheSharedEdits` and `TestOldEditOfAnAliasDoesNotGetTheAckOfASharedEdit`.
