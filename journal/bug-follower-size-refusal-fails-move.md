# A follower without disk space makes a move fail with `move_refused` (open)

**Found by** a model that tested the [disk reservations](bug-transfers-overfill-node.md), which cause it.

**Symptom.** `doc move` to a site with free space was refused, because a neighbouring site had too little (OPS-17). The same command succeeded when it was repeated at once.

**Cause.** The target remembers its follower's refusal, but chooses other followers only for the next request.

**Fix.** None was tried. `HandleReserve` could choose again.

**Test.** `TestMoveChoosesOtherFollowersAfterARefusedSize` is expected to fail.
