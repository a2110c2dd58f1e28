package migration

import (
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// maxInboundCount bounds the unfinished imports. One of a single chunk finishes at once.
	maxInboundCount = 4096
	// importLifetime is how long an interrupted import waits for the next transfer of its group.
	importLifetime = time.Minute
)

var errDraining = errors.New("the node is draining or full")

// receiver stores the chunks of one group. A new transfer of the group takes it over from the last one.
type receiver struct {
	key        string
	state      *replication.Import
	transferID uint64
	chunkCount uint32
	expiry     *host.Timer
	// reservedBytes is the import's part of diskBudget.reservedBytes.
	reservedBytes int64
	// copyBytes is the part of the state that a retained copy had already.
	copyBytes uint64
}

// HandleChunk takes a chunk from an owner, or from the target of a move that relays it.
func (m *Migrator) HandleChunk(from *link.Peer, message *wire.Message) {
	switch chunk := message.GetChunk(); {
	case chunk.IsKeepalive:
		if transfer := m.inbound[chunk.TransferId]; transfer != nil {
			transfer.expiry.Reset(importLifetime)
		}
		if relayed := m.relays[chunk.TransferId]; relayed != nil {
			relayed.expiry.Reset(importLifetime)
		}
		for _, follower := range chunk.Relay.GetFollowers() {
			m.links.GetPeer(follower.Node).Send(newKeepalive(chunk.TransferId, nil))
		}
	case chunk.Relay != nil:
		m.relayChunk(from, message)
	case chunk.Source != nil && m.isUnknownRelay(from, message.Key, chunk.Header):
		from.Reply(message, newChunkAck(nil, errors.New("the node that relays the transfer is not a member of the replica's group")))
	default:
		owner, call := from, &wire.Message{CallId: message.CallId}
		if chunk.Source != nil {
			owner = m.links.GetPeer(chunk.Source)
		}
		m.receiveChunk(owner, message.Key, chunk, func(ack *wire.ChunkAck, err error) { from.Reply(call, newChunkAck(ack, err)) })
	}
}

// isUnknownRelay reports whether from, which speaks for the owner, would replace the state of a replica that does not know it.
// The owner then sends the state itself.
func (m *Migrator) isUnknownRelay(from *link.Peer, key string, header *wire.TransferHeader) bool {
	if header == nil {
		return false
	}
	state := m.engine.Catalog().FindState(key)
	return state != nil && state.ReplicaId == header.ReplicaId && !location.HasMemberOn(state.Record.Configuration, from.Node().Name)
}

func newKeepalive(transferID uint64, relayed *wire.Relay) *wire.Message {
	return &wire.Message{Body: &wire.Message_Chunk{Chunk: &wire.Chunk{TransferId: transferID, IsKeepalive: true, Relay: relayed}}}
}

func newChunkAck(ack *wire.ChunkAck, refusal error) *wire.Message {
	if refusal != nil {
		ack = &wire.ChunkAck{Refusal: refusal.Error(), IsDraining: errors.Is(refusal, errDraining)}
	}
	return &wire.Message{Body: &wire.Message_ChunkAck{ChunkAck: ack}}
}

// receiveChunk stores a chunk. Its acknowledgement waits for the disk and for the throttle, which paces
// the sender. The reservation has paid for the first chunk.
func (m *Migrator) receiveChunk(owner *link.Peer, key string, chunk *wire.Chunk, done func(*wire.ChunkAck, error)) {
	// The callbacks below must not retain the chunk's pairs.
	sizeBytes, priority := chunk.SizeVT(), chunk.Priority
	isThrottled := !chunk.IsLive && chunk.Header == nil
	if !chunk.IsLive {
		m.statistics.ReceivedBytes += uint64(sizeBytes)
	}
	ack, err := m.storeChunk(owner, key, chunk)
	reply := func(err error) { done(ack, err) }
	if err != nil {
		reply(err)
		return
	}
	m.env.Disk.AfterSync(func() {
		if isThrottled {
			m.ingress.enqueueRequest(&throttleRequest{sizeBytes: sizeBytes, priority: priority, done: reply})
		} else {
			// Raft's acknowledgement of the state goes first, because the sender may truncate its log after this one.
			m.env.Clock.AfterFunc(0, func() { reply(nil) })
		}
	})
}

