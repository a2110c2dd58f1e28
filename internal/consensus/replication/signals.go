package replication

import (
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// HandleSignal processes a signal from another replica.
func (e *Engine) HandleSignal(from *link.Peer, key string, signal *wire.Signal) {
	if signal.Kind == wire.SignalKind_SIGNAL_KIND_QUARANTINED {
		e.handler.HandleQuarantinedMember(key, from, signal.From)
	}
	switch signal.Kind {
	case wire.SignalKind_SIGNAL_KIND_CHECK_LEADER, wire.SignalKind_SIGNAL_KIND_WAKE, wire.SignalKind_SIGNAL_KIND_DRAINING:
		if signal.IsBackground {
			if _, isDeferred := e.LoadForSweep(key); isDeferred {
				return // The sender's sweep repeats the signal in its next pass.
			}
		}
		if replica := e.findRecipient(from, key, signal); replica != nil && !isForged(replica.state, from, signal.From) {
			replica.signaler.handleDemand(replica.endpoints.findByID(signal.From), signal)
		}
	default:
		replica := e.replicas[key]
		if replica == nil && isNotice(signal.Kind) {
			e.notices.addNotice(from, key, signal)
		}
		if replica == nil || replica.ID() != signal.To || replica.Configuration().GroupId != signal.GroupId {
			return
		}
		if sender := replica.endpoints.findByID(signal.From); sender != nil && sender.peer == from {
			replica.signaler.handleNotice(sender, signal)
		}
	}
}

// SendSignal sends a sweep's signal from the stored replica with state to member.
func (e *Engine) SendSignal(key string, state *wire.ReplicaState, member *wire.Member, kind wire.SignalKind) {
	signal := newSignal(key, state, member.ReplicaId, kind)
	signal.GetSignal().IsBackground = true
	e.links.GetPeer(member.Node).Send(signal)
}

func newSignal(key string, state *wire.ReplicaState, to uint64, kind wire.SignalKind) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Signal{Signal: &wire.Signal{
		Kind: kind, GroupId: state.Record.Configuration.GroupId, From: state.ReplicaId, To: to, Term: state.Term,
		Commit: state.Record.Configuration.Index, CommitTerm: state.Record.Configuration.Term,
	}}}
}

// signaler sends and handles a replica's signals, which stand in for Raft's heartbeats and timeouts in an
// idle group. They are only hints, so a lost or late one costs time and nothing else (I1).
type signaler struct{ replica *Replica }

func (s *signaler) sendSignal(recipient *endpoint, kind wire.SignalKind) {
	recipient.peer.Send(newSignal(s.replica.key, s.replica.state, recipient.replicaID, kind))
}

// checkLeader asks the known leader whether it still leads. The link suspects it if it stays silent.
func (s *signaler) checkLeader() {
	r := s.replica
	leader := r.endpoints.findByID(r.core.LeaderID())
	leader.peer.SendAwaited(newSignal(r.key, r.state, leader.replicaID, wire.SignalKind_SIGNAL_KIND_CHECK_LEADER))
}

func (s *signaler) broadcastSignal(kind wire.SignalKind) {
	r := s.replica
	for _, recipient := range r.endpoints {
		if recipient.replicaID != r.ID() && recipient.isReachable() {
			s.sendSignal(&recipient, kind)
		}
	}
}

