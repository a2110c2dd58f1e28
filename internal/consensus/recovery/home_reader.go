package recovery

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// homeReadInterval makes a cycle through all shards last about a second when each has a batch.
	homeReadInterval = time.Millisecond
	// maxHomeReadBurst keeps that rate when turns are long. Slowing down would save a busy node nothing,
	// because a replica that a request reaches first needs a read of its own.
	maxHomeReadBurst    = 64 * homeReadInterval
	maxHomeReadKeyCount = 256
)

// homeReader batches the reads of rule 4 by home shard. Batches leave at a fixed rate, so a single read
// does not wait, and batches grow when a power cycle makes every replica of the node need one.
//
// A key only joins a batch that has not been sent, so each read starts after it was requested.
type homeReader struct {
	clock   *host.Clock
	handler Handler
	// unsent is keyed by the shard's key.
	unsent map[string]*homeBatch
	// queue holds the batches in order of creation. Some may have been sent ahead of their turn.
	queue      []*homeBatch
	timer      *host.Timer
	nextSendAt time.Duration
	// failures holds the result of each shard's last read, which is nil after a success.
	failures map[string]*wire.Error
}

type homeBatch struct {
	shardKey  string
	items     []*wire.KnownConfiguration
	callbacks []func(*wire.Record, *wire.Error)
	isUrgent  bool
}

func newHomeReader(clock *host.Clock, handler Handler) *homeReader {
	h := &homeReader{clock: clock, handler: handler, unsent: map[string]*homeBatch{}, failures: map[string]*wire.Error{}}
	h.timer = clock.NewTimer(h.sendQueued)
	return h
}

// readRecord reads the registered record of known.Key, which may be omitted unless it supersedes known. It
// never calls done before it returns.
func (h *homeReader) readRecord(known *wire.KnownConfiguration, done func(*wire.Record, *wire.Error)) {
	key := known.Key
	if location.IsShardKey(key) {
		h.handler.ReadHomeShard(key, done)
		return
	}
	shardKey := location.HomeShardKey(key)
	batch := h.unsent[shardKey]
	if batch == nil {
		batch = &homeBatch{shardKey: shardKey}
		h.unsent[shardKey], h.queue = batch, append(h.queue, batch)
		h.timer.RunWithin(max(0, h.nextSendAt-h.clock.Now()))
	}
	batch.items = append(batch.items, known)
	batch.callbacks = append(batch.callbacks, done)
	if len(batch.items) == maxHomeReadKeyCount {
		h.sendBatch(batch)
	}
}

func (h *homeReader) sendQueued() {
	now := h.clock.Now()
	for len(h.queue) > 0 && h.nextSendAt <= now {
		batch := h.queue[0]
		h.queue[0], h.queue = nil, h.queue[1:]
		if h.unsent[batch.shardKey] == batch {
			h.nextSendAt = max(h.nextSendAt, now-maxHomeReadBurst) + homeReadInterval
			h.sendBatch(batch)
		}
	}
	if len(h.queue) > 0 {
		h.timer.RunWithin(h.nextSendAt - now)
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
	h.handler.ReadHomeShardBatch(batch.items, func(records []*wire.KeyedRecord, failure *wire.Error) {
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
