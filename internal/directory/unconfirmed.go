package directory

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// The survivor of a home shard cannot tell a creation that has committed without its knowledge from one that the lost voters
// have overwritten with another group. Registering the latter would displace that group, and dropping the former would hide the
// loss of a document whose replicas are all gone. A revival therefore stores such a creation as unconfirmed, where no reader
// sees it and so no dormant replica starts. It takes its key only if no node has claimed that when the revival is complete.

// maxConfirmationCount bounds the unconfirmed creations that the owner proposes at a time.
const maxConfirmationCount = 256

type unconfirmedCreations struct {
	// groups has the stored creations, at most one for each key.
	groups []*wire.KeyedRecord
	// proposedCount of them await the reply to their command.
	proposedCount int
	// skippedIndexes has the log entries that the revival in progress does not apply.
	skippedIndexes map[uint64]bool
}

func loadUnconfirmed(replica *replication.Replica) (loaded unconfirmedCreations) {
	if isRevivedShard(replica.Configuration()) {
		replica.Values().Scan(unconfirmedPrefix, unconfirmedPrefix+"\xff", func(name, value []byte) bool {
			loaded.groups = append(loaded.groups, &wire.KeyedRecord{Key: string(name[len(unconfirmedPrefix):]), Record: disk.Decode[wire.Record](value)})
			return true
		})
	}
	return loaded
}

// PrepareRevival implements replication.RevivalPreparer. It drops the replacement of a lost document, which then stays
// registered as lost. Before cluster version 6 it drops a creation too, because the next owner might not register it in time.
func (s *Shard) PrepareRevival(uncommitted []*wire.Entry, env *host.Environment) {
	var commands []*wire.ShardCommand
	for _, entry := range uncommitted {
		commands = append(commands, disk.Decode[wire.ShardCommand](entry.Data))
	}
	isChosen := collectChosenHistories(commands)
	s.unconfirmed.skippedIndexes = map[uint64]bool{}
	for index, command := range commands {
		group := command.Create
		if group == nil || isChosen[location.GetHistoryID(group.Record.Configuration)] {
			continue
		}
		s.unconfirmed.skippedIndexes[uncommitted[index].Index] = true
		_, isStored := s.replica.Values().Get(unconfirmedPrefix + group.Key)
		if command.Replaced == nil && !isStored && env.ClusterVersion.IsAtLeast(version.Cluster6) {
			s.replica.Values().Set(unconfirmedPrefix+group.Key, disk.Encode(group.Record))
		}
	}
}

// collectChosenHistories returns the IDs of the histories that commands prove to have been registered. Their creations must be
// applied, because the owner has verified or resolved the later commands against them.
func collectChosenHistories(commands []*wire.ShardCommand) map[uint64]bool {
	isChosen := map[uint64]bool{}
	for _, command := range commands {
		for _, update := range command.Updates {
			isChosen[location.GetHistoryID(update.Record.Configuration)] = true
		}
		for _, summary := range command.Summaries {
			isChosen[summary.HistoryId] = true
		}
		if command.Replaced != nil {
			isChosen[location.GetHistoryID(command.Replaced.Configuration)] = true
		}
	}
	return isChosen
}

// removeUnconfirmed ends the unconfirmed creation with the key of created, which may be nil.
func (s *Shard) removeUnconfirmed(created *wire.KeyedRecord) {
	if index := slices.IndexFunc(s.unconfirmed.groups, func(group *wire.KeyedRecord) bool { return group.Key == created.GetKey() }); index >= 0 {
		s.unconfirmed.groups = slices.Delete(s.unconfirmed.groups, index, index+1)
		s.replica.Values().Delete(unconfirmedPrefix + created.Key)
	}
}

// RegisterUnconfirmed proposes the unconfirmed creations of shard if its revival is complete. Until they are applied, it returns
// a redirect, so that the router repeats the request, which might find one of their keys free now. It is for the owner only.
func (d *Directory) RegisterUnconfirmed(shard *Shard) *wire.Error {
	unconfirmed, shardKey := &shard.unconfirmed, shard.replica.Key()
	if len(unconfirmed.groups) == 0 {
		return nil
	}
	if revival := d.findRevival(shardKey); IsRevivalIncomplete(revival) || revival.GetVersion() < shard.replica.Configuration().Generation {
		return nil
	}
	if unconfirmed.proposedCount == 0 {
		for _, group := range unconfirmed.groups[:min(len(unconfirmed.groups), maxConfirmationCount)] {
			unconfirmed.proposedCount++
			shard.Write(d.PrepareCommand(shardKey, &wire.ShardCommand{Create: group}), func(*wire.Response) { unconfirmed.proposedCount-- })
		}
	}
	return replication.NewRedirect().Error
}
