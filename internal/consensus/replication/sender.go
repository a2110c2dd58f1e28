package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// sender puts a replica's Raft messages on the links. It implements raft.Transport.
type sender struct{ replica *Replica }

// outgoingMessage holds a Raft message, its envelope and capacity for one entry in a single allocation.
type outgoingMessage struct {
	wire.RaftMessage
	envelope   wire.Message
	body       wire.Message_Raft
	firstEntry [1]*wire.Entry
}

func newOutgoingMessage(messageType raftpb.MessageType, recipientID, term uint64) *outgoingMessage {
	message := &outgoingMessage{}
	message.Type, message.To, message.Term = int32(messageType), recipientID, term
	message.envelope.Body, message.body.Raft = &message.body, &message.RaftMessage
	return message
}

// describeVoter completes an election message with what its sender has applied.
func (m *outgoingMessage) describeVoter(configuration *wire.Configuration, appliedIndex uint64) {
	// The recipient passes this position to raft.Core.LearnCommit.
	m.CommitTerm, m.Commit = configuration.Term, configuration.Index
	m.Urgent, m.AppliedIndex = true, appliedIndex
}

func convertMessage(source *raft.Message) *outgoingMessage {
	message := newOutgoingMessage(source.Type, source.To, source.Term)
	message.LogTerm, message.Index, message.Commit, message.RejectHint = source.LogTerm, source.Index, source.Commit, source.RejectHint
	message.LastTerm, message.LastIndex = source.Last.Term, source.Last.Index
	message.Entries = append(message.firstEntry[:0], source.Entries...)
	return message
}

func (s *sender) IsLarge(sizeBytes int) bool { return link.IsLarge(sizeBytes) }

func (s *sender) IsBackground() bool { return s.replica.isBackground }

func (s *sender) IsSaturated(replicaID uint64, sizeBytes int) bool {
	recipient := s.replica.endpoints.findByID(replicaID)
	return s.chooseQueue(recipient).IsFull(sizeBytes) || s.isHeldForDisk(recipient, sizeBytes)
}

// isCatchingUp reports whether recipient lacks committed entries, and the other voters commit without it.
func (s *sender) isCatchingUp(recipient *endpoint) bool {
	r := s.replica
	isBehind := func(member *endpoint) bool {
		progress := r.findProgress(member.replicaID)
		return !member.peer.IsSelf() && progress != nil && progress.MatchIndex() < r.state.Commit
	}
	return isBehind(recipient) && r.endpoints.hasQuorum(func(voter *endpoint) bool { return voter.canAnswer() && !isBehind(voter) })
}

func (s *sender) chooseQueue(recipient *endpoint) *link.SendQueue {
	if s.isCatchingUp(recipient) {
		return recipient.peer.GetQueue(admission.Repair)
	}
	return recipient.peer.GetQueue(admission.Control)
}

// sendOutbox sends or queues the messages of a step.
func (s *sender) sendOutbox(outbox *raft.Outbox) {
	r := s.replica
	if len(outbox.Responses)+len(outbox.Messages) > 0 {
		r.assertRecovered("send a Raft message")
	}
	for index := range outbox.Responses {
		r.engine.responses.addResponse(r, &outbox.Responses[index])
	}
	if outbox.AwaitsResponses {
		r.engine.retransmitter.monitorLeader(r)
	}
	for index := range outbox.Messages {
		s.sendMessage(&outbox.Messages[index])
	}
	for _, throttled := range outbox.Throttled {
		s.awaitCapacity(throttled)
	}
}

func (s *sender) sendMessage(source *raft.Message) { s.transmitMessage(convertMessage(source)) }

func (s *sender) sendResponse(source *raft.Response) {
	message := newOutgoingMessage(source.Type, source.To, source.Term)
	message.Index, message.Reject = source.Index, source.IsRejection
	message.LogTerm, message.RejectHint = source.Hint.Term, source.Hint.Index
	s.transmitMessage(message)
}

