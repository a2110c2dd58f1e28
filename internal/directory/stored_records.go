package directory

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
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

// PublishStoredRecords calls done when the home shards have committed the configuration of every document that
// this node stores, or a later one. It needs neither an owner nor a recovery, because a stored record is committed.
func (d *Directory) PublishStoredRecords(done func()) {
	var updates []*wire.KeyedRecord
	scanInTurns("", d.engine.Catalog().ScanStates, func(key string, state *wire.ReplicaState) {
		// The creation has registered the configuration with index 1.
		if state.Record.Configuration.Index > 1 && !catalog.IsPublished(state) {
			updates = append(updates, &wire.KeyedRecord{Key: key, Record: state.Record})
		}
	}, func(resume func()) {
		if len(updates) < maxStoredUpdateCount {
			d.deferToNextTurn(resume)
			return
		}
		full := updates
		updates = nil
		d.writeUpdates(full, resume)
	}, func() { d.writeUpdates(updates, done) })
}

// scanStoredKeys visits the key of each document of which the node has a replica or a forwarding pointer.
func (d *Directory) scanStoredKeys(visit func(key string), done func()) {
	scanInTurns("", d.engine.Catalog().ScanStates, func(key string, _ *wire.ReplicaState) { visit(key) }, d.deferToNextTurn, func() {
		// The pointers go last, because a replica may become one meanwhile.
		scanInTurns("", d.engine.Catalog().ScanForwardingPointers, func(key string, _ *wire.Record) { visit(key) }, d.deferToNextTurn, done)
	})
}

func (d *Directory) deferToNextTurn(resume func()) { d.env.Clock.AfterFunc(time.Millisecond, resume) }

// scanInTurns visits the documents that scan lists from startKey on, and calls pause after each storedScanSize keys.
func scanInTurns[T any](startKey string, scan func(string, func(string, T) bool), visit func(string, T), pause func(resume func()), done func()) {
	scannedCount := 0
	scan(startKey, func(key string, value T) bool {
		if !location.IsShardKey(key) {
			visit(key, value)
		}
		startKey = key + "\x00"
		scannedCount++
		return scannedCount < storedScanSize
	})
	if scannedCount < storedScanSize {
		done()
	} else {
		pause(func() { scanInTurns(startKey, scan, visit, pause, done) })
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
	d.writeHomeShard(updates[0].Key, &wire.ShardCommand{Updates: updates}, func(_ *wire.Record, failure *wire.Error) {
		if failure == nil {
			done()
		} else {
			d.env.Clock.AfterFunc(storedRetryDelay, func() { d.writeUntilCommitted(updates, done) })
		}
	})
}
