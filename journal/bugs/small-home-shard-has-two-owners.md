# A home shard of three voters can have two owners

This is open. The only fix stops a cluster after an ordinary restart.

## Who found it

The recovery model. Release 0.4.0 [excluded it by a clause of the fault bound](../decisions/stop-token-confirmation.md#home-shards), and an independent review listed it.

## How it shows

1. A stops while B is unreachable, so C is the only holder of its token. A's disk is copied.
2. C is removed, and keeps running without learning that. A recovers with B, and the two replace C.
3. A starts from the copy, and reaches only C. It resumes by its token, and the two can elect a second owner.

The model needs 9 steps, or 11 with a clone of C in place of its removal. The simulator shows the same resumption in the product.
The copy and C are a majority of a former set of voters, so this is outside the fault model.

## Cause

A single holder suffices for a home shard. A document reads its home shard in that case, but a home shard has no other group to read.

## The attempt

Commit b2af0deb let a home shard's token count only if two of its other voters hold it, and removed the clause from the fault bounds of the model and the simulator.

It is safe. After the scripted stop, the model holds in 321,852 states with a removed holder and in 3,967,380 with a cloned one, and the test below passes.

But the model's liveness at a planned restart then fails in the initial state: B is down, A stops cleanly, and A never resumes. So does `TestOnlyPlannedRestartIsReadyDuringAnOutage`,
with three real nodes. While one site is down, any restart at another would make every document unavailable until that site returns or is removed.
That breaks a promise under two ordinary events, for a case that needs a copied disk, a removed node that runs and a partition around exactly those two. The commit was reverted.
The model keeps both results, as "rejected: two holders for a home shard".

## Why no rule gives both

In step 3, the copy and C have the disks and receive the messages of a planned restart while B is down. Whatever lets that restart serve lets them serve. Only the other side could still be stopped:

| alternative | why not |
|---|---|
| A's first boot refuses to recover without a removed holder | Modelled as "rejected: a survey waits for a removed holder". It is safe with a removed C, in 303,074 states. But a clone of C still gives two owners in 11 steps, and if C is really lost, the shard is blocked for good after 2 steps. The operator must then revive it, and the copy and C still form a second one |
| The token expires, and that boot waits for its expiry | Safety would depend on C's clock, and the fault model allows any wrong clock |

With a clone, A's first boot sees only that C has restarted and lacks the token, as after any stop of all nodes in turn. So both sides see an ordinary restart, and a rule that serves after both serves twice.

With five failure domains a home shard has five voters, and the case does not arise.

## Test

`TestStoppedCopyOfAHomeShardOfThreeDoesNotResumeWithARemovedHolder` is expected to fail.
