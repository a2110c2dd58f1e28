# When a stop token suffices

## Problem

A copy of a cleanly stopped disk resumed with the only holder of its token, a removed node that still ran, and the document had two owners.
For those two nodes this equals a planned restart while the third voter is down. The model excluded it by a clause of its fault bound, although the
guarantees tolerate any number of old disks on the former members of a document.

## Options

The clause was removed from `model/recovery` for documents. Each count is the shortest counterexample.

| option | result |
|---|---|
| The holders suffice, as in 0.3.0 | An obsolete owner in 9 steps |
| Also read the home shard while a member is silent | An obsolete owner in 10 steps. The shard has the record with the learners, and need not have the end of that move. The holder still forms a quorum with the copy |
| Also wait for the joining members | Blocks a planned restart while only an incoming voter is down |
| The same, but only if an earlier voter is silent | An obsolete owner in 9 steps. The move can end before the learner exists, and it then answers "lost" |
| If an earlier voter is silent, every joining member must be a holder in the stored configuration (chosen) | Holds after a scripted stop, in 196,282 states with a removed holder and 1,747,470 with a cloned one, and in 400,000 random walks. The unscripted search did not end in three minutes and 9 GB |

The read starts when the holders have answered. Waiting until the query to the silent member has failed would add a dial's timeout to each restart beside a machine that is down.

## Home shards

A home shard has no other group to read. The first attempt let its token excuse only one silent voter of five. No ablation could show that this is needed: with two holders, a later boot
of the stopped node must have queried one of them, because it accepts lost voters in only one failure domain. That rule was dropped, since it blocked a planned restart while two sites are down.

A home shard of three voters, as in a cluster of three failure domains, has one holder while a site is down. The model finds an obsolete owner in 9 steps there.
The only remedy is to wait for the third voter, so any restart during the outage of a site would stop the whole cluster until that site returns or is removed. The removed node and the copy are
a majority of a former set of voters, which the fault model already excludes, so this clause of the bound stays.
For 0.4.1 that remedy was [built and taken back](../bugs/small-home-shard-has-two-owners.md).

## Cost

A region that is cut off from a home shard cannot restart a voter of that shard's documents while another of their members is down.
A restart also waits if it falls between the logging and the applying of a repair's learner, while the replaced voter is down.
