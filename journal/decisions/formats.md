# Disk format 3 and wire format 2

## Problem

Recovery, fencing, overload control, history and rolling upgrades each need something on disk or on the wire. Disk format 2
and the backup file are released (4039bb0), so each separate change would need its own migration and fixture.

## Options

1. **Rewrite the store at the first start.** A node holds up to a million replicas, so the start would take minutes, and the
   rewrite would need its own crash safety and free space. Not built.
2. **One version for each feature.** Six migrations that no user ever runs apart. Not built.
3. **One additive version.** Every new field or table is defined so that its absence means what format 2 meant. The migration
   is then one atomic write of `BIVANE_FORMAT`, which keeps the released build from misreading the new fields. Chosen.

Format 3 stays open until the next release: the feature that first needs a field adds it. The `format-2.zip` fixtures never
change, and the `format-3.zip` ones are written again at the release. The wire format has no such constraint, because the step from
4039bb0 is a full stop. The client protocol only gains fields, because released libraries must keep working.

## Design

| change | form | meaning of its absence |
|---|---|---|
| Generation | `Configuration.generation` counts restores and revivals. A record's version is (generation, epoch, configuration index), and a request carries all three. A route token needs only the epoch, which [never falls](lost-documents.md). | Generation 0 |
| History ID | Pages, acks and appends carry `history_id`, which is derived from the group ID and the generation. Clients compare it for equality, and an owner refuses an append that names another. | The append is not checked |
| Cluster state | A set of `ClusterEntry{key, version, value}`. The higher (version, value) wins, and a node stores, hashes and passes on entries whose keys it does not know. Each is its own key in the store. Shard indexes are in a second, lazy table. Boots, failure domains, drains, revocations and the finalized wire version are entries. | The cluster ID and the removed names are read from the format 2 record |
| Subject | `subject` on an append, an edit and a client window. | The first subject that continues the window claims it |
| Time | `DocumentCommand.time`, the maximum of the owner's clock and the previous entry's time. | The edit has no time |
| Client expiry | `Append.known_seq`, and an expiry watermark in `DocumentState`. | The client keeps a compact record, and nothing has expired |
| `gc: false` | A flag in `DocumentCommand` and `DocumentState` that is only ever set. | Deleted content may be dropped |
| Snapshot chunks | Format 2 already stores a large snapshot as immutable log entries (`snapshot_part`, `part_indexes`). These are the chunks: a read names the snapshot's log index and a byte range. | A snapshot in one entry is one chunk |
| Large edits | An edit above 128 KiB is stored [in parts](large-writes.md), which `LargeEdit` lists. New parts have 128 KiB, and those of format 2 have 1 MiB. | The edit is whole in its entry |
| Frames and requests | Remaining time and stage timings on a request, the busy state on a frame, and a range of wire versions in `Hello`. | Not stored |
| Backup | `DocumentPart` gains the subject, the time and the flags above. A manifest is a new kind of record. | As in the rows above |

## Why clients do not see the generation itself

The first design gave clients the counter. A backup that is restored into two successive clusters would then have the same
generation twice with different histories, and so would a document that was missing from the backup and is created again. A random
generation solves that, but cannot order records: the record of a creator that lost its race could then supersede the winner's. So
records are ordered by the counter, and clients get the counter combined with the group ID, which is already random and stored.
