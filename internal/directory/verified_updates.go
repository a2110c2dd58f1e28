package directory

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Most of the cost of an update is the read of the record that it replaces, at each of five replicas. The owner therefore
// compares the records of a command before it proposes that. If each replaces the registered one, every replica stores them
// without reading or decoding any. It resolves a creation and a batch of summaries in the same way.

// verifyCommand returns what the owner proposes for command, which is the next entry of its log. The stored record of a key is
// the one that the entry will replace, unless an unapplied entry names that key.
func (s *Shard) verifyCommand(command *wire.ShardCommand) *wire.ShardCommand {
	isIndependent := command.Abort == nil && command.Stop == nil
	visitKeys(command, func(key string) {
		s.unappliedCounts[key]++
		isIndependent = isIndependent && s.unappliedCounts[key] == 1
	})
	switch hasCreate, hasSummaries := command.Create != nil, len(command.Summaries) > 0; {
	case !isIndependent || (hasCreate || hasSummaries) && len(command.Updates) > 0 || hasCreate && hasSummaries:
		return command
	case hasCreate:
		return s.resolveCreation(command)
	case hasSummaries:
		return s.resolveSummaries(command)
	}
	isVerified := command.UsesLineage
	for _, update := range command.Updates {
		isVerified = isVerified && s.replacesOwnRecord(update)
	}
	if !isVerified {
		return command
	}
	return &wire.ShardCommand{Updates: command.Updates, UsesLineage: true, IsVerified: true}
}

// resolveCreation leaves a command without a time as it is, because that may precede cluster version 5.
func (s *Shard) resolveCreation(command *wire.ShardCommand) *wire.ShardCommand {
	if command.TimeMs == 0 || command.Replaced != nil || s.FindRecord(command.Create.Key) != nil || s.isAborted(command.Create) {
		return command
	}
	return &wire.ShardCommand{Create: command.Create, TimeMs: command.TimeMs, IsResolved: true}
}

func (s *Shard) resolveSummaries(command *wire.ShardCommand) *wire.ShardCommand {
	resolved := &wire.ShardCommand{IsResolved: true}
	for _, summary := range command.Summaries {
		stored := s.FindSummary(summary.DocumentId)
		if merged := mergeSummary(stored, summary); merged != nil {
			merged.Position = stored.GetPosition()
			resolved.Summaries = append(resolved.Summaries, merged)
		}
	}
	return resolved
}

// applyResolved reads nothing, so command must not be applied again.
func (s *Shard) applyResolved(command *wire.ShardCommand) (registered *wire.Record) {
	for _, summary := range command.Summaries {
		s.storeSummary(summary, summary.Position)
	}
	if command.Create != nil {
		s.storeRecord(command.Create, nil)
	}
	return command.Create.GetRecord()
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

// visitKeys visits each key whose record, summary or aborted groups command may change.
func visitKeys(command *wire.ShardCommand, visit func(key string)) {
	if command.Create != nil {
		visit(command.Create.Key)
	}
	if command.Abort != nil {
		visit(command.Abort.Key)
	}
	for _, summary := range command.Summaries {
		visit(location.DocumentKey(summary.DocumentId))
	}
	for _, update := range command.Updates {
		visit(update.Key)
	}
}
