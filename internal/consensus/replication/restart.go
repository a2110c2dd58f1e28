package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// IsIntact reports whether the replica with state was created or has recovered in this boot, and its
// log has reached its minimum. Only such a replica is sure to remember everything that it helped to commit.
func (e *Engine) IsIntact(key string, state *wire.ReplicaState) bool {
	return !e.catalog.IsRecovering(state) && e.HasReachedMinimum(key, state)
}

// HasReachedMinimum reports whether the log has caught up with the minimum of the replica's last recovery.
func (e *Engine) HasReachedMinimum(key string, state *wire.ReplicaState) bool {
	minimum := raft.Position{Term: state.MinimumTerm, Index: state.MinimumIndex}
	if !getCheckpoint(state).IsBefore(minimum) {
		return true
	}
	last, _ := e.InspectLog(key, state)
	return !last.IsBefore(minimum)
}

// deferredMessage waits for the recovery of its recipient, which saves the sender a timeout.
type deferredMessage struct {
	sender  *link.Peer
	bootID  uint64
	message *wire.RaftMessage
}

// handleDeferred discards a message of a superseded boot, whose successor may already have a report (I8).
func (r *Replica) handleDeferred() {
	deferred := r.deferred
	r.deferred = nil
	if deferred != nil && deferred.sender.BootID() == deferred.bootID {
		r.engine.HandleRaftMessage(deferred.sender, r.key, deferred.message)
	}
}

// InspectLog returns the last position and the unapplied configurations of the replica with state. If
// the log is damaged, it understates them, and the replica is quarantined before the turn ends.
func (e *Engine) InspectLog(key string, state *wire.ReplicaState) (last raft.Position, pending []*wire.Configuration) {
	if id := storageID(state.StorageId); !id.catchDamage(func() { last, pending = e.readTail(key, state) }) {
		e.scheduleQuarantine(key, id)
	}
	return last, pending
}

func (e *Engine) readTail(key string, state *wire.ReplicaState) (raft.Position, []*wire.Configuration) {
	if replica := e.replicas[key]; replica != nil {
		return replica.log.Last(), listConfigurations(replica.log.Unapplied())
	}
	tail := e.tails.summarizeTail(state)
	return tail.last, slices.Clip(tail.pending)
}

// AnswerQuery reports the state of a replica to asker (I7, I8). The caller syncs before it replies.
func (e *Engine) AnswerQuery(asker *link.Peer, query *wire.Query) *wire.Report {
	if report := e.unregistered.answerQuery(query); report != nil {
		return report
	}
	e.catalog.RevokeClaim(query.Key)
	state := e.catalog.FindState(query.Key)
	if state == nil && e.StartDormant(query.Key, query.GroupId) {
		state = e.catalog.FindState(query.Key)
		// No sweep has seen the replica, which may have to recover or may have been replaced.
		e.env.Clock.AfterFunc(0, func() { e.handler.HandleRecoveryDemand(query.Key) })
	}
	if id := storageID(state.GetStorageId()); state != nil && !id.catchDamage(func() { e.readTail(query.Key, state) }) {
		e.quarantine.addReplica(query.Key, id)
	}
	if e.quarantine.forbidsReplica(query.Key, query.GroupId, query.ReplicaId) {
		return &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST, Quarantined: true}
	}
	record := state.GetRecord()
	if state == nil {
		record = e.catalog.ReadForwardingPointer(query.Key)
	}
	configuration := record.GetConfiguration()
	switch {
	case configuration == nil, configuration.GroupId != query.GroupId, location.GetLineage(configuration).HasForkedFrom(query.Lineage):
		return &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}
	case configuration.Generation >= query.Generation &&
		(configuration.Deleted && state == nil || !configuration.Deleted && location.IsRemoved(configuration, query.ReplicaId)):
		return &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_REMOVED, Record: record}
	case state.GetReplicaId() != query.ReplicaId:
		return &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}
	}
	replica := e.replicas[query.Key]
	if e.NeedsNewTerm(asker, query) {
		replica.election.campaignWithoutPreVote()
	}
	last, pending := e.readTail(query.Key, state)
	report := &wire.Report{Term: state.Term, LastTerm: last.Term, LastIndex: last.Index, Pending: pending}
	report.Intact = e.IsIntact(query.Key, state)
	known := &wire.Configuration{Generation: query.Generation, Term: query.ConfigurationTerm, Index: query.ConfigurationIndex}
	if location.IsLaterConfiguration(configuration, known) {
		report.Record = state.Record
	}
	if replica != nil && replica.IsLeader() && asker.IsAvailable() {
		report.Leading = true
		e.retransmitter.monitorLeader(replica)
		if member := replica.endpoints.findByID(query.AskerId); member != nil {
			member.stall = stall{}
			if query.Recovering {
				member.responderBootID = asker.BootID() // NeedsNewTerm has found that its progress still holds.
			}
		}
	}
	return report
}