// admitChunk reports whether chunk is for an existing replica, or for a new one that the node can still take.
func (m *Migrator) admitChunk(key string, chunk *wire.Chunk) bool {
	// A drain counts neither reservations nor imports, so it may already have reported this node as drained.
	// A reservation holds no capacity either.
	if m.handler.IsDrainingOrFull() {
		return m.engine.Catalog().FindState(key) != nil
	}
	return chunk.StateBytes == 0 || m.engine.Catalog().FindState(key) != nil || m.admitStateSize(key, chunk.StateBytes) == nil
}

func (m *Migrator) storeChunk(from *link.Peer, key string, chunk *wire.Chunk) (*wire.ChunkAck, error) {
	if !m.admitChunk(key, chunk) {
		if unfinished := m.inboundByKey[key]; unfinished != nil {
			m.discardImport(unfinished)
		}
		return nil, errDraining
	}
	transfer := m.inbound[chunk.TransferId]
	if transfer == nil && chunk.Number == 0 {
		if chunk.Header == nil && m.inboundByKey[key] == nil && len(m.inbound) >= maxInboundCount {
			return nil, fmt.Errorf("%d inbound transfers are unfinished", maxInboundCount)
		}
		newBytes := m.countNewBytes(key, chunk.StateBytes)
		transfer = m.startReceiver(key, chunk.TransferId)
		transfer.copyBytes = chunk.StateBytes - newBytes
		m.disk.reserveSpace(transfer, newBytes)
	}
	if transfer == nil || chunk.Number > transfer.chunkCount {
		return nil, fmt.Errorf("chunk %d is out of order", chunk.Number)
	}
	var err error
	if chunk.Number == transfer.chunkCount {
		transfer.chunkCount++
		switch err = transfer.state.WriteChunk(chunk); {
		case err != nil:
			m.discardImport(transfer)
		case chunk.Header != nil:
			m.removeReceiver(transfer)
			err = transfer.state.Install(from, chunk.Header)
		default:
			transfer.expiry.Reset(importLifetime)
		}
	}
	return &wire.ChunkAck{ChunkCount: transfer.chunkCount, LastIndex: transfer.state.GetLastIndex()}, err
}

func (m *Migrator) startReceiver(key string, transferID uint64) *receiver {
	transfer := m.inboundByKey[key]
	if transfer == nil {
		transfer = &receiver{key: key, state: m.engine.NewImport(key)}
		transfer.expiry = m.env.Clock.NewTimer(func() { m.discardImport(transfer) })
	}
	delete(m.inbound, transfer.transferID)
	transfer.transferID, transfer.chunkCount = transferID, 0
	m.inbound[transferID], m.inboundByKey[key] = transfer, transfer
	return transfer
}

// HandleRemoval discards the unfinished import of a document that record marks as deleted. It precedes
// the engine's HandleRemoval, which erases what has been discarded.
func (m *Migrator) HandleRemoval(key string, record *wire.Record) {
	if transfer := m.inboundByKey[key]; transfer != nil && record.GetConfiguration().GetDeleted() {
		m.discardImport(transfer)
	}
}

func (m *Migrator) discardImport(transfer *receiver) {
	m.removeReceiver(transfer)
	transfer.state.Discard()
}

func (m *Migrator) removeReceiver(transfer *receiver) {
	transfer.expiry.Stop()
	m.disk.releaseSpace(transfer)
	delete(m.inbound, transfer.transferID)
	delete(m.inboundByKey, transfer.key)
}
