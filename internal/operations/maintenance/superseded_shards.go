package maintenance

import (
	"strings"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// The survivor of a home shard may have missed a move of the shard. The voters of that move then never query it, and would
// serve as a second shard (I9).

// announceRevivedRecord waits for a sync, because the record makes every earlier replica of shard erase itself.
func (e *Executor) announceRevivedRecord(shard *replication.Replica) {
	entry := &wire.ClusterEntry{
		Key: directory.RevivedRecordKeyPrefix + shard.Key(), Version: shard.Configuration().Generation, Value: disk.Encode(shard.Record()),
	}
	e.Env.Disk.AfterSync(func() {
		if e.Membership.GetEntry(entry.Key).GetVersion() < entry.Version {
			e.Membership.MergeEntries(entry)
		}
	})
}

// removeSupersededShards runs in the turn that stores the changed entries, and so before any message that follows them.
func (e *Executor) removeSupersededShards(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		if shardKey, found := strings.CutPrefix(entry.Key, directory.RevivedRecordKeyPrefix); found {
			e.Engine.HandleRemoval(shardKey, disk.Decode[wire.Record](entry.Value))
		}
	}
}
