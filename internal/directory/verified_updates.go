package directory

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Most of the cost of an update is the read of the record that it replaces, at each of five replicas. The owner therefore
// compares the records of a command before it proposes that. If each replaces the registered one, every replica stores them
// without reading or decoding any.

// verifyCommand returns what the owner proposes for command, which is the next entry of its log. The stored record of a key is
// the one that the entry will replace, unless an unapplied entry names that key.
func (s *Shard) verifyCommand(command *wire.ShardCommand) *wire.ShardCommand {
	isVerified := command.UsesLineage && command.Create == nil && command.Abort == nil && len(command.Summaries) == 0
	visitKeys(command, func(key string) {
		s.unappliedCounts[key]++
		isVerified = isVerified && s.unappliedCounts[key] == 1
	})
	for _, update := range command.Updates {
		isVerified = isVerified && s.replacesOwnRecord(update)
	}
	if !isVerified {
		return command
	}
	return &wire.ShardCommand{Updates: command.Updates, UsesLineage: true, IsVerified: true}
}

// replacesOwnRecord reports whether update only gives a live history its next record, which changes no summary.
func (s *Shard) replacesOwnRecord(update *wire.KeyedRecord) bool {
	known, next := s.FindRecord(update.Key), update.Record.Configuration
	return known != nil && !known.Configuration.Deleted && !next.Deleted && location.IsSameHistory(next, known.Configuration) &&
		slices.Equal(next.Lineage, known.Configuration.Lineage) && location.IsNewer(update.Record, known)
}

// applyIfVerified reports whether entry was verified.
func (s *Shard) applyIfVerified(entry *wire.Entry) bool {
	command := disk.Decode[wire.VerifiedShardCommand](entry.Data)
	if command.IsVerified {
		for _, update := range command.Updates {
			s.replica.Values().Set(recordPrefix+update.Key, update.Record)
		}
	}
	return command.IsVerified
}

func (s *Shard) releaseKey(key string) {
	if s.unappliedCounts[key]--; s.unappliedCounts[key] == 0 {
		delete(s.unappliedCounts, key)
	}
}

// visitKeys visits each key whose record command may change.
func visitKeys(command *wire.ShardCommand, visit func(key string)) {
	if command.Create != nil {
		visit(command.Create.Key)
	}
	for _, update := range command.Updates {
		visit(update.Key)
	}
}
