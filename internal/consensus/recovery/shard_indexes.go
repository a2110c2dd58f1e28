package recovery

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strconv"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/membership"
)

// shardIndexes is rule 5. A home shard has no other group at which to register its moves, so the
// cluster state remembers the index of its last joint configuration that has ended. Every earlier
// configuration has voters that were superseded. The entries spread lazily, but every answer about the shard
// and every removal brings the index with it.
type shardIndexes struct{ membership *membership.Membership }

// HandleConfigurationEnd precedes the application of the entry that replaces ended in the group of key.
func (r *Recovery) HandleConfigurationEnd(key string, ended *wire.Configuration) {
	if location.IsShardKey(key) && location.IsJoint(ended) {
		r.membership.LazyState().MergeEntries(newShardIndexEntry(key, ended))
	}
}

// newShardIndexEntry returns an entry that is ordered by generation and then by index, because a
// revival may lower the index.
func newShardIndexEntry(key string, configuration *wire.Configuration) *wire.ClusterEntry {
	return &wire.ClusterEntry{
		Key:     formatShardIndexKey(key),
		Version: configuration.Generation, Value: binary.BigEndian.AppendUint64(nil, configuration.Index),
	}
}

// isSuperseded reports whether configuration is below the index of the home shard with key.
func (s shardIndexes) isSuperseded(key string, configuration *wire.Configuration) bool {
	own := newShardIndexEntry(key, configuration)
	known := s.getEntry(key)
	return cmp.Or(cmp.Compare(own.Version, known.GetVersion()), bytes.Compare(own.Value, known.GetValue())) < 0
}

func formatShardIndexKey(key string) string {
	return "shard/" + strconv.Itoa(location.HomeShardIndex(key))
}

// getEntry returns the index of the group of key, or nil if that is no home shard or has never moved.
func (s shardIndexes) getEntry(key string) *wire.ClusterEntry {
	if !location.IsShardKey(key) {
		return nil
	}
	return s.membership.LazyState().GetEntry(formatShardIndexKey(key))
}
