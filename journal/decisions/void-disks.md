# Void disks and lineages

## Problem

Old disks could rejoin after a revival of a home shard and register what they held. Two histories of one ID then had to be ordered, and 0.3.0 did that with
generations: 1000 *n* after revival *n*, 1000 *n* − 1 for a deletion, 500 for a revival by 0.1.0, tentative registrations, and a stored history of the boots in which a node had learned of each
revival. About 25 journal entries patch it, and six expected-to-fail tests remained. No arithmetic can work: an older document may serve again after a newer one, and *n* repeats
if no mounted disk knows of the last revival.

## Decision

Take away the reason for ordering. A revival is *complete* once every node has claimed its documents and reported, and from then on the shard is final.

- A disk is *void* if it lacks a revival for which its node has reported. It claims nothing. It compares its replicas with the shard, keeps those whose group and generation are registered, and sets the rest aside.
  The comparison ends the state, for each shard by itself.
- A *lineage* is a set of random revival IDs, stamped on each creation, restore, revival and deletion. `location.JudgeReplica` answers keep, erase or conflict, and `location.AdmitsClaim` is the shard's rule.
- After a revival, only the shard's answer erases another history. A peer's record merely starts a read.
- What is set aside never serves again. `bivane salvage` turns it into a backup, and the ordinary restore does the rest.

## What the model found

`model/revival` calls the two functions of the product. It finds both a displaced and an erased document under the rule of 0.3.0, and a violation for each of nine ablations.

| My first design | Counterexample | Change |
|---|---|---|
| A void disk may take new replicas, and a history with the current lineage is exempt from the void rule | A document is created on a void disk, another revival follows, and the disk does not claim it. 8 steps | A void disk takes no replica until it has compared. That also removed an input of the function |
| Only a regained group waits for the completion before it recovers, as in 0.3.0 | The survivor lists a history that a missed revival or restore has replaced. Its old disks recover beside the cut-off successor | No recovery reads an incomplete shard. I saw this while writing the model, and kept it as an ablation |
| A claim whose lineage is not comparable with the registered one is always refused | With three revivals and a fork, a disk of the superseded branch publishes the deletion of a lost history, which then excludes its serving restore. 16 steps, found by `-long` | A claim that names the registered history as replaced wins in that case |

Numbered revivals give two owners after a fork: both branches issue the same generation of one group.

## Options

| Option | Why not |
|---|---|
| A void disk may claim a free ID, as in 0.3.0. That is convenient, and would have left a dozen tests unchanged | The model serves a document again after clients have seen its ID free or deleted. Which of two returning documents wins depends on the order of the mounts |
| A command that registers a set-aside group | It must stop a serving group first, and undoes the finality on which the rule rests. A restore into a free ID, or under a prefix, does the same with no new state |
| A stored mark in each replica that serves after a revival | Released disks lack it. With a final shard it is not needed |
| The node builds the salvaged document | Applying the log's tail writes to the replica, which a claim may still reinstate. The command copies the raw values, and applies them in its own memory |
| A union of revival IDs in the cluster state | After a fork each branch would be void for the other, and erase the other's shard. A home shard's generation is now the time in seconds, so the later revival prevails through the existing order of versions |
| Delete the generation floor too | Clients rely on epochs that never fall, and caches prefer higher versions. The floor stays, but no replica's fate depends on it |

`directory/legacy_updates.go` keeps the shard's rule of 0.3.0 for log entries without `uses_lineage`, because replicas of both releases must apply an entry alike.
It can go when no supported release writes such entries.

## Original disks that return at once

The void rule cannot help when three nodes swap their temporary disks together: repair had put a majority of 155 home shards on them, and those replicas are gone. A revival now marks the nodes that it finds
emptied, and for 24 hours placement puts at most one replica of a group on them, if it has a choice. Without an end the ring would stay unbalanced for good. Marking every node that starts on an empty disk was rejected,
because a rolling replacement of disks would then push replicas to distant sites.

## Forks of one document

If a whole cluster returns to its disks from before a revival and is revived again, both revivals give a document the same group, generation, terms and replica IDs, and different edits.
The rule above tells the two apart by their lineages, but three things did not consult it:

| What compared only the group and the generation | Result | Change |
|---|---|---|
| The history ID | Clients could not see that the history had changed. `bivane salvage --discard` took both for one history, saved one and erased both | The ID's upper 20 bits include the lineage. Its lower 32 still identify the group, which a feed needs to ignore a late page of a superseded history |
| Retained copies, through the history ID | Read, not reproduced: a transfer could continue a copy of the other history | The same |
| A recovery whose other voters are intact, which reads no home shard | While the shard was unreachable, a replica of the first history recovered as a voter of the second | A query carries the lineage, and a replica of a fork answers as a lost one. That forces the read |

The last case first seemed safe, because the old disk knew of boots that fenced the running ones. It appears once the other nodes have restarted a few times.

The model at first had no recovery without a read of the shard. With that step it confirms the lineage in queries for equal generations (without it: mixed histories), and finds a case that the lineage misses, in 11 steps and without a fork of the shard.
A document is revived, the home shard forgets that, and the document is revived again from an older disk of the same survivor. A survivor keeps its replica ID, and the second lineage includes the first.
When the first disk returned, its replica voted in the second history with the first one's log, and the shard's record told it to stay. Such a disk is always void, so a void disk now reads the shard in every recovery, and keeps only the registered generation.

The model had also let a fork forget every final deletion and every abandoned history. It now forgets only what the undone revival had made final, and more only if the mounted disks lack a report for an earlier one.

## Costs

- A document whose disks all return after a complete revival needs a salvage and a restore. In 0.3.0 it came back by itself if its ID was still free.
- While a revival is incomplete, every recovery that needs the shard waits, and not only that of a regained document. The error names the missing node.
- Each node compares twice for each revival, and a superseded replica in a revived shard costs one read before its erasure.
- A record has 8 bytes for each revival of its home shard that preceded it.
- Two histories from earlier releases have no lineage, so they conflict where 0.3.0 erased one. The exception is a tombstone that the shard has never lost: it erases a void replica of its ID whose generation is not higher.
  That replica could be the newer document only if an earlier release revived the shard twice, the second time from a disk that predates the first. Its ID answers `deleted` either way.
