# The Go library reported an applied edit as refused

## Who found it

A model acting as an independent tester.

## How it showed

An edit was applied, its ack was lost with the connection, and the next token was refused. `Append` returned a plain
`permission_denied` or `token_expired`.

## Cause

Only an error in an `AppendResult` was marked with `ErrOutcomeUnknown`. A `Closed`, a terminal `GoAway`, a changed history, an
edit from a checkpoint, and a request whose next token could not be fetched were not.

## Fix

Each of these is now marked if an attempt is unanswered. The one plain refusal is that of the first Open's token, because the node
then discards the edits behind it.

A related mistake could double an edit: resent with another user's token, it was stored again under that user's alias. A session
and its checkpoint now record their subject, and refuse another while edits are unsaved.

A second model tester doubled an edit with a checkpoint of 6312968, which has no subject. Such edits are now sent with `refuses_alias`.

## Cost

More errors leave the outcome unknown, and a session with unsaved edits refuses the token of another subject.

## Test

`client/outcome_test.go`.
