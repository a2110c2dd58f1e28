package replication

import (
	"go.etcd.io/raft/v3"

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
		if replica := e.findRecipient(from, key, signal); replica != nil {
			replica.handleDemand(replica.findContact(signal.From), signal)
		}
	default:
		replica := e.replicas[key]
		if replica == nil || replica.ID() != signal.To || replica.Configuration().GroupId != signal.GroupId {
			return
		}
		if sender := replica.findContact(signal.From); sender != nil {
			replica.handleNotice(sender, signal)
		}
	}
}

// SendSignal sends a signal from the stored replica with state to member.
func (e *Engine) SendSignal(key string, state *wire.ReplicaState, member *wire.Member, kind wire.SignalKind) {
	e.links.GetPeer(member.Node).Send(newSignal(key, state, member.ReplicaId, kind))
}

func newSignal(key string, state *wire.ReplicaState, to uint64, kind wire.SignalKind) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Signal{Signal: &wire.Signal{
		Kind: kind, GroupId: state.Record.Configuration.GroupId, From: state.ReplicaId, To: to, Term: state.Term,
	}}}
}

func (r *Replica) sendSignal(recipient *contact, kind wire.SignalKind) {
	message := newSignal(r.key, r.state, recipient.replicaID, kind)
	if kind == wire.SignalKind_SIGNAL_KIND_CHECK_LEADER {
		recipient.peer.SendAwaited(message)
	} else {
		recipient.peer.Send(message)
	}
}

func (r *Replica) broadcastSignal(kind wire.SignalKind) {
	for _, contact := range r.contacts {
		if contact.replicaID != r.ID() && contact.isReachable() {
			r.sendSignal(contact, kind)
		}
	}
}

// handleDemand processes a signal that asks for the leader.
func (r *Replica) handleDemand(sender *contact, signal *wire.Signal) {
	if signal.Kind == wire.SignalKind_SIGNAL_KIND_DRAINING {
		sender.isDraining = true
		r.markChanged()
	}
	if signal.Kind == wire.SignalKind_SIGNAL_KIND_WAKE && signal.From == r.state.Record.OwnerId {
		// The old owner has already waited for the target of its handover. Its term may be behind.
		r.election.awaitedTargetTerm = max(r.election.awaitedTargetTerm, signal.Term)
	}
	switch {
	case r.leadership != nil && signal.Kind == wire.SignalKind_SIGNAL_KIND_WAKE:
		// The sender may have found another member lost or behind.
		r.sendHeartbeat()
		r.sendSignal(sender, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
	case r.leadership != nil:
		r.announceLeadership(sender)
	case signal.Kind == wire.SignalKind_SIGNAL_KIND_CHECK_LEADER && r.role == raft.StateCandidate &&
		r.election.timer.IsPending() && r.HasReachableQuorum():
		// The vote request is the answer. A denial would start a rival campaign.
	case signal.Kind == wire.SignalKind_SIGNAL_KIND_CHECK_LEADER:
		// The asker's term dates the answer: a rolled-back replica's own term would be ignored.
		answer := newSignal(r.key, r.state, sender.replicaID, wire.SignalKind_SIGNAL_KIND_NOT_LEADING)
		answer.GetSignal().Term = signal.Term
		sender.peer.Send(answer)
	default:
		// A replica that could campaign would not have asked.
		r.stopAwaiting(sender.replicaID)
		r.seekOwner()
	}
}

func (r *Replica) announceLeadership(requester *contact) {
	r.sendHeartbeatTo(requester)
	r.sendSignal(requester, wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE)
}

// handleNotice processes a signal that matters only to a loaded replica.
func (r *Replica) handleNotice(sender *contact, signal *wire.Signal) {
	isFromLeader := sender.replicaID == r.election.leaderID
	switch signal.Kind {
	case wire.SignalKind_SIGNAL_KIND_LEADER_ALIVE:
		r.handleLeaderAlive()
	case wire.SignalKind_SIGNAL_KIND_NOT_LEADING:
		if isFromLeader && signal.Term == r.state.Term {
			r.forgetLeader()
		}
	case wire.SignalKind_SIGNAL_KIND_ABSENT, wire.SignalKind_SIGNAL_KIND_QUARANTINED:
		r.handleAbsence(sender, signal.Kind)
		if isFromLeader {
			r.forgetLeader()
		}
	}
}

// handleAbsence distinguishes a lost member from a learner that its boot can still create (I7).
func (r *Replica) handleAbsence(absent *contact, kind wire.SignalKind) {
	member := location.FindMember(r.Configuration(), absent.replicaID)
	if member == nil || r.leadership == nil {
		return
	}
	if absent.peer.BootID() != member.BootId || kind == wire.SignalKind_SIGNAL_KIND_QUARANTINED {
		absent.absentBootID = absent.peer.BootID()
		r.handleHealthChange(absent)
	} else if !absent.needsState() && r.getProgress(absent.replicaID).Match == 0 {
		absent.progress.BecomeSnapshot(r.log.applied.Index)
		r.markChanged()
	}
}