// NeedsNewTerm reports whether query is for a leader that counts on an acknowledgement which the
// restarted asker's disk may lack. Only a new term resets Match (I8). A last entry of this term proves
// that the asker's log is a prefix of the leader's, so Match still holds if that entry is not before it.
// A recovering replica acknowledges nothing, so a new term starts at most once for each boot.
func (e *Engine) NeedsNewTerm(asker *link.Peer, query *wire.Query) bool {
	leader := e.replicas[query.Key]
	return query.Recovering && leader != nil && leader.IsLeader() && slices.ContainsFunc(leader.endpoints, func(member endpoint) bool {
		progress := leader.findProgress(member.replicaID)
		if member.peer != asker || progress == nil {
			return false
		}
		match := progress.MatchIndex()
		return match > 0 && (member.replicaID != query.AskerId || query.LastTerm != leader.Term() || query.LastIndex < match)
	})
}

// EndLeadership makes the replica of key step down if it leads, which redirects the requests that it holds.
func (e *Engine) EndLeadership(key string) {
	if replica := e.replicas[key]; replica != nil && replica.IsLeader() {
		replica.stepDown()
	}
}

// ForgetLostLeader spares a loaded, recovering replica the check of a leader that its survey found lost.
func (e *Engine) ForgetLostLeader(key string, lostID uint64) {
	if replica := e.replicas[key]; replica != nil && replica.IsRecovering() && replica.core.LeaderID() == lostID {
		replica.core.ForgetLeader()
	}
}

// CompleteRecovery lets the replica of key take part again. Its vote in term is spent, and while its
// log is behind minimum it supports no candidate that is too (I8). For a replica that has recovered,
// it only replaces minimum.
func (e *Engine) CompleteRecovery(key string, state *wire.ReplicaState, term uint64, minimum raft.Position) {
	if e.catalog.IsRecovering(state) {
		state.Term = max(state.Term, term)
		state.Vote = state.ReplicaId
	}
	state.MinimumTerm, state.MinimumIndex = minimum.Term, minimum.Index
	e.ResumeReplica(key, state)
}

// ResumeReplica lets the replica of key take part again with the term, the vote and the minimum of
// state. The caller has established that these are current.
func (e *Engine) ResumeReplica(key string, state *wire.ReplicaState) {
	wasRecovering := e.catalog.IsRecovering(state)
	e.catalog.MarkRecovered(key, state)
	e.ReleaseHeldAppend(key)
	replica := e.replicas[key]
	if replica == nil {
		return
	}
	if wasRecovering {
		if state.Term != state.Record.Epoch {
			replica.core.ForgetLeader()
		}
		replica.stepDown()
		replica.handleDeferred()
	}
	if wasRecovering || !replica.core.IsBehindMinimum(replica.log.Last()) {
		replica.election.resumeAttempt()
	}
}