// handleDemand processes a signal that asks for the leader.
func (s *signaler) handleDemand(sender *endpoint, signal *wire.Signal) {
	r := s.replica
	r.isBackground = r.isBackground && signal.IsBackground
	if signal.Kind == wire.SignalKind_SIGNAL_KIND_DRAINING {
		sender.isDraining = true
		if r.leadership != nil {
			r.leadership.markChanged()
		}
	}
	if signal.Kind == wire.SignalKind_SIGNAL_KIND_WAKE && signal.From == r.state.Record.OwnerId {
		// The old owner cannot campaign, or has already waited for the target of its handover. Its term may be behind.
		r.election.awaitedOwnerTerm = max(r.election.awaitedOwnerTerm, signal.Term)
	}
	switch {
	case r.leadership != nil && signal.Kind == wire.SignalKind_SIGNAL_KIND_WAKE:
		// The sender may have found another member lost or behind, or have missed a notice.
		r.leadership.released = noticeContent{}
		r.sender.broadcastHeartbeat()
		s.sendSignal(sender, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
	case r.leadership != nil:
		s.announceLeadership(sender)
	case signal.Kind == wire.SignalKind_SIGNAL_KIND_CHECK_LEADER && r.core.Role() == raft.RoleCandidate &&
		r.election.phase != electionIdle && r.HasReachableQuorum():
		// The vote request is the answer. A denial would start a rival campaign.
	case signal.Kind == wire.SignalKind_SIGNAL_KIND_CHECK_LEADER:
		s.denyLeadership(sender, signal)
	default:
		if r.Record().OwnerId == r.ID() && r.election.isUnableToWin() {
			s.denyLeadership(sender, signal)
		}
		// Only this replica may be electable, and only the sender may know that it has become a voter.
		if !r.IsRecovering() && r.core.LearnCommit(raft.Position{Term: signal.CommitTerm, Index: signal.Commit}) {
			r.finishStep()
			if r.isUnloaded {
				return
			}
		}
		// A replica that could campaign would not have asked.
		if signal.From == r.Configuration().TargetOwnerId {
			r.election.awaitedOwnerTerm = r.Term()
		}
		r.election.stopAwaiting(signal.From)
		r.election.startAttempt()
	}
}

// denyLeadership answers with the term of demand, because a rolled-back replica's own term would be ignored.
func (s *signaler) denyLeadership(requester *endpoint, demand *wire.Signal) {
	answer := newSignal(s.replica.key, s.replica.state, requester.replicaID, wire.SignalKind_SIGNAL_KIND_NOT_LEADING)
	answer.GetSignal().Term = demand.Term
	requester.peer.Send(answer)
}

func (s *signaler) announceLeadership(requester *endpoint) {
	s.replica.sender.sendHeartbeat(requester)
	s.sendSignal(requester, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
}

// handleNotice processes a signal that matters only to a loaded replica.
func (s *signaler) handleNotice(sender *endpoint, signal *wire.Signal) {
	r := s.replica
	isFromLeader := sender.replicaID == r.core.LeaderID()
	switch signal.Kind {
	case wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE:
		r.votes.handleLeaderAlive()
	case wire.SignalKind_SIGNAL_KIND_NOT_LEADING:
		s.handleDenial(signal)
	case wire.SignalKind_SIGNAL_KIND_CLOSED, wire.SignalKind_SIGNAL_KIND_IDLE:
		s.handleClose(signal)
	case wire.SignalKind_SIGNAL_KIND_SETTLED:
		r.engine.adoptProgress(r.key, signal)
	case wire.SignalKind_SIGNAL_KIND_ABSENT, wire.SignalKind_SIGNAL_KIND_QUARANTINED:
		s.handleAbsence(sender, signal.Kind)
		if signal.From == r.Record().OwnerId {
			r.election.awaitedOwnerTerm = r.Term()
		}
		if isFromLeader {
			r.votes.handleLeaderLoss()
		}
		r.election.stopAwaiting(signal.From)
	}
}

// handleDenial takes the news that the sender of signal does not lead its term.
func (s *signaler) handleDenial(signal *wire.Signal) {
	switch r := s.replica; {
	case signal.Term != r.Term():
	case signal.From == r.core.LeaderID():
		r.votes.handleLeaderLoss()
	default:
		r.election.stopAwaiting(signal.From)
	}
}

// handleAbsence distinguishes a lost member from a learner that its boot can still create (I7).
func (s *signaler) handleAbsence(absent *endpoint, kind wire.SignalKind) {
	r := s.replica
	member := location.FindMember(r.Configuration(), absent.replicaID)
	if member == nil || r.leadership == nil {
		return
	}
	if absent.peer.BootID() != member.BootId || kind == wire.SignalKind_SIGNAL_KIND_QUARANTINED {
		absent.absentBootID = absent.peer.BootID()
		r.handleHealthChange(absent)
	} else if progress := r.findProgress(absent.replicaID); progress.Phase() != raft.PhaseAwaitingState && progress.MatchIndex() == 0 {
		r.core.Leader().RequireState(progress)
		r.drainOutbox()
	}
}
