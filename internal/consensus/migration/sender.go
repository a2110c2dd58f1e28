package migration

import (
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// chunkBytes is what an edit may have to wait for, on the uplink and in the event loop.
	chunkBytes = 64 << 10
	// chunkCost is the CPU time of reading and sending a full chunk.
	chunkCost = 200 * time.Microsecond
	// These bound the unacknowledged bytes of a transfer. Live chunks have the window of a Raft follower,
	// because they must keep up with the same writers.
	backlogWindowBytes = 4 << 20
	liveWindowBytes    = 16 << 20
	// The link reports a lost chunk, so chunkTimeout is only a safeguard. It causes a retransmission.
	chunkTimeout = 10 * time.Minute
	// retransmitDelay keeps a connection that fails at once from being dialled in a loop.
	retransmitDelay = 100 * time.Millisecond
	// keepaliveInterval keeps a transfer from expiring at its receiver, however long a chunk takes.
	keepaliveInterval = importLifetime / 4
)

// sender streams the state of a led group to one member.
type sender struct {
	migrator  *Migrator
	replica   *replication.Replica
	replicaID uint64
	peer      *link.Peer
	priority  *wire.Priority
	id        uint64
	keepalive *host.Timer

	// export is nil until the first chunk is admitted.
	export *replication.Export
	// window holds the chunks after the first ackedCount, and calls the calls of those that are in flight.
	// The others wait for their retransmission.
	window      []*wire.Chunk
	calls       []*link.Call
	ackedCount  uint32
	windowBytes int
	// reservedBytes is what the transfer holds of the node's memory budget.
	reservedBytes int
	// isWaiting is set while the next chunk waits for the link, the memory budget or the throttle.
	isWaiting, isStopped bool
}

// UpdateTransfers starts the transfers that the members of a led group need, and stops needless ones.
func (m *Migrator) UpdateTransfers(replica *replication.Replica) {
	configuration := replica.Configuration()
	for _, running := range slices.Clone(m.outbound[replica]) {
		if location.FindMember(configuration, running.replicaID) == nil {
			running.stopTransfer()
		}
	}
	for _, member := range configuration.Members {
		status := replica.MemberStatus(member.ReplicaId)
		if !status.NeedsState || configuration.Deleted && replica.IsOwner() ||
			slices.ContainsFunc(m.outbound[replica], func(s *sender) bool { return s.replicaID == member.ReplicaId }) {
			continue
		}
		started := &sender{
			migrator: m, replica: replica, replicaID: member.ReplicaId, peer: status.Peer, id: m.env.NewID(), priority: &wire.Priority{Repair: true},
		}
		if own := m.moves[replica]; own != nil {
			started.priority = own.plan.Priority
		}
		started.keepalive = m.env.Clock.AfterFunc(keepaliveInterval, started.sendKeepalive)
		m.outbound[replica] = append(m.outbound[replica], started)
		started.queueChunk()
	}
}

// sendKeepalive names no key, so that it waits behind no chunk.
func (s *sender) sendKeepalive() {
	if !s.replica.IsLeader() {
		s.stopTransfer()
		return
	}
	s.peer.Send(&wire.Message{Body: &wire.Message_Chunk{Chunk: &wire.Chunk{TransferId: s.id, IsKeepalive: true}}})
	s.keepalive.Reset(keepaliveInterval)
}

func (s *sender) isLive() bool { return s.export != nil && !s.export.HasBacklog() }

func (s *sender) canReadChunk() bool {
	isComplete := len(s.window) > 0 && s.window[len(s.window)-1].Header != nil
	return !isComplete && (s.windowBytes < backlogWindowBytes || s.isLive() && s.windowBytes < liveWindowBytes)
}

