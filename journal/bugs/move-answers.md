# The answers to a move were not final

## Who found it

A model acting as an independent tester.

## How it showed

- A large move took effect seconds after its retry had got `move_refused`.
- A deposed owner gave that answer without a quorum.
- A move with another `history_id` raised the fence.
- A retried move that had succeeded was refused by its own fence.

## Cause

The owner checked the target before it checked for a move in progress, and refused from its own view. It applied the fence before
the history. After the move it redirected the request, and the router resent the count that this attempt had just raised. A fifth
case came from reading: an attempt that had passed the fence, and then waited for another move or for the overlay, could start
after a later attempt's final answer.

## Fix

The history is checked first. A move checks the fence again when it starts. A refusal waits for a quorum, and becomes a redirect
if any move is in progress. A redirect carries the count that its attempt has raised, and the router resends with it. That is safe
because the count is committed, and every final answer to a later attempt raises it again.

Accepting any older count at the target was rejected, because an attempt with another count must get `unavailable`. A refusal now
costs one round trip to a follower.

A second model tester found that the first version of this fix let a move take effect after its success. A gateway that got `fenced` retried with the new
count and without the mark of an abandoned attempt, so it did not raise the count under which its own abandoned router was still valid. Such a retry now keeps
the mark, also if only the router knows of the earlier attempt.

## Test

`internal/node/fabric/move_answer_test.go`.
