package recovery

import (
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// ListInheritedShardEntries returns the log position of the stored configuration of each home shard that has
// moved (rule 11). It replaces the index of rule 5, which a store of disk format 2 has not kept.
func (r *Recovery) ListInheritedShardEntries() (entries []*wire.ClusterEntry) {
	r.engine.Catalog().ScanStates(location.ShardKey(0), func(key string, state *wire.ReplicaState) bool {
		if configuration := state.Record.Configuration; configuration.Index > 1 {
			entries = append(entries, newInheritedShardEntry(key, configuration))
		}
		return true
	})
	return entries
}

func newInheritedShardEntry(key string, configuration *wire.Configuration) *wire.ClusterEntry {
	entry := newShardIndexEntry(key, configuration)
	entry.Key, entry.Value = "inherited-"+entry.Key, binary.BigEndian.AppendUint64(entry.Value, configuration.Term)
	return entry
}

func decodeInheritedShardEntry(entry *wire.ClusterEntry) *wire.Configuration {
	return &wire.Configuration{
		Generation: entry.Version, Index: binary.BigEndian.Uint64(entry.Value), Term: binary.BigEndian.Uint64(entry.Value[8:]),
	}
}

// isBelowInheritedShard reports whether the survey of a home shard has not reached the newest configuration that any
// node took over. Finding it in a log suffices, because the only replica that has applied it may be lost.
func (s *survey) isBelowInheritedShard(answers round) bool {
	inherited := s.membership.GetEntry(newInheritedShardEntry(s.key, s.newest.Configuration).Key)
	if inherited == nil || !location.IsLaterConfiguration(decodeInheritedShardEntry(inherited), s.newest.Configuration) {
		return false
	}
	_, pending := s.engine.InspectLog(s.key, s.state)
	for _, answered := range answers {
		pending = append(pending, answered.report.Pending...)
	}
	return !slices.ContainsFunc(pending, func(logged *wire.Configuration) bool {
		return clusterstate.CompareEntries(newInheritedShardEntry(s.key, logged), inherited) == 0
	})
}
