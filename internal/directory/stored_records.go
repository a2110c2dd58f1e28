package directory

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// storedScanSize replicas are read in one turn. It is large because no document is served meanwhile.
	storedScanSize = 4096
	// maxStoredUpdateCount bounds the records in memory, and lets a command have about 64.
	maxStoredUpdateCount = 64 * location.ShardCount
	storedRetryDelay     = 200 * time.Millisecond
)

// recordScan visits keys from startKey in order, while visit returns true. update is nil unless it is to be published.
type recordScan func(startKey string, visit func(key string, update *wire.KeyedRecord) bool)

// PublishStoredRecords calls done when the home shards have committed the configuration of every document that
// this node stores, or a later one. It needs neither an owner nor a recovery, because a stored record is committed.
func (d *Directory) PublishStoredRecords(done func()) {
	d.scanStoredRecords("", nil, d.newReplicaScan(func(_ string, state *wire.ReplicaState) bool {
		// The creation has registered the configuration with index 1.
		return state.Record.Configuration.Index > 1 && !replication.IsPublished(state)
	}), done)
}

// RepublishStoredRecords is PublishStoredRecords for the documents of some home shards, which may have lost
// what they had committed. It includes the forwarding pointers, which may be all that remains of a deletion or a move.
func (d *Directory) RepublishStoredRecords(hasShardKey map[string]bool, done func()) {
	scanReplicas := d.newReplicaScan(func(key string, _ *wire.ReplicaState) bool { return hasShardKey[location.HomeShardKey(key)] })
	scanPointers := func(startKey string, visit func(string, *wire.KeyedRecord) bool) {
		d.engine.ScanForwardingPointers(startKey, func(key string, pointer *wire.Record) bool {
			if !hasShardKey[location.HomeShardKey(key)] {
				return visit(key, nil)
			}
			return visit(key, &wire.KeyedRecord{Key: key, Record: pointer, IsUpdateOnly: !pointer.Configuration.Deleted})
		})
	}
	// The pointers go last, because a replica may become one meanwhile.
	d.scanStoredRecords("", nil, scanReplicas, func() { d.scanStoredRecords("", nil, scanPointers, done) })
}

func (d *Directory) newReplicaScan(isSelected func(key string, state *wire.ReplicaState) bool) recordScan {
	return func(startKey string, visit func(string, *wire.KeyedRecord) bool) {
		d.engine.ScanStates(startKey, func(key string, state *wire.ReplicaState) bool {
			if location.IsShardKey(key) || !isSelected(key, state) {
				return visit(key, nil)
			}
			return visit(key, &wire.KeyedRecord{Key: key, Record: state.Record, IsTentative: d.engine.IsRecovering(state)})
		})
	}
}

func (d *Directory) scanStoredRecords(startKey string, updates []*wire.KeyedRecord, scan recordScan, done func()) {
	scannedCount := 0
	scan(startKey, func(key string, update *wire.KeyedRecord) bool {
		if update != nil {
			updates = append(updates, update)
		}
		startKey = key + "\x00"
		scannedCount++
		return scannedCount < storedScanSize
	})
	switch {
	case scannedCount < storedScanSize:
		d.writeUpdates(updates, done)
	case len(updates) >= maxStoredUpdateCount:
		d.writeUpdates(updates, func() { d.scanStoredRecords(startKey, nil, scan, done) })
	default:
		d.env.Clock.AfterFunc(time.Millisecond, func() { d.scanStoredRecords(startKey, updates, scan, done) })
	}
}

func (d *Directory) writeUpdates(updates []*wire.KeyedRecord, done func()) {
	updatesByShard := make([][]*wire.KeyedRecord, location.ShardCount)
	for _, update := range updates {
		index := location.HomeShardIndex(update.Key)
		updatesByShard[index] = append(updatesByShard[index], update)
	}
	var batches [][]*wire.KeyedRecord
	for _, shardUpdates := range updatesByShard {
		batches = slices.AppendSeq(batches, slices.Chunk(shardUpdates, maxUpdateCount))
	}
	host.RunForEach(batches, d.writeUntilCommitted, done)
}

func (d *Directory) writeUntilCommitted(updates []*wire.KeyedRecord, done func()) {
	finish := func(failure *wire.Error) {
		if failure == nil {
			done()
		} else {
			d.env.Clock.AfterFunc(storedRetryDelay, func() { d.writeUntilCommitted(updates, done) })
		}
	}
	d.writeHomeShard(updates[0].Key, &wire.ShardCommand{Updates: updates}, func(_ *wire.Record, failure *wire.Error) {
		if failure == nil && d.HasRevivedHomeShard(updates[0].Key) {
			d.removeSupersededReplicas(updates, finish)
		} else {
			finish(failure)
		}
	})
}
