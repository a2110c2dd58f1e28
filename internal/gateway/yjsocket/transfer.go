package yjsocket

import (
	"math/bits"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxUndividedBytes is the largest update that is sent as one message. It takes 26 s at 40 kbit/s.
	maxUndividedBytes = 128 << 10
	firstPartBytes    = 64 << 10
	maxPartBytes      = 16 << 20
	// partDuration leaves a link a margin of 6 before y-websocket's timeout of 30 s.
	partDuration = 5 * time.Second
	// maxPartGrowth bounds the error of a rate that was measured during a burst.
	maxPartGrowth = 8
)

// transfer is a large update on its way to one or more members.
//
// y-websocket reconnects after 30 s without a complete message, so the update is sent in parts. Yjs
// encodes everything that is pending again for each of them, so they are as large as the link allows.
type transfer struct {
	// room.mutex guards memberCount.
	memberCount int
	// isFirst is set if the room had no other transfer. Such a one is never refused, because the room
	// was admitted with headroom, and would otherwise be loaded again and again.
	isFirst bool

	divide  sync.Once
	pieces  yjs.Pieces
	failure *protocol.Error

	mutex  sync.Mutex
	memory *capacity.Reservation
	// parts holds the first ones that were cut, because members on fast links all need the same.
	parts     map[partID]cutPart
	partBytes int
}

// partID identifies the part of at most maxBytes that starts remainingBytes before the end of an update.
type partID struct{ remainingBytes, maxBytes int }

type cutPart struct {
	data      []byte
	remainder yjs.Pieces
}

// sendUpdate requires that the member has every update of the room after this one. The last message
// has messageType.
func (r *room) sendUpdate(c *connection, messageType yjs.MessageType, update []byte) {
	if len(update) <= maxUndividedBytes {
		r.sendToMember(c, messageType, update)
		return
	}
	shared := r.transfers[&update[0]]
	if shared == nil {
		shared = &transfer{isFirst: len(r.transfers) == 0, memory: r.handler.config.Gate.NewReservation(admission.Read), parts: map[partID]cutPart{}}
		r.transfers[&update[0]] = shared
	}
	shared.memberCount++
	c.member.suspended, c.member.isTransferring = r.history.document.StateVector(), true
	go func() {
		shared.divide.Do(func() { shared.divideUpdate(r.handler, update) })
		if shared.failure != nil {
			c.closeWithError(shared.failure)
		} else {
			c.sendPieces(messageType, shared)
		}
		r.finishTransfer(c, &update[0])
	}()
}

func (t *transfer) divideUpdate(h *Handler, update []byte) {
	if len(update) > largeBatchBytes {
		defer h.admitInput(len(update))()
	}
	h.config.Gate.NewWorker(admission.Read).Yield()
	pieces := yjs.ParseValidUpdate(update).Divide()
	if t.isFirst {
		t.memory.Resize(pieces.MemoryBytes())
	}
	if t.failure = t.memory.TryResize(pieces.MemoryBytes()); t.failure == nil {
		t.pieces = pieces
	}
}

func (t *transfer) cutPart(pieces yjs.Pieces, maxBytes int) (data []byte, remainder yjs.Pieces) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := partID{pieces.SizeBytes(), min(maxBytes, pieces.SizeBytes())}
	part, found := t.parts[id]
	if !found {
		part.data, part.remainder = pieces.CutPart(maxBytes)
		if t.partBytes+len(part.data) <= maxPartBytes {
			t.parts[id] = part
			t.partBytes += len(part.data)
			t.memory.Resize(t.memory.GetSizeBytes() + len(part.data))
		}
	}
	return part.data, part.remainder
}

// sendPieces returns when the client has received them all, or has left.
func (c *connection) sendPieces(lastType yjs.MessageType, shared *transfer) {
	gate := c.handler.config.Gate
	worker := gate.NewWorker(admission.Read)
	for pieces, partBytes := shared.pieces, firstPartBytes; !pieces.IsEmpty(); {
		worker.Yield()
		var part []byte
		part, pieces = shared.cutPart(pieces, partBytes)
		messageType := yjs.MessageUpdate
		if pieces.IsEmpty() {
			messageType = lastType
		}
		sentAt := time.Now()
		c.sendMessage(messageType, part)
		if c.socket.WaitUntilReceived() != nil {
			return
		}
		maxBytes := min(max(gate.GetFreeBytes(admission.Background), firstPartBytes), maxPartBytes)
		partBytes = choosePartBytes(len(part), time.Since(sentAt), pieces.SizeBytes(), maxBytes)
	}
}

// choosePartBytes returns the size of the part after one of lastBytes, which arrived after elapsed.
func choosePartBytes(lastBytes int, elapsed time.Duration, remainingBytes, maxBytes int) int {
	linkBytes := int(min(float64(lastBytes)*partDuration.Seconds()/elapsed.Seconds(), float64(maxBytes)))
	trustedBytes := maxPartGrowth * max(lastBytes, firstPartBytes)
	if trustedBytes < remainingBytes && remainingBytes <= linkBytes {
		// Only the last part is never pending, so this one is just large enough to make the next the last.
		return min(trustedBytes, remainingBytes/maxPartGrowth)
	}
	if linkBytes < remainingBytes {
		linkBytes = 1 << bits.Len(uint(linkBytes/2)) // Members on similar links then share their parts.
	}
	return min(linkBytes, trustedBytes)
}

func (r *room) finishTransfer(c *connection, key *byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	shared := r.transfers[key]
	shared.memberCount--
	if shared.memberCount == 0 {
		delete(r.transfers, key)
		shared.memory.Release()
	}
	if c.socket.Context().Err() != nil {
		return
	}
	c.member.isTransferring = false
	if c.member.requested == nil {
		r.sendMissed(c, yjs.MessageUpdate)
		return
	}
	// The state vector of a sync step 1 that was sent meanwhile would start the same transfer again.
	c.member.requested = nil
	r.sendMissed(c, yjs.MessageSyncStep2)
}
