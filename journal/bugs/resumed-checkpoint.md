# A checkpoint that was resumed twice acknowledged edits that were never stored

## Who found it

A model acting as an independent tester.

## How it showed

A Go program resumed a checkpoint, saved 300 edits and was killed. Its next run resumed the same file and submitted 400 new edits.
All 400 were acknowledged, and 100 were stored.

## Cause

The new edits got `client_seq`s that the crashed run had used, and the session took `already_applied` for their ack, although that
answer compares no bytes. Two variants had the same cause. A new edit whose bytes equal those of the crashed run's edit, such as
"+1", got that edit's ack as a retry. And the checkpoint of a session that had reused another's client ID turned its
`already_applied` into acks.

## Fix

A resumed session sends the stored edits under their own client ID, and its new edits under a new one. A checkpoint can so hold
edits of several IDs. It also records whether its first ID is its own, and only then does `already_applied` confirm an edit. A
conditional edit whose `client_seq` a later edit has taken is reported as a conflict.

The first fix kept the ID, because applications recognise their own edits by it. It sent the first new edit alone, and skipped
ahead if the answer was that of an older edit. A second model tester broke it twice. Edits of the crashed run that still waited at
a paused node arrived after that proof, between the new ones. And an edit that an offline run had stored could not be told from
the crashed run's, so its checkpoint failed for ever. No answer can prove that a `client_seq` will stay unused.

The cost is that `Session.ClientID` differs from the checkpoint's, that the document keeps one more client record for each resumed
session that writes, and that such a session opens twice.

A third model tester found three regressions of that design:

| symptom | cause | fix |
|---|---|---|
| The ack of a stored edit had the number that `Submit` had returned for an unsaved one | Both client IDs count from 1 | The application's numbers continue those of the checkpoint |
| After a crash, a checkpoint with a named ID, a conditional edit or from 6312968 could never be resumed | `already_applied` proves nothing for those, and ended each session | The session reads the log and compares the edits itself |
| The next user's first edit was stored as the checkpoint's user | The subject belonged to the session | Each edit has its own |

Resending only the last edit, whose hash the document still has, was rejected: equal last bytes say nothing about the edits before.
A fourth model tester found that the search missed edits under an alias, and those that a node had stored without their subject. It also reported that an edit
without a `Subject` is refused under another subject's client ID. That stays: a crashed session of that subject may have sent it, and an alias would apply it again.

The search downloads the whole document once. If a snapshot has replaced the edits, no proof is left, and the session ends with `ErrOutcomeUnknown`.

## Test

`client/resume_test.go`, which also resumes a checkpoint that 6312968 wrote, and `TestCheckpointUnderAnAliasResumesAfterACrash`.
