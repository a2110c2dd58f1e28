# A start of all nodes but one

## Problem

After all nodes had stopped, one that stayed down blocked its own documents, and every document whose home shard had a voter on it. That was about half of the documents of 12 nodes, although each had a majority.

## After a planned stop

A stop token proves that no boot has used a replica since its stop, but its holders keep it in memory, so a stop of all nodes loses it. Rule 13 gets the same proof from what is on the disks.

- Each node already stores the newest boot of every other. A member *confirms* if the boot that it knew before the asker's current one is the one that stopped.
- That covers every recovery which has asked all members. One that did without a member must be on record elsewhere, so it *registers* the stop at the document's home shard, which accepts one boot for each stop.
  That is one write for each shard, however many documents wait.
- A home shard has nowhere to register. With five voters it needs no record: three confirm, and any recovery since the stop has reached two of those three.

With 12 nodes and 120 documents, the last one acknowledged an edit 2.3 s after the start, those with a replica on the absent node included.

| Design | Counterexample of `model/recovery` |
|---|---|
| Confirmations alone | A resumes with B and commits. The copy of its stopped disk then resumes with C. 5 steps |
| Rule 13 registers, and a token does not | The same, with the token in place of either confirmation. 5 steps |
| My first design: a token needs no registration if every member is intact | A resumes by rule 13 without its only holder, which later accepts the token from the copy. 5 steps. All members must be holders |
| Home shards of three voters | The first counterexample. They still wait |
| Home shards whose token had two holders, one of them absent | A resumes by the token and the shard moves. The other holder has an old disk too. 8 steps |

The simulator's monitor twice took such a resumption for a survey, and reported the lagging replica's pre-vote: the absent member had been removed, or had answered earlier in the boot. It now asks only
whether the replica has kept every vote and acknowledgement.

The cost is that a planned restart during an outage writes to each home shard where it used to read, and that it waits for the member if that shard has been revived since the stop.

## After a crash

A disk that was copied while its node ran looks like one after a power failure, so nothing here applies. A document with a replica on the absent node must wait: that replica may be the only other one with an acknowledged edit.

A home shard has five voters, so four answers could do. They do within one configuration, if candidates and owners discard the support of a boot that has ended. They do not across a move, which the model shows
(`fewer answers`): A, B and E move the shard while C and D are cut off, A and B return on old disks, and E is absent. The four see exactly what a power failure shows, and form a second shard.
The fault model allows old disks on two former voters, so this was not built. `destroy-and-restart` therefore still waits for `remove --lost`, which comes 7 s after its restart.

| Not tried | Cost |
|---|---|
| A move of a home shard needs four of its five old voters | A shard with two voters down is not repaired. If a third of the sites are cut off, that is a third of the shards |
| A move with three pins those three as voters, until one of the other two has learned of it or is removed | The configuration has to track that, and Raft has to discard support. It delays only the repair of a third failure, so it is the design to model next |
