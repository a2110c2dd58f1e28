package migration

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// The relays of a node retain omitted content in at most 1/retainedCapacityDivisor of its memory budget.
const retainedCapacityDivisor = 4

// A relay starts if the windows of the active ones stay within the memory budget divided by one of these.
// Operators' moves and those that follow editors thus leave room for each other, and for documents of one chunk.
const (
	// operatorWindowCapacityDivisor applies to the windows of operators' moves alone.
	operatorWindowCapacityDivisor = 8
	optionalWindowCapacityDivisor = 5
	totalWindowCapacityDivisor    = 4
)

// relay takes the one stream that the target of a move gets. For each chunk in turn, it restores the content
// that the owner has omitted, stores the chunk, and passes it on to the target's followers, which are near it.
// The chunk's acknowledgement covers all of them, so the owner's window bounds the queue. After a refusal, the
// owner sends each member its own stream, which continues where this one ended.
type relay struct {
	migrator       *Migrator
	owner          *link.Peer
	key            string
	transferID     uint64
	restoreContent func(*wire.Chunk, func(*wire.Chunk, error))
	expiry         *host.Timer
	// retainedBytes is the relay's part of Migrator.retainedBytes.
	retainedBytes int
	// windowBytes bounds the unacknowledged backlog, and chargedBytes is the relay's part of Migrator.relayWindowBytes.
	windowBytes, chargedBytes int
	isOperatorMove            bool
	// queue holds the chunks that are not yet passed on. Work on the first is in progress.
	queue []*wire.Chunk
	// ack is the last that was sent, and callIDs are the latest calls for the chunks after it.
	ack     *wire.ChunkAck
	callIDs []uint64
}

func (m *Migrator) relayChunk(owner *link.Peer, message *wire.Message) {
	chunk := message.GetChunk()
	r := m.relays[chunk.TransferId]
	if r == nil {
		windowBytes := int(min(cmp.Or(chunk.StateBytes, backlogWindowBytes), backlogWindowBytes))
		if !m.canStartRelay(windowBytes, chunk.Priority) {
			owner.Reply(message, newChunkAck(&wire.ChunkAck{Refusal: "there is no memory for another relay", IsRelayBusy: true}, nil))
			return
		}
		retainedBytes := int(chunk.Relay.MaxRetainedBytes)
		if !m.canRetainContent(retainedBytes) {
			owner.Reply(message, newChunkAck(&wire.ChunkAck{Refusal: "there is no memory for the omitted content", IsOmissionRefused: true}, nil))
			return
		}
		r = &relay{migrator: m, owner: owner, key: message.Key, transferID: chunk.TransferId, ack: &wire.ChunkAck{}, windowBytes: windowBytes}
		r.isOperatorMove = !isOptional(chunk.Priority)
		r.restoreContent, m.relays[r.transferID] = m.handler.NewContentRestorer(r.key), r
		r.retainedBytes, m.retainedBytes = retainedBytes, m.retainedBytes+retainedBytes
		r.expiry = m.env.Clock.NewTimer(func() { r.stopRelay(errors.New("the transfer has expired")) })
	}
	r.expiry.Reset(importLifetime)
	switch offset := int(chunk.Number) - int(r.ack.ChunkCount); {
	case offset < 0:
		owner.Reply(message, newChunkAck(r.ack, nil))
	case offset < len(r.callIDs):
		r.callIDs[offset] = message.CallId
	case offset > len(r.callIDs):
		r.callIDs = append(r.callIDs, message.CallId)
		r.stopRelay(fmt.Errorf("chunk %d is out of order", chunk.Number))
	default:
		r.setChargedBytes(r.windowBytes)
		m.env.Admission.Reserve(getClass(chunk.Priority), chunk.SizeVT())
		if r.queue, r.callIDs = append(r.queue, chunk), append(r.callIDs, message.CallId); len(r.queue) == 1 {
			r.startChunk()
		}
	}
}

// canStartRelay reports whether a new relay may queue windowBytes. The sum is separate from the reservations of moves, which
// include this node's own senders, so two nodes that send to each other cannot deadlock.
func (m *Migrator) canStartRelay(windowBytes int, priority *wire.Priority) bool {
	fitsBudget := func(activeBytes, divisor int) bool {
		return activeBytes == 0 || activeBytes+windowBytes <= m.env.Admission.GetCapacityBytes()/divisor
	}
	switch {
	case windowBytes <= chunkBytes:
		return fitsBudget(m.relayWindowBytes, totalWindowCapacityDivisor)
	case isOptional(priority):
		return fitsBudget(m.relayWindowBytes, optionalWindowCapacityDivisor)
	default:
		// With a small budget, the other moves may leave less than one window.
		return m.operatorWindowBytes == 0 ||
			fitsBudget(m.operatorWindowBytes, operatorWindowCapacityDivisor) && fitsBudget(m.relayWindowBytes, totalWindowCapacityDivisor)
	}
}

func (r *relay) setChargedBytes(sizeBytes int) {
	r.migrator.relayWindowBytes += sizeBytes - r.chargedBytes
	if r.isOperatorMove {
		r.migrator.operatorWindowBytes += sizeBytes - r.chargedBytes
	}
	r.chargedBytes = sizeBytes
}

