package recovery

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// homeReadsPerMillisecond makes a turn through all shards last about a second when each has a batch.
	homeReadsPerMillisecond = 1
	maxHomeReadKeyCount     = 256
)

// homeReader batches the reads of rule 4 by home shard. Batches leave at a fixed rate, so a single read
// does not wait, and batches grow when a power cycle makes every replica of the node need one.
//
// A key only joins a batch that has not been sent, so each read starts after it was requested.
type homeReader struct {
	clock   *host.Clock
	handler Handler
	pacer   *host.Pacer
	// unsent is keyed by the shard's key.
	unsent map[string]*homeBatch
	// failures holds the result of each shard's last read, which is nil after a success.
	failures map[string]*wire.Error
}

type homeBatch struct {
	shardKey  string
	keys      []string
	callbacks []func(*wire.Record, *wire.Error)
	isUrgent  bool
}

func newHomeReader(clock *host.Clock, handler Handler) *homeReader {
	return &homeReader{
		clock: clock, handler: handler, pacer: clock.NewPacer(homeReadsPerMillisecond),
		unsent: map[string]*homeBatch{}, failures: map[string]*wire.Error{},
	}
}

// readRecord reads the registered record of key. It never calls done before it returns.
func (h *homeReader) readRecord(key string, done func(*wire.Record, *wire.Error)) {
	if location.IsShardKey(key) {
		h.handler.ReadHomeShard(key, done)
		return
	}
	shardKey := location.HomeShardKey(key)
	batch := h.unsent[shardKey]
	if batch == nil {
		batch = &homeBatch{shardKey: shardKey}
		h.unsent[shardKey] = batch
		h.pacer.Add(func() { h.sendBatch(batch) })
	}
	batch.keys, batch.callbacks = append(batch.keys, key), append(batch.callbacks, done)
	if len(batch.keys) == maxHomeReadKeyCount {
		h.sendBatch(batch)
	}
}

// markUrgent sends the unsent batch of key's home shard at the end of this turn.
func (h *homeReader) markUrgent(key string) {
	if batch := h.unsent[location.HomeShardKey(key)]; batch != nil && !batch.isUrgent {
		batch.isUrgent = true
		h.clock.AfterFunc(0, func() { h.sendBatch(batch) })
	}
}

// describeDelay returns why the reads of the home shard with shardKey do not succeed, or nil if that is unknown.
func (h *homeReader) describeDelay(shardKey string) *wire.Error {
	return cmp.Or(h.handler.DescribeDelay(shardKey), h.failures[shardKey])
}

func (h *homeReader) sendBatch(batch *homeBatch) {
	if h.unsent[batch.shardKey] != batch {
		return
	}
	delete(h.unsent, batch.shardKey)
	h.handler.ReadHomeShardBatch(batch.keys, func(records []*wire.KeyedRecord, failure *wire.Error) {
		if failure == nil && len(records) != len(batch.keys) {
			failure = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"home shard %q returned %d records for %d keys", batch.shardKey, len(records), len(batch.keys))
		}
		h.failures[batch.shardKey] = failure
		for index, done := range batch.callbacks {
			if failure != nil {
				done(nil, failure)
			} else {
				done(records[index].Record, nil)
			}
		}
	})
}
