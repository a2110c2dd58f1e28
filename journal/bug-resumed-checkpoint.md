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

A checkpoint records how many of its edits own their `client_seq`, and `already_applied` confirms only those. The first new edit
of a resumed session is *tentative*: it is sent alone, after `Opened`, so an ack whose seq is not above the opened seq belongs to
another edit. After such an ack, `client_seq_reused` or `already_applied`, the session continues at the next free `client_seq`. A
tentative edit that a checkpoint holds is never renumbered, because a second resume would then apply it twice. If it collides, the
session ends with `ErrOutcomeUnknown`.

A new client ID for the new edits would need no proof. It was rejected because applications recognise their own edits by
`Session.ClientID`, and may have chosen it.

The cost is that the first new edit after `Resume` waits for the open and for the stored edits, and the second for the first. A
checkpoint of 6312968 records no ownership, so `already_applied` ends its session with `ErrOutcomeUnknown`.

## Test

`client/resume_test.go`, which also resumes a checkpoint that 6312968 wrote.
