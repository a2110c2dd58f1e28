package cache

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// probeInterval is the silence after which the sender of a stream is probed. No call waits for it, so
// the link would otherwise take seconds to notice its failure.
const probeInterval = 250 * time.Millisecond

var errTransferEnded = errors.New("the transfer has ended, or uses another stream")

// receiver puts the chunks of a transfer in order. It answers a chunk only when that is stored, so the
// sender's window bounds those that wait.
type receiver struct {
	// sender is nil until a response has named the stream.
	sender    *link.Peer
	streamID  uint64
	nextIndex uint32
	waiting   []arrivedChunk
	startedAt time.Duration
	timer     *host.Timer
}

type arrivedChunk struct {
	from    *link.Peer
	message *wire.Message
}

// HandleChunk takes a wire.ContentChunk.
func (c *Cache) HandleChunk(from *link.Peer, message *wire.Message) {
	if hasContent(message.GetContentChunk().Page) {
		c.getChannel(from).receivedAt = c.env.Clock.Now()
	}
	t := c.transfers[message.GetContentChunk().TransferId]
	if t == nil {
		from.Reply(message, wire.NewOutcome(errTransferEnded))
		return
	}
	t.receiver.waiting = append(t.receiver.waiting, arrivedChunk{from, message})
	t.scheduleChunk()
}

// HandleLinkFailure ends the streams from peer, which may have lost a chunk. Their readers ask again.
func (c *Cache) HandleLinkFailure(peer *link.Peer) {
	for _, id := range slices.Sorted(maps.Keys(c.transfers)) {
		if t := c.transfers[id]; t != nil && t.receiver.sender == peer {
			t.finish(t.emptyResult)
		}
	}
}

func (t *transfer) acceptStream(sender *link.Peer, streamID uint64) {
	if t.isFinished {
		return
	}
	r, clock := &t.receiver, t.document.cache.env.Clock
	r.sender, r.streamID, r.startedAt = sender, streamID, clock.Now()
	r.timer, t.task.step = clock.AfterFunc(probeInterval, t.checkProgress), t.storeNextChunk
	t.scheduleChunk()
}

// storeNextChunk takes one chunk in each event.
func (t *transfer) storeNextChunk() {
	r := &t.receiver
	index := slices.IndexFunc(r.waiting, func(arrived arrivedChunk) bool {
		chunk := arrived.message.GetContentChunk()
		return chunk.StreamId != r.streamID || chunk.IsAborted || chunk.Index <= r.nextIndex
	})
	if index < 0 || t.awaitBuffer() {
		return
	}
	arrived := r.waiting[index]
	r.waiting = slices.Delete(r.waiting, index, index+1)
	arrived.from.Reply(arrived.message, wire.NewOutcome(t.consumeChunk(arrived.message.GetContentChunk())))
	t.scheduleChunk()
}

func (t *transfer) scheduleChunk() {
	if t.receiver.sender != nil && len(t.receiver.waiting) > 0 {
		t.task.schedule()
	}
}

func (t *transfer) consumeChunk(chunk *wire.ContentChunk) error {
	switch r := &t.receiver; {
	case chunk.StreamId != r.streamID:
		return errTransferEnded
	case chunk.IsAborted:
		t.finish(t.emptyResult)
	case chunk.Index == r.nextIndex:
		r.nextIndex++
		if t.receiveContent(r.sender, chunk.Page, chunk.Fragment); chunk.IsLast {
			t.finish(cmp.Or(chunk.Error, t.emptyResult))
		}
	}
	return nil
}

// checkProgress counts the chunks of all the sender's streams once this one has had a chunk, because they take turns.
// A stream that has to wait for others starts with an empty chunk.
func (t *transfer) checkProgress() {
	c, r := t.document.cache, &t.receiver
	silence := c.env.Clock.Now() - max(r.startedAt, c.getChannel(r.sender).receivedAt)
	if silence >= timeouts.Request || r.nextIndex == 0 && c.env.Clock.Now()-r.startedAt >= timeouts.Request {
		t.finish(wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q has sent no content for %v", r.sender.Node().Name, timeouts.Request))
		return
	}
	if silence >= probeInterval {
		r.sender.Probe()
	}
	r.timer.Reset(probeInterval)
}

func (r *receiver) close() {
	r.timer.Stop()
	for _, arrived := range r.waiting {
		arrived.from.Reply(arrived.message, wire.NewOutcome(errTransferEnded))
	}
	r.waiting = nil
}
