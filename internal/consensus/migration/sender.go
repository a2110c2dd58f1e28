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
	// minChunkCost is that of finding the state in the store, however small it is.
	minChunkCost = 80 * time.Microsecond
	// These bound the unacknowledged bytes of a transfer. Live chunks have the window of a Raft follower,
	// because they must keep up with the same writers.
	backlogWindowBytes = 4 << 20
	liveWindowBytes    = 16 << 20
	// The link reports a lost chunk, so chunkTimeout is only a safeguard. It causes a retransmission.
	chunkTimeout = 10 * time.Minute
	// retransmitDelay keeps a connection that fails at once from being dialled in a loop.
	retransmitDelay = 100 * time.Millisecond
	// These bound the delay before a transfer that a busy relay has refused starts again.
	minRelayRetryDelay = 100 * time.Millisecond
	maxRelayRetryDelay = 2 * time.Second
	// emptyChunkBytes is what the throttle charges for the first chunk of such a retry.
	emptyChunkBytes = 1 << 10
	// A state of up to minContinuedBytes costs less than asking what the member has retained of it.
	minContinuedBytes = 2 << 10
	// keepaliveInterval keeps a transfer from expiring at its receiver, however long a chunk takes.
	keepaliveInterval = importLifetime / 4
)

// sender streams the state of a led group to one member, which may relay it to others.
type sender struct {
	migrator  *Migrator
	replica   *replication.Replica
	replicaID uint64
	peer      *link.Peer
	priority  *wire.Priority
	id        uint64
	keepalive *host.Timer
	// relay is nil unless the member is the target of a move.
	relay *wire.Relay
	// isOmissionRefused is set if the target has no memory for content from its cache.
	isOmissionRefused bool
	// relayRefusalCount is how often the target has had no memory for the relay.
	relayRefusalCount int

	// mayHaveCopy makes the first chunk empty. Its acknowledgement says which entries the member has retained.
	mayHaveCopy bool
	// export is nil until the first chunk is admitted.
	export *replication.Export
	// window holds the chunks after the first ackedCount, and calls the calls of those that are in flight.
	// The others wait for their retransmission.
	window      []sizedChunk
	calls       []*link.Call
	ackedCount  uint32
	windowBytes int
	// reservedBytes is what the transfer holds of the node's memory budget.
	reservedBytes int
	// isWaiting is set while the next chunk waits for the link, the memory budget or the throttle.
	isWaiting, isStopped bool
	// waitNumber identifies that wait, so that the end of an abandoned one does nothing.
	waitNumber int
}

type sizedChunk struct {
	*wire.Chunk
	// sizeBytes includes omitted content, which the receiver holds in memory too.
	sizeBytes int
}

// listReplicaIDs returns the members that the transfer is for.
func (s *sender) listReplicaIDs() []uint64 {
	replicaIDs := []uint64{s.replicaID}
	for _, follower := range s.relay.GetFollowers() {
		replicaIDs = append(replicaIDs, follower.ReplicaId)
	}
	return replicaIDs
}

// planRelay returns the relay for a transfer to member, or nil. A target that has chosen its followers is near them.
func (m *move) planRelay(replica *replication.Replica, member *wire.Member) *wire.Relay {
	configuration := replica.Configuration()
	if m.hasRelayed || m.plan.FollowerCount == 0 || member.ReplicaId != configuration.TargetOwnerId {
		return nil
	}
	m.hasRelayed = true
	return &wire.Relay{Followers: slices.DeleteFunc(slices.Clone(configuration.Members), func(other *wire.Member) bool {
		return other == member || other.Role != wire.Role_ROLE_LEARNER || !replica.MemberStatus(other.ReplicaId).NeedsState
	})}
}

