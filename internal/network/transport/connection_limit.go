package transport

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// callDuration is how long after a call its reply is expected, or after a part of a transfer the next.
	callDuration     = 2 * time.Second
	minTransferBytes = 16 << 10
)

var errEvicted = errors.New("the connection was closed to stay within the limit on open files")

// usage orders connections by the harm of their eviction.
type usage uint32

const (
	usageIdle usage = iota
	// usageProbing awaits the acknowledgement of a hello or a ping.
	usageProbing
	// usageAwaitingReply carries a request of this node or a transfer to it, which would have to be sent again.
	usageAwaitingReply
	// usageDialling lasts until the peer's hello. The link would suspect the peer if the dial failed.
	usageDialling
)

func (c *connection) getUsage(now time.Duration) usage {
	current := usage(c.awaitedInput.Load())
	if int64(now) < c.callsEndAt.Load() {
		return max(current, usageAwaitingReply)
	}
	return current
}

func (t *Transport) markSent(c *connection, frame *wire.Frame) {
	t.markUsed(c)
	if frame.Ping || frame.Hello != nil {
		c.awaitedInput.CompareAndSwap(uint32(usageIdle), uint32(usageProbing))
	}
	if slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.CallId != 0 }) {
		c.callsEndAt.Store(int64(t.config.Now() + callDuration))
	}
}

func (t *Transport) markReceived(c *connection, sizeBytes int) {
	c.awaitedInput.Store(uint32(usageIdle))
	// The node sends nothing on the bulk connection that carries the content of its reads.
	if sizeBytes >= minTransferBytes {
		t.markUsed(c)
		c.callsEndAt.Store(int64(t.config.Now() + callDuration))
	}
}

// AdjustConnectionLimit adds delta to Config.MaxConnections. It is safe for concurrent use.
func (t *Transport) AdjustConnectionLimit(delta int) {
	t.mutex.Lock()
	t.connectionLimit += delta
	t.mutex.Unlock()
	if delta < 0 {
		t.enforceConnectionLimit()
	}
}

func (t *Transport) markUsed(c *connection) { c.lastUse.Store(t.useCount.Add(1)) }

// admitConnection counts c towards the limit. A refusal of c would let idle connections keep a needed peer out.
func (t *Transport) admitConnection(c *connection) {
	t.markUsed(c)
	t.enforceConnectionLimit()
}

func (t *Transport) enforceConnectionLimit() {
	for t.evictConnection() {
		t.warnings.Do(func() {
			t.config.Logger.Warn("closed the least recently used peer connection; raise the limit on open files (RLIMIT_NOFILE)")
		})
	}
}

// evictConnection closes the least recently used connection of the lowest usage, and returns true if connectionLimit is exceeded.
func (t *Transport) evictConnection() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) <= t.connectionLimit {
		return false
	}
	var evicted *connection
	admittedCount, now := 0, t.config.Now()
	for _, c := range t.connections {
		if lastUse := c.lastUse.Load(); lastUse != 0 && c.ctx.Err() == nil {
			admittedCount++
			if evicted == nil || cmp.Or(cmp.Compare(c.getUsage(now), evicted.getUsage(now)), cmp.Compare(lastUse, evicted.lastUse.Load())) < 0 {
				evicted = c
			}
		}
	}
	if admittedCount <= t.connectionLimit {
		return false
	}
	evicted.cancel(errEvicted)
	return true
}