// canRetainContent reports whether a new relay may keep sizeBytes that the cache can evict. They are left to the budget's
// measurement: a reservation would use up the minimum of moves, and two nodes that send to each other could deadlock.
func (m *Migrator) canRetainContent(sizeBytes int) bool {
	maxBytes := min(m.env.Admission.GetCapacityBytes()/retainedCapacityDivisor, m.env.Admission.GetFreeBytes(admission.Background))
	return sizeBytes == 0 || m.retainedBytes+sizeBytes <= maxBytes
}

func (r *relay) isStopped() bool { return r.migrator.relays[r.transferID] != r }

// stopRelay refuses the unanswered chunks with cause.
func (r *relay) stopRelay(cause error) {
	if !r.isStopped() {
		delete(r.migrator.relays, r.transferID)
		r.migrator.retainedBytes -= r.retainedBytes
		r.expiry.Stop()
		r.answerCalls(len(r.callIDs), cause)
	}
}

func (r *relay) answerCalls(callCount int, refusal error) {
	for _, callID := range r.callIDs[:callCount] {
		r.owner.Reply(&wire.Message{CallId: callID}, newChunkAck(r.ack, refusal))
	}
	if r.callIDs = r.callIDs[callCount:]; len(r.callIDs) == 0 {
		// An owner that is slow, or has abandoned its move, must not delay other moves.
		r.setChargedBytes(0)
	}
}

func (r *relay) startChunk() {
	m := r.migrator
	r.restoreContent(r.queue[0], func(chunk *wire.Chunk, err error) {
		finish := func(err error) { r.finishChunk(chunk, err) }
		sizeBytes := chunk.SizeVT() * len(chunk.GetRelay().GetFollowers())
		switch cost := chunkCost * time.Duration(sizeBytes) / chunkBytes; {
		case err != nil:
			finish(err)
		case chunk.IsLive:
			m.env.Admission.Defer(admission.Edit, cost, func() { finish(nil) })
		default:
			m.egress.enqueueRequest(&throttleRequest{sizeBytes: sizeBytes, cost: cost, priority: chunk.Priority, isFollower: true, done: finish})
		}
	})
}

func (r *relay) finishChunk(restored *wire.Chunk, err error) {
	if err != nil {
		r.stopRelay(err)
	} else if !r.isStopped() {
		r.distributeChunk(restored)
	}
	for isFirst := true; len(r.queue) > 0 && (isFirst || r.isStopped()); isFirst = false {
		r.migrator.env.Admission.Release(getClass(r.queue[0].Priority), r.queue[0].SizeVT())
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	if len(r.queue) > 0 {
		r.startChunk()
	}
}

func (r *relay) distributeChunk(chunk *wire.Chunk) {
	m, isLast := r.migrator, chunk.Header != nil
	handleAck := joinAcks(1+len(chunk.Relay.Followers), func(ack *wire.ChunkAck, err error) {
		if ackedCount := int(ack.GetChunkCount()) - int(r.ack.ChunkCount); err == nil && ackedCount > 0 && !r.isStopped() {
			r.ack = ack
			r.answerCalls(min(ackedCount, len(r.callIDs)), nil)
		}
		if err != nil || isLast {
			r.stopRelay(err)
		}
	})
	for _, follower := range chunk.Relay.Followers {
		forwarded := chunk.CopyWithPairs(chunk.Pairs)
		forwarded.Relay, forwarded.Source = nil, r.owner.Node()
		if forwarded.Header = chunk.Header.CloneVT(); isLast {
			forwarded.Header.ReplicaId = follower.ReplicaId
		}
		m.countSentChunk(forwarded)
		queue := m.links.GetPeer(follower.Node).GetQueue(getClass(chunk.Priority))
		queue.Call(&wire.Message{Key: r.key, Body: &wire.Message_Chunk{Chunk: forwarded}}, chunkTimeout, func(reply *wire.Message, err error) {
			if refusal := reply.GetChunkAck().GetRefusal(); refusal != "" {
				err = fmt.Errorf("node %q refused the chunk: %s", follower.Node.Name, refusal)
			}
			handleAck(reply.GetChunkAck(), err)
		})
	}
	m.receiveChunk(r.owner, r.key, chunk, handleAck)
}

// joinAcks returns the function that takes each of ackCount answers to one chunk. Members that have kept
// different entries of an earlier transfer cannot share a stream.
func joinAcks(ackCount int, done func(*wire.ChunkAck, error)) func(*wire.ChunkAck, error) {
	var joined *wire.ChunkAck
	var failure error
	return func(ack *wire.ChunkAck, err error) {
		if err == nil && joined != nil && ack.GetLastIndex() != joined.LastIndex {
			err = fmt.Errorf("one member has the entries up to %d, and another up to %d", joined.LastIndex, ack.GetLastIndex())
		}
		joined, failure = ack, cmp.Or(failure, err)
		if ackCount--; ackCount == 0 {
			done(joined, failure)
		}
	}
}