// transmitMessage drops a message for a replica that has left the group, and a request for an unreachable one.
func (s *sender) transmitMessage(message *outgoingMessage) {
	r, messageType := s.replica, raftpb.MessageType(message.Type)
	recipient, isResponse := r.endpoints.findByID(message.To), raft.IsResponse(messageType)
	if recipient == nil || !isResponse && !recipient.isReachable() {
		return
	}
	message.envelope.Key, message.GroupId, message.From = r.key, r.groupID, r.ID()
	message.IsBackground = r.isBackground
	if raft.IsElectionMessage(messageType) {
		message.describeVoter(r.Configuration(), r.log.Applied().Index)
		message.LacksQuorum = messageType == raftpb.MsgPreVote && !r.HasReachableQuorum()
	} else {
		message.Urgent = s.isWaitingFor(recipient)
	}
	if s.isSpareAppend(&message.RaftMessage, recipient) {
		s.delayAppend(recipient, &message.envelope)
		return
	}
	recipient.flushSpareAppends()
	if isResponse {
		recipient.peer.Send(&message.envelope)
	} else {
		s.chooseQueue(recipient).SendAwaited(&message.envelope)
	}
}

// isWaitingFor reports whether the replica leads and has work that the other voters may be unable to finish.
func (s *sender) isWaitingFor(recipient *endpoint) bool {
	leader := s.replica.core.Leader()
	return leader != nil && leader.HasPendingWork() &&
		!s.replica.endpoints.hasQuorum(func(voter *endpoint) bool { return voter != recipient && voter.canAnswer() })
}

// deferCatchUp reports whether the next append to the member replicaID waits for an event of its own.
// Flow control would let one event read and send many megabytes.
func (s *sender) deferCatchUp(replicaID uint64) bool {
	r := s.replica
	recipient := r.endpoints.findByID(replicaID)
	if !s.isCatchingUp(recipient) {
		return false
	}
	r.engine.lag.watchMember(r, recipient)
	if !recipient.isCatchUpQueued {
		recipient.isCatchUpQueued = true
		recipient.peer.GetQueue(admission.Repair).AwaitCapacity(raft.MaxMessageBytes, func() { s.continueCatchUp(replicaID) })
	}
	return true
}

func (s *sender) continueCatchUp(replicaID uint64) {
	r := s.replica
	if recipient := r.endpoints.findByID(replicaID); recipient != nil {
		recipient.isCatchUpQueued = false
	}
	if progress := r.findProgress(replicaID); progress != nil {
		r.core.Leader().SendBacklog(progress)
		r.drainOutbox()
	}
}

func (s *sender) awaitCapacity(throttled raft.ThrottledAppend) {
	r, leader := s.replica, s.replica.core.Leader()
	recipient := r.endpoints.findByID(throttled.To)
	if s.isCatchingUp(recipient) {
		r.engine.lag.watchMember(r, recipient)
	}
	resume := func() {
		// The term or the membership may have ended meanwhile.
		if progress := leader.FindProgress(throttled.To); progress != nil && r.core.Leader() == leader {
			leader.EndThrottle(progress)
			r.drainOutbox()
		}
	}
	if s.isHeldForDisk(recipient, throttled.SizeBytes) {
		r.engine.env.Clock.Schedule(heldAppendInterval, func() {
			// The attempt reads the log, but no request waits for it, so it must not keep the replica loaded.
			busyUntil := r.busyUntil
			resume()
			r.busyUntil = busyUntil
		})
	} else {
		s.chooseQueue(recipient).AwaitCapacity(throttled.SizeBytes, resume)
	}
}

// sendHeartbeat does nothing unless the replica leads and recipient is a member.
func (s *sender) sendHeartbeat(recipient *endpoint) {
	r := s.replica
	if progress := r.findProgress(recipient.replicaID); progress != nil {
		r.core.Leader().SendHeartbeat(progress)
		r.drainOutbox()
	}
}

// broadcastHeartbeat is for a leader only.
func (s *sender) broadcastHeartbeat() {
	s.replica.core.Leader().BroadcastHeartbeat()
	s.replica.drainOutbox()
}