// queueChunk sends the next chunk when the window, the link, the memory budget and the throttle allow it.
func (s *sender) queueChunk() {
	env, isNew := s.migrator.env, len(s.calls) == len(s.window)
	if s.isWaiting || s.isStopped || isNew && !s.canReadChunk() {
		return
	}
	s.isWaiting = true
	sizeBytes, isLive := chunkBytes, s.isLive()
	if !isNew {
		sizeBytes, isLive = s.window[len(s.calls)].SizeVT(), s.window[len(s.calls)].IsLive
	} else if s.export == nil {
		sizeBytes = int(min(s.replica.StateMachine().SizeBytes(), chunkBytes))
	}
	retry := func() {
		s.isWaiting = false
		if !s.isStopped && !s.replica.IsLeader() {
			s.stopTransfer()
		}
		s.queueChunk()
	}
	if queue := s.peer.GetQueue(getClass(s.priority)); queue.IsFull(sizeBytes) {
		queue.AwaitCapacity(sizeBytes, retry)
		return
	}
	// Sending what is already in memory needs no admission, and frees that memory.
	if isNew && (s.export == nil || s.export.CountBufferedBytes() == 0) {
		if retryAfter, isAdmitted := env.Admission.Admit(getClass(s.priority), 0); !isAdmitted {
			env.Clock.AfterFunc(retryAfter, retry)
			return
		}
	}
	if cost := chunkCost * time.Duration(sizeBytes) / chunkBytes; isLive {
		env.Admission.Defer(admission.Edit, cost, func() { s.sendChunk(nil) })
	} else {
		s.migrator.egress.enqueueRequest(&throttleRequest{sizeBytes: sizeBytes, cost: cost, priority: s.priority, done: s.sendChunk})
	}
}

func (s *sender) sendChunk(refusal error) {
	s.isWaiting = false
	if s.isStopped || refusal != nil || !s.replica.IsLeader() || len(s.calls) == len(s.window) && !s.replica.TryRead(s.readChunk) {
		s.stopTransfer()
		return
	}
	chunk, queue := s.window[len(s.calls)], s.peer.GetQueue(getClass(s.priority))
	if !chunk.IsLive {
		s.migrator.statistics.SentBytes += uint64(chunk.SizeVT())
	}
	s.calls = append(s.calls, queue.Call(&wire.Message{Key: s.replica.Key(), Body: &wire.Message_Chunk{Chunk: chunk}}, chunkTimeout, s.handleAck))
	s.queueChunk()
}

func (s *sender) readChunk() {
	if s.export == nil {
		s.export = s.replica.NewExport(s.replicaID)
	}
	chunk := s.export.ReadChunk(chunkBytes)
	chunk.TransferId, chunk.Number, chunk.Priority = s.id, s.ackedCount+uint32(len(s.window)), s.priority
	s.window, s.windowBytes = append(s.window, chunk), s.windowBytes+chunk.SizeVT()
	s.reserveMemory(s.windowBytes + s.export.CountBufferedBytes())
}

// reserveMemory changes the transfer's part of the memory budget to sizeBytes.
func (s *sender) reserveMemory(sizeBytes int) {
	s.migrator.env.Admission.Reserve(getClass(s.priority), sizeBytes-s.reservedBytes)
	s.reservedBytes = sizeBytes
}

func (s *sender) handleAck(reply *wire.Message, err error) {
	switch ack := reply.GetChunkAck(); {
	case errors.Is(err, link.ErrReset) || errors.Is(err, link.ErrTimeout):
		s.cancelCalls(len(s.calls))
		s.migrator.env.Clock.AfterFunc(retransmitDelay, s.queueChunk)
	case ack == nil || ack.Refusal != "" || s.removeAcknowledged(ack.ChunkCount):
		s.stopTransfer()
	default:
		s.export.SkipEntries(ack.LastIndex)
		s.reserveMemory(s.windowBytes + s.export.CountBufferedBytes())
		s.queueChunk()
	}
}

// removeAcknowledged drops the first chunkCount chunks of the transfer, and reports whether they include the last.
func (s *sender) removeAcknowledged(chunkCount uint32) (isComplete bool) {
	for ; s.ackedCount < chunkCount && len(s.window) > 0; s.ackedCount++ {
		isComplete = s.window[0].Header != nil
		s.windowBytes -= s.window[0].SizeVT()
		s.window[0], s.window = nil, s.window[1:]
		s.cancelCalls(min(1, len(s.calls)))
	}
	return isComplete
}

func (s *sender) cancelCalls(count int) {
	for _, call := range s.calls[:count] {
		call.Cancel()
	}
	s.calls = s.calls[count:]
}

func (s *sender) stopTransfer() {
	if s.isStopped {
		return
	}
	s.isStopped = true
	s.keepalive.Stop()
	s.cancelCalls(len(s.calls))
	s.reserveMemory(0)
	if s.export != nil {
		s.export.Close()
	}
	outbound := s.migrator.outbound
	outbound[s.replica] = slices.DeleteFunc(outbound[s.replica], func(other *sender) bool { return other == s })
	if len(outbound[s.replica]) == 0 {
		delete(outbound, s.replica)
	}
	s.replica.EndTransfer(s.replicaID)
}
