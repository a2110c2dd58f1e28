# Backup and revival

## Backup

A backup must hold a consistent prefix of each document, with its client windows, while the documents are edited, compacted and moved.
Only the last option was built.

| Option | Problem |
|---|---|
| Copy each node's store | Three copies, a moving document can be missed, and it restores only to the same topology |
| Reuse the state transfer of a move | It pins a store snapshot at the owner, fails with each move, and holds Raft configurations |
| List the home shards, and read each document with stateless requests | Windows and edits are read at different moments |

Order solves that problem. The windows are read first and the edits afterwards, so replaying the edits brings each window up to date.
Only a newer snapshot breaks this, and the copy of that document then restarts. A document under 1 MiB takes one request.

A restore goes through the document's log, so it needs no second replication path. Each part names a hash of the content, which makes
repeating it harmless. With 10,000 documents and 62 MB on four nodes, the backup took 5.4 s and the restore 13.7 s.

## Revival

| Option | Problem |
|---|---|
| Copy the survivor into a new group, and swap it in at the home shard | Two groups for one name, which routing, forwarding pointers and I6 all exclude. It has several steps that a crash can separate |
| Make the survivor the only voter of the same group | One voter violates I2 |

The second is one atomic write, and works for home shards too. The group serves no request until ordinary repair has added voters, so no
edit is acknowledged from one failure domain. The term and the replica IDs jump by 1,000, past anything that the lost quorum is likely to have used.

I first treated every group with a quorum of surviving disks as intact. The first test showed a home shard with three of five replicas that stayed
unavailable: one had restarted, and I8 does not let it recover while two others are lost. Such a shard now counts as revivable if no owner answers.

The inspection of a home shard first made one lookup. Right after two of seven nodes had returned with empty disks, that left ten or more shards
undecided. I suspected timeouts under 1,024 concurrent inspections, but the lookups took about 200 ms and had no error: each emptied node was
ready with a single ring neighbour, which had no record either. The overlay gives only hints (I1), so the lookup is now repeated for 10 s.

## A second inspection of home shards

With two disks wiped and a third node restarted, `revive` on a busy machine found some home shards intact and then could not list them. Eight
of eight concurrent runs failed, and a second command always succeeded. The first fix treated the symptom: the command probed the shards that it
had found intact, and inspected again those that did not answer.

A scripted test then gave the same wrong diagnosis. The inspection counted only members that had answered "lost", so a shard with one such member, one
wiped member that was still starting, and one restarted member passed as intact. A member that does not answer now counts as possibly lost. Such a shard
is intact only if its owner answers, and otherwise its members are asked once more. The probes of the first fix are gone.
