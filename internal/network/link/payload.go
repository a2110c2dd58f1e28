package link

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// A request's snapshot or edit may have 128 MiB. In one frame it would occupy the event loop while it is
// encoded, and the uplink until it has left. So such a payload precedes its request in fragments.
const (
	maxAttachedBytes = 512 << 10
	fragmentBytes    = 64 << 10
	// payloadLifetime is how long an incomplete payload waits for its next fragment.
	payloadLifetime = time.Minute
	// A payload above maxUnadmittedBytes, which any edit fits in, is refused unless the memory budget has room for it.
	maxUnadmittedBytes = 4 << 20
)

// pushPayload queues the fragments of a large payload of message, and returns what must follow them.
func (q *SendQueue) pushPayload(message *wire.Message) *wire.Message {
	data, offset := message.GetRequest().GetPayload(), 0
	if len(data) <= maxAttachedBytes {
		return message
	}
	for piece := range slices.Chunk(data, fragmentBytes) {
		fragment := &wire.Message{PayloadQueue: uint32(q.class) + 1, Body: &wire.Message_PayloadFragment{
			PayloadFragment: &wire.PayloadFragment{Offset: uint32(offset), TotalBytes: uint32(len(data)), Data: piece},
		}}
		q.appendMessage(fragment, fragment.SizeVT(), message.CallId)
		offset += len(piece)
	}
	detached := replacePayload(message, nil)
	detached.PayloadQueue = uint32(q.class) + 1
	return detached
}

// cancelPayload replaces a request that is not sent after all. The receiver drops its payload at any fragment that does not continue it.
func (c *connection) cancelPayload(class admission.Class) {
	message := &wire.Message{PayloadQueue: uint32(class) + 1, Body: &wire.Message_PayloadFragment{
		PayloadFragment: &wire.PayloadFragment{Offset: math.MaxUint32},
	}}
	c.addToFrame(message, message.SizeVT())
}

func replacePayload(message *wire.Message, payload []byte) *wire.Message {
	replaced := wire.NewRequestMessage(message.Key, message.GetRequest().CopyWithPayload(payload))
	replaced.CallId = message.CallId
	return replaced
}

// incomingPayload joins the fragments of one queue on one connection. Those of an earlier connection may
// arrive among them, and belong to another request.
type incomingPayload struct {
	totalBytes, receivedBytes int
	// buffer is nil until it is allocated. pieces are the fragments that it still lacks.
	buffer []byte
	pieces [][]byte
	expiry *host.Timer
	// isRefused is set if the budget had no room. The fragments are then discarded.
	isRefused bool
}

// receivePayload takes a fragment or its request. It returns the request once that is complete. One whose
// fragments were lost is dropped, because the link has reported that loss to its sender.
func (p *Peer) receivePayload(c *connection, message *wire.Message) *wire.Message {
	class, fragment := admission.Class(message.PayloadQueue-1), message.GetPayloadFragment()
	if fragment != nil && fragment.Offset == 0 {
		p.startPayload(c, class, int(fragment.TotalBytes))
	}
	payload := c.received.payloads[class]
	switch {
	case payload == nil:
	case fragment == nil && payload.receivedBytes == payload.totalBytes:
		p.dropPayload(c, class)
		if payload.isRefused {
			p.refusePayload(message, payload.totalBytes)
			return nil
		}
		payload.copyPieces(len(payload.pieces))
		return replacePayload(message, payload.buffer)
	case fragment == nil || int(fragment.Offset) != payload.receivedBytes:
		p.dropPayload(c, class)
	default:
		payload.expiry.Reset(payloadLifetime)
		if payload.receivedBytes += len(fragment.Data); !payload.isRefused {
			payload.pieces = append(payload.pieces, fragment.Data)
		}
		if payload.buffer != nil {
			// Copying more than one catches up with those that arrived before the buffer.
			payload.copyPieces(min(len(payload.pieces), maxAttachedBytes/fragmentBytes))
		}
	}
	return nil
}

func (p *Peer) startPayload(c *connection, class admission.Class, totalBytes int) {
	p.dropPayload(c, class)
	env := p.manager.env
	payload := &incomingPayload{totalBytes: totalBytes, expiry: env.Clock.AfterFunc(payloadLifetime, func() { p.dropPayload(c, class) })}
	if c.received.payloads == nil {
		c.received.payloads = map[admission.Class]*incomingPayload{}
	}
	c.received.payloads[class] = payload
	if totalBytes <= maxUnadmittedBytes {
		env.Admission.Reserve(class, totalBytes)
	} else if payload.isRefused = !env.Admission.TryReserve(class, totalBytes, 0); payload.isRefused {
		return
	}
	env.Allocate(totalBytes, func(buffer []byte) { payload.buffer = buffer })
}

func (p *Peer) refusePayload(message *wire.Message, totalBytes int) {
	refusal := wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "node %q has no memory for a request of %d bytes", p.manager.env.Self.Name, totalBytes)
	refusal.Error.RetryAfterMs, refusal.ForwardCount = uint32(admission.MaxDelay.Milliseconds()), message.GetRequest().GetForwardCount()
	p.Reply(message, wire.NewResponseMessage(refusal))
}

func (p *Peer) dropPayload(c *connection, class admission.Class) {
	if payload := c.received.payloads[class]; payload != nil {
		payload.expiry.Stop()
		if !payload.isRefused {
			p.manager.env.Admission.Release(class, payload.totalBytes)
		}
		delete(c.received.payloads, class)
	}
}

func (i *incomingPayload) copyPieces(pieceCount int) {
	i.buffer = slices.Grow(i.buffer, i.totalBytes-len(i.buffer))
	for _, piece := range i.pieces[:pieceCount] {
		i.buffer = append(i.buffer, piece...)
	}
	i.pieces = slices.Delete(i.pieces, 0, pieceCount)
}