// UpdateTransfers starts the transfers that the members of a led group need, and stops needless ones.
func (m *Migrator) UpdateTransfers(replica *replication.Replica) {
	configuration := replica.Configuration()
	for _, running := range slices.Clone(m.outbound[replica]) {
		if slices.ContainsFunc(running.listReplicaIDs(), func(id uint64) bool { return location.FindMember(configuration, id) == nil }) {
			running.stopTransfer()
		} else {
			running.promoteIfNeeded()
		}
	}
	for _, member := range configuration.Members {
		status := replica.MemberStatus(member.ReplicaId)
		if !status.NeedsState || configuration.Deleted && replica.IsOwner() ||
			slices.ContainsFunc(m.outbound[replica], func(s *sender) bool { return slices.Contains(s.listReplicaIDs(), member.ReplicaId) }) {
			continue
		}
		started := &sender{
			migrator: m, replica: replica, replicaID: member.ReplicaId, peer: status.Peer, id: m.env.NewID(), priority: &wire.Priority{Repair: true},
		}
		if own := m.moves[replica]; own != nil {
			// The target is the first member, so its followers have no transfer yet.
			started.relay = own.planRelay(replica, member)
			// A voter without the state is a missing copy, whatever the reason for the move.
			if !location.IsVoter(member) {
				started.priority = own.plan.Priority
			}
		}
		started.mayHaveCopy = started.relay == nil && location.IsCopyHolder(configuration, member.Node.Name) &&
			replica.StateMachine().SizeBytes() > minContinuedBytes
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
	s.peer.Send(newKeepalive(s.id, s.relay))
	s.keepalive.Reset(keepaliveInterval)
}

func (s *sender) isLive() bool { return s.export != nil && !s.export.HasBacklog() }

// restoresQuorum reports whether the group needs this transfer for its next commit, besides those that started earlier.
func (s *sender) restoresQuorum() bool {
	configuration := s.replica.Configuration()
	if s.replica.IsBackground() || !location.HasVoter(configuration, s.replicaID) {
		return false
	}
	transfers := s.migrator.outbound[s.replica]
	earlier := transfers[:slices.Index(transfers, s)]
	return !location.HasQuorum(configuration, func(voter *wire.Member) bool {
		status := s.replica.MemberStatus(voter.ReplicaId)
		hasState := !status.NeedsState || slices.ContainsFunc(earlier, func(other *sender) bool { return other.replicaID == voter.ReplicaId })
		return hasState && !status.IsLost && status.Peer.IsAvailable()
	})
}

// promoteIfNeeded abandons the wait of a chunk that the group has begun to need for its quorum. A busy node's queue can take minutes.
func (s *sender) promoteIfNeeded() {
	if s.isWaiting && !s.priority.GetRestoresQuorum() && s.restoresQuorum() {
		s.isWaiting = false
		s.waitNumber++
		s.queueChunk()
	}
}

// hasEmptyFirstChunk reports whether the transfer sends no state until the member has answered.
func (s *sender) hasEmptyFirstChunk() bool { return s.mayHaveCopy || s.relayRefusalCount > 0 }

func (s *sender) canReadChunk() bool {
	isComplete := len(s.window) > 0 && s.window[len(s.window)-1].Header != nil
	isProbing := s.hasEmptyFirstChunk() && s.ackedCount == 0 && len(s.window) > 0
	return !isComplete && !isProbing && (s.windowBytes < backlogWindowBytes || s.isLive() && s.windowBytes < liveWindowBytes)
}

// queueChunk sends the next chunk when the window, the link, the memory budget and the throttle allow it.
func (s *sender) queueChunk() {
	env, isNew := s.migrator.env, len(s.calls) == len(s.window)
	if s.isWaiting || s.isStopped || isNew && !s.canReadChunk() {
		return
	}
	s.isWaiting = true
	if restoresQuorum := s.restoresQuorum(); restoresQuorum != s.priority.GetRestoresQuorum() {
		s.priority = &wire.Priority{Repair: s.priority.GetRepair(), SavingPerByte: s.priority.GetSavingPerByte(), RestoresQuorum: restoresQuorum}
	}
	sizeBytes, isLive := chunkBytes, s.isLive()
	if !isNew {
		sizeBytes, isLive = s.window[len(s.calls)].SizeVT(), s.window[len(s.calls)].IsLive
	} else if s.export == nil && s.relayRefusalCount > 0 {
		sizeBytes = emptyChunkBytes
	} else if s.export == nil || s.hasEmptyFirstChunk() && s.ackedCount == 1 && len(s.window) == 0 {
		sizeBytes = int(min(s.replica.StateMachine().SizeBytes(), chunkBytes))
	}
	waitNumber := s.waitNumber
	send := func(refusal error) {
		if s.waitNumber == waitNumber {
			s.sendChunk(refusal)
		}
	}
	retry := func() {
		if s.waitNumber != waitNumber {
			return
		}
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
		if retryAfter, isAdmitted := env.Admission.AdmitMoveStep(getClass(s.priority), 0); !isAdmitted {
			env.Clock.AfterFunc(retryAfter, retry)
			return
		}
	}
	if cost := chunkCost * time.Duration(sizeBytes) / chunkBytes; isLive {
		env.Admission.Defer(admission.Edit, cost, func() { send(nil) })
	} else {
		s.migrator.egress.enqueueRequest(&throttleRequest{sizeBytes: sizeBytes, cost: max(cost, minChunkCost), priority: s.priority, done: send})
	}
}

func (s *sender) sendChunk(refusal error) {
	s.isWaiting = false
	if s.isStopped || refusal != nil || !s.replica.IsLeader() || len(s.calls) == len(s.window) && !s.replica.TryRead(s.readChunk) {
		s.stopTransfer()
		return
	}
	chunk, queue := s.window[len(s.calls)].Chunk, s.peer.GetQueue(getClass(s.priority))
	s.migrator.countSentChunk(chunk)
	s.calls = append(s.calls, queue.Call(&wire.Message{Key: s.replica.Key(), Body: &wire.Message_Chunk{Chunk: chunk}}, chunkTimeout, s.handleAck))
	s.queueChunk()
}

func (m *Migrator) countSentChunk(chunk *wire.Chunk) {
	if !chunk.IsLive {
		m.statistics.SentBytes += uint64(chunk.SizeVT())
	}
}

func (s *sender) readChunk() {
	maxBytes := chunkBytes
	if s.export == nil {
		if s.hasEmptyFirstChunk() {
			maxBytes = 0
		}
		s.export = s.replica.NewExport(s.replicaID)
		if s.relay != nil && !s.isOmissionRefused {
			s.export.OmitContent, s.relay.LastOmittedSeq = s.migrator.handler.NewContentOmitter(s.replica, s.peer)
		}
		if s.export.OmitContent != nil {
			s.relay.MaxRetainedBytes = s.replica.StateMachine().SizeBytes()
		}
	}
	chunk, sizeBytes := s.export.ReadChunk(maxBytes)
	chunk.Relay = s.relay
	chunk.TransferId, chunk.Number, chunk.Priority = s.id, s.ackedCount+uint32(len(s.window)), s.priority
	if chunk.Number == 0 {
		chunk.StateBytes = s.replica.StateMachine().SizeBytes()
	}
	s.window, s.windowBytes = append(s.window, sizedChunk{chunk, sizeBytes}), s.windowBytes+sizeBytes
	s.reserveMemory(s.windowBytes + s.export.CountBufferedBytes())
}

// reserveMemory changes the transfer's part of the memory budget to sizeBytes.
func (s *sender) reserveMemory(sizeBytes int) {
	s.migrator.env.Admission.Reserve(admission.Repair, sizeBytes-s.reservedBytes)
	s.reservedBytes = sizeBytes
}

func (s *sender) handleAck(reply *wire.Message, err error) {
	switch ack := reply.GetChunkAck(); {
	case errors.Is(err, link.ErrReset) || errors.Is(err, link.ErrTimeout):
		s.cancelCalls(len(s.calls))
		s.migrator.env.Clock.AfterFunc(retransmitDelay, s.queueChunk)
	case ack.GetIsOmissionRefused() && s.ackedCount == 0:
		s.isOmissionRefused = true
		s.resetTransfer()
		s.queueChunk()
	case ack.GetIsRelayBusy() && s.ackedCount == 0:
		s.relayRefusalCount++
		s.resetTransfer()
		env := s.migrator.env
		env.Clock.AfterFunc(env.DrawBackoff(minRelayRetryDelay, maxRelayRetryDelay, s.relayRefusalCount, 2), s.queueChunk)
	case ack.GetIsDraining():
		s.stopTransfer()
		s.replica.HandleDrainRefusal(s.replicaID)
	case ack == nil || ack.Refusal != "" || s.removeAcknowledged(ack.ChunkCount):
		s.stopTransfer()
	default:
		s.export.SkipEntries(ack.LastIndex)
		s.reserveMemory(s.windowBytes + s.export.CountBufferedBytes())
		s.queueChunk()
	}
}

// resetTransfer takes a new ID, because chunks of the refused transfer may still be in flight.
func (s *sender) resetTransfer() {
	s.closeExport()
	s.id, s.relay = s.migrator.env.NewID(), &wire.Relay{Followers: s.relay.Followers}
	s.export, s.window, s.windowBytes = nil, nil, 0
}

// closeExport also cancels the calls of the export's chunks, and releases their memory.
func (s *sender) closeExport() {
	s.cancelCalls(len(s.calls))
	s.reserveMemory(0)
	if s.export != nil {
		s.export.Close()
	}
}

// removeAcknowledged drops the first chunkCount chunks of the transfer, and reports whether they include the last.
func (s *sender) removeAcknowledged(chunkCount uint32) (isComplete bool) {
	for ; s.ackedCount < chunkCount && len(s.window) > 0; s.ackedCount++ {
		isComplete = s.window[0].Header != nil
		s.windowBytes -= s.window[0].sizeBytes
		s.window[0], s.window = sizedChunk{}, s.window[1:]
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
	s.closeExport()
	outbound := s.migrator.outbound
	outbound[s.replica] = slices.DeleteFunc(outbound[s.replica], func(other *sender) bool { return other == s })
	if len(outbound[s.replica]) == 0 {
		delete(outbound, s.replica)
	}
	for _, replicaID := range s.listReplicaIDs() {
		s.replica.EndTransfer(replicaID)
	}
}
