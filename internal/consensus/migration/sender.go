package migration

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	chunkBytes = 256 << 10
	// maxInlineBytes of state travel on the ordinary connection, which saves a dial.
	maxInlineBytes = 120 << 10
	// windowChunkCount chunks are unacknowledged at most.
	windowChunkCount = 16
	chunkTimeout     = time.Minute
)

// sender streams the state of an owned group to one member.
type sender struct {
	migrator  *Migrator
	replica   *replication.Replica
	replicaID uint64
	peer      *link.Peer
	priority  *wire.Priority
	id        uint64

	// export is nil until the first chunk is admitted.
	export                *replication.Export
	remainingBytes        int
	sentCount, ackedCount uint32
	// isQueued is set while a chunk waits for admission, and isSent once the last chunk has left.
	isQueued, isSent bool
	isStopped        bool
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
			migrator: m, replica: replica, replicaID: member.ReplicaId, peer: status.Peer, id: m.env.NewID(),
			priority: &wire.Priority{Repair: true}, remainingBytes: int(replica.StateMachine().SizeBytes()),
		}
		if own := m.moves[replica]; own != nil {
			started.priority = own.plan.Priority
		}
		m.outbound[replica] = append(m.outbound[replica], started)
		started.queueChunk()
	}
}

func (s *sender) queueChunk() {
	if s.isQueued || s.isSent || s.sentCount-s.ackedCount >= windowChunkCount {
		return
	}
	s.isQueued = true
	costBytes := min(s.remainingBytes, chunkBytes)
	if s.remainingBytes <= 0 {
		// The size was an estimate, and the state is larger.
		costBytes = chunkBytes
	}
	s.migrator.egress.admitBytes(costBytes, s.priority, func(err error) {
		s.isQueued = false
		if err != nil || !s.replica.IsLeader() {
			s.stopTransfer()
		} else if !s.isStopped {
			s.sendChunk()
		}
	})
}

func (s *sender) sendChunk() {
	chunk := &wire.Chunk{TransferId: s.id, Number: s.sentCount, Priority: s.priority}
	if !s.replica.TryRead(func() {
		if s.export == nil {
			s.export = s.replica.NewExport(s.replicaID)
		}
		chunk.Pairs, s.isSent = s.export.ReadPairs(chunkBytes)
	}) {
		s.stopTransfer()
		return
	}
	if s.isSent {
		chunk.Header = s.export.Header
	}
	sizeBytes := chunk.SizeVT()
	call := s.peer.CallBulk
	if s.sentCount == 0 && sizeBytes <= maxInlineBytes {
		call = s.peer.Call
	}
	s.sentCount++
	s.remainingBytes -= sizeBytes
	s.migrator.statistics.SentBytes += uint64(sizeBytes)
	call(&wire.Message{Key: s.replica.Key(), Body: &wire.Message_Chunk{Chunk: chunk}}, chunkTimeout, s.handleAck)
	s.queueChunk()
}

func (s *sender) handleAck(reply *wire.Message, err error) {
	s.ackedCount++
	if wire.CheckOutcome(reply, err) != nil || s.isSent && s.ackedCount == s.sentCount {
		s.stopTransfer()
	} else if !s.isStopped {
		s.queueChunk()
	}
}

func (s *sender) stopTransfer() {
	if s.isStopped {
		return
	}
	s.isStopped = true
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
