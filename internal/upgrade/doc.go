// Package upgrade holds the migrations: the code that converts what an earlier release has stored. Every release must
// open the disks of all earlier ones, so a migration is never deleted, unlike a gate of the cluster version.
//
// Most changes of the format need none, because they add a table or a field whose absence has the earlier meaning.
// The package that decodes such a field also interprets its absence.
//
// Only disk format 2 needs migrations so far. MigrateClusterState converts what one node can convert alone, at its first
// start. Barrier then coordinates the steps that need every node. Both write only entries of the cluster
// state and records of home shards, so an interrupted migration is simply repeated.
package upgrade
