# A home shard of three voters could have two owners

## Who found it

The recovery model. Release 0.4.0 [excluded it by a clause of the fault bound](../decisions/stop-token-confirmation.md#home-shards), and an independent review listed it.

## How it showed

1. A stops while B is unreachable, so C is the only holder of its token. A's disk is copied.
2. C is removed, and keeps running without learning that. A recovers with B, and the two replace C.
3. A starts from the copy, and reaches only C. It resumes by its token, and the two elect a second owner.

The simulator shows the same resumption in the product. With a clone of C in place of its removal, the model needs 11 steps.

## Cause

A single holder sufficed for a home shard. A document reads its home shard in that case, but a home shard has no other group to read.

## Fix

A home shard's token counts only if two of its other voters hold it. A later boot accepts lost voters in one failure domain only, so it has queried one of the two.
The clause is gone from the fault bounds of the model and of the simulator. After the scripted stop, the model holds in 321,852 states with a removed holder, and in 3,967,380 with a cloned one.

No rule keeps the restart without the third voter, because the copy and C receive exactly the messages of a planned restart while B is down.

| alternative | why not |
|---|---|
| A's first boot refuses to recover without a removed holder | The operator must then revive the shard, and the copy and C still form a second one |
| The token expires, and that boot waits for its expiry | Safety would depend on C's clock, and the fault model allows any wrong clock |

## Cost

With three or four failure domains, a node that restarts while another voter of a home shard is down now waits, as it does after a crash.
That shard is unavailable until the voter returns or is removed with `--lost`, and so are its documents that have replicas on both nodes. With three nodes, those are all documents.
`safe-to-stop` refuses such a stop. Home shards of five voters are not affected.

## Test

`TestStoppedCopyOfAHomeShardOfThreeDoesNotResumeWithARemovedHolder`, `TestHomeShardOfThreeResumesWhenItsSilentVoterIsRemoved`, `TestTokenVerdict`, and the model's "one holder suffices for a home shard".
