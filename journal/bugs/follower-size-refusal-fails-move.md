# A follower without disk space made a move fail with `move_refused`

**Found by** a model that tested the [disk reservations](transfers-overfill-node.md), which cause it.

**Symptom.** `doc move` to a site with free space was refused, because a neighbouring site had too little (OPS-17). The same command succeeded when it was repeated at once.

**Cause.** The target remembered its follower's refusal, but chose other followers only for the next request.

**Fix.** The target chooses again after each new refusal of the size, for as long as it remembers the first one (30 s).

**Cost.** One round trip for each refusal, and the followers may be farther away.

**Test.** `TestMoveChoosesOtherFollowersAfterARefusedSize`.
