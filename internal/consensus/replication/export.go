package replication

import (
	"bytes"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Export reads the applied state of a replica for a transfer. Later edits do not change it.
type Export struct {
	Header   *wire.TransferHeader
	snapshot host.Snapshot
	// ranges holds the start and end keys of what is not read yet.
	ranges [][2][]byte
}

// NewExport captures the leader's applied state for the member replicaID.
func (r *Replica) NewExport(replicaID uint64) *Export {
	r.applier.writeCheckpoint()
	store, id := r.engine.env.Disk, r.getLogStore().id
	store.Commit(0)
	return &Export{
		Header: &wire.TransferHeader{
			Record: r.state.Record, ReplicaId: replicaID, SenderId: r.ID(), Term: r.state.Term,
			AppliedTerm: r.log.Applied().Term, AppliedIndex: r.log.Applied().Index,
			TruncatedTerm: r.log.Truncated().Term, TruncatedIndex: r.log.Truncated().Index,
		},
		snapshot: store.NewSnapshot(),
		ranges: [][2][]byte{
			{id.makeEntryKey(r.log.Truncated().Index + 1), id.makeEntryKey(r.log.Applied().Index + 1)},
			{id.makeKey(valueSection), id.makeKey(valueSection + 1)},
		},
	}
}

// ReadPairs returns the next pairs, which exceed maxBytes by at most one pair.
func (e *Export) ReadPairs(maxBytes int) (pairs []*wire.KeyValue, isLast bool) {
	for len(e.ranges) > 0 && maxBytes > 0 {
		e.snapshot.Scan(e.ranges[0][0], e.ranges[0][1], func(key, value []byte) bool {
			pairs = append(pairs, &wire.KeyValue{Key: bytes.Clone(key[storagePrefixLength:]), Value: bytes.Clone(value)})
			maxBytes -= len(key) + len(value)
			if maxBytes <= 0 {
				e.ranges[0][0] = append(bytes.Clone(key), 0)
			}
			return maxBytes > 0
		})
		if maxBytes > 0 {
			e.ranges = e.ranges[1:]
		}
	}
	return pairs, len(e.ranges) == 0
}

// Close releases the captured state.
func (e *Export) Close() { e.snapshot.Close() }

// EndTransfer makes the leader probe the member replicaID, unless it has acknowledged the state.
// If it still needs state, MemberStatus says so again.
func (r *Replica) EndTransfer(replicaID uint64) {
	if progress := r.findProgress(replicaID); progress != nil {
		r.core.Leader().EndTransfer(progress)
		r.drainOutbox()
	}
}
