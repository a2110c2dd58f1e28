# A deletion as a duty

## Problem

An edit is uploaded until a mark says that the archive has it. [A deletion was sent once](../bugs/deletion-loses-unarchived-edits.md), by code of its own.

## Options

The rejected options were compared by reasoning, and not built.

| question | option | result |
|---|---|---|
| The last changes | A larger budget for the upload from memory | Still bounded, still without a base, and lost with the owner |
| | Keep the replicas until they are uploaded | Any replica erases itself when it learns of the tombstone, and the erasure would depend on the archive |
| | The ordinary upload, before the deletion is proposed (chosen) | The second upload path is deleted. A `DELETE` can get `unavailable` |
| Edits that overtake that upload | Refuse them from the start | Editors would wait for a backlog |
| | Refuse them during a second, short upload (chosen) | A busy document is deleted after two uploads |
| What an outage is | The last probe's result | Up to 10 s old, so a deletion just after a partition lost edits |
| | A probe for the waiting deletions, of at most 2 s (chosen) | An overloaded archiver is no outage |
| The source of the tombstone | A queue at each node that erases a replica | Knows neither a later bucket nor the last change |
| | A mark for each tombstone in the home shard | Each new owner reads every record |
| | One mark for each archive, as a position in the feed's index (chosen) | No new index. A new archive ID starts at position 0, and so gets every tombstone |

The mark is logged from cluster version 6 on, after 8 tombstones or 256 other changes. An owner that lacks it repeats that work, which the archiver recognizes.
The feed's index lacked the deletions of cluster version 4, so each shard adds those first.
