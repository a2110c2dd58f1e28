# An append took effect after its refusal, through a second attempt

## Who found it

The simulator, in seed 126 of `TestFixedSeedsHaveNoViolationAndReachEveryStep` (I11).

## How it showed

During a move, an edit with `client_seq` 2 reached the new owner twice: directly, and through the old owner. The direct attempt got
`client_seq_gap`. The client then sent edit 1, and the other attempt committed edit 2.

## Cause

An attempt that is refused raises a fence and is executed again. Both attempts passed the fence before either refusal was confirmed.
The second then raised a fence of its own and ran under it, although the first one's fence had excluded it.

## Fix

An attempt checks the fence again before it raises one.

## Test

`document.TestAttemptThatIsFencedWhileItsRefusalWaitsIsNotExecutedAgain`.
