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
	// keepalive is the last chunk, if that was empty. It is answered at the next chunk or at the end of the transfer,
	// whose refusal thus reaches a sender that has nothing else in flight.
	keepalive *arrivedChunk
	// announcedAt is the time of the response or of the last keepalive.
	announcedAt time.Duration
	// demandedAt is when a waiter last had demand.
	demandedAt time.Duration
	timer      *host.Timer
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
	r.sender, r.streamID, r.announcedAt, r.demandedAt = sender, streamID, clock.Now(), clock.Now()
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
	if chunk := arrived.message.GetContentChunk(); isKeepalive(chunk) && chunk.StreamId == r.streamID && chunk.Index == r.nextIndex {
		r.answerKeepalive(nil)
		r.nextIndex++
		r.keepalive, r.announcedAt = &arrived, t.document.cache.env.Clock.Now()
	} else {
		arrived.from.Reply(arrived.message, wire.NewOutcome(t.consumeChunk(chunk)))
	}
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
		r.answerKeepalive(nil)
		r.nextIndex++
		if t.receiveContent(r.sender, chunk.Page, chunk.Fragment); chunk.IsLast {
			t.finish(cmp.Or(chunk.Error, t.emptyResult))
		}
	}
	return nil
}

func isKeepalive(chunk *wire.ContentChunk) bool {
	return !hasContent(chunk.Page) && !chunk.IsLast && !chunk.IsAborted
}

func (r *receiver) answerKeepalive(err error) {
	if r.keepalive != nil {
		r.keepalive.from.Reply(r.keepalive.message, wire.NewOutcome(err))
		r.keepalive = nil
	}
}

// getProgressTime counts the chunks of all the sender's streams once this one has had a chunk, because they take turns.
// A stream that has to wait for others starts with a keepalive. The result is 0 before the first chunk.
func (t *transfer) getProgressTime() time.Duration {
	r := &t.receiver
	if r.nextIndex == 0 {
		return 0
	}
	return max(r.announcedAt, t.document.cache.getChannel(r.sender).receivedAt)
}

func (t *transfer) checkProgress() {
	c, r := t.document.cache, &t.receiver
	if failure := t.checkDemand(); failure != nil {
		t.finish(failure)
		return
	}
	silence := c.env.Clock.Now() - max(r.announcedAt, t.getProgressTime())
	if silence >= timeouts.Request {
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
	r.answerKeepalive(errTransferEnded)
	for _, arrived := range r.waiting {
		arrived.from.Reply(arrived.message, wire.NewOutcome(errTransferEnded))
	}
	r.waiting = nil
}

// IsReceiving reports whether another node has sent content of key within maxSilence. That includes the chunks
// behind which a queued transfer waits.
func (c *Cache) IsReceiving(key string, maxSilence time.Duration) bool {
	d := c.documents[key]
	if d == nil {
		return false
	}
	progressAt := d.receivedAt
	for _, t := range d.transfers {
		progressAt = max(progressAt, t.getProgressTime())
	}
	return progressAt != 0 && c.env.Clock.Now()-progressAt < maxSilence
}
