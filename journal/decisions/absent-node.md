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

A home shard has five voters, so four answers can do (rules 14 to 16). In `destroy-and-restart`, 90% of the documents were writable after 2.8 s, and the rest after 9.0 to 9.6, because their shards waited for `remove --lost`.

Four answers alone are unsafe across a move. A, B and E move the shard while C and D are cut off, A and B return on old disks, and E is absent. The four see exactly what a power failure shows, and form a second shard.
Nothing that a survey asks can tell the two apart, so the move has to prevent it.

| Design | Outcome |
|---|---|
| A move needs four of its five old voters | Safe, but a shard with two voters down is not repaired. If a third of the sites are cut off, that is a third of the shards |
| A move with three pins those three, until a fourth knows or is removed | Built. It delays only the repair of a third failure, and a drain. The owner asks the absent two only when it needs to, so no timer runs |
| A document reads four of its shard's voters, and the shard stays down | The same counterexample, if the document has moved too |
| The recovering voter raises every term instead of rule 16 | The absent voter may be a candidate of any higher term, and hold a forgotten vote |

Each clause has an ablation in `model/recovery/absent_voter.go`, with a counterexample of 4 to 10 steps. "One omitted and one lost" first seemed safe, because the lost voter stayed a member in that scope and so used up the fault bound.
The model's bound exempted a removed node that keeps running with a stale log. Rule 15 counts a removed voter as informed, so it needs the documented bound, in which that node counts.

A configuration of release 0.3.0 may have been left by three voters without a record. Rule 14 therefore applies only to a configuration with a guard, which an owner adds after the finalization.

In one run each at scales 0.3 and 0.5 on four shared cores, 99.9% of the documents were then writable after 3.5 and 4.4 s. The slowest took 7.7 and 8.5 s, which misses the bound of 7 s. A later run at scale 0.6 had one such document, at 7.7 s.

Its creation had been in flight at the lost site, so it had a replica there, and rightly waited for `remove --lost`. It was writable 0.7 s after that. The bench did not know of the replica, and counted from the heal of the other
crash, 7 s earlier. It now attributes a fault to a document that a user at or beside its target is just creating. The next run, on four shared cores, took 5.1 s at most. The fabric did not change.

## What keeps `power-loss-stored` above 7 s

It took 9.65 s on 8 quiet cores, before the changes above. In a profile at scale 0.6, the home shards served after 1.3 s, and the rest of 7.2 s was CPU time for 30,000 documents that open at once.
The profile is flat: recovery has 14% and the garbage collector 11%. The survey's fingerprints save nothing there, because every replica has a tail after a power failure. The next gain is in the cost of an open.
