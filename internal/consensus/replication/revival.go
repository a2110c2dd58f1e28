package replication

import (
	"errors"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// RevivalPreparer is a StateMachine whose commands may be harmful if the lost voters have overwritten them.
type RevivalPreparer interface {
	// PrepareRevival receives the commands that the replica has not seen commit, before a revival passes them to Apply.
	PrepareRevival(uncommitted []*wire.Entry, env *host.Environment)
}

// Revive makes the replica of key the only voter of its group and applies its whole log, in one
// atomic write. The caller has established that no quorum can ever form again, and syncs before it
// reports success. Edits that only the lost replicas had are lost with them.
func (e *Engine) Revive(key string, request *wire.Revive) (*Replica, error) {
	r := e.LoadGroup(key, request.GroupId)
	if r == nil || r.ID() != request.ReplicaId || !r.matchesInspection(request) || r.Term() >= request.Term {
		return nil, errors.New("the replica has changed since it was inspected")
	}
	r.unloadFromMemory()
	previous, next := r.Configuration(), r.Configuration().CloneVT()
	next.Deleted = hasCommittedDeletion(r.state, r.log.Unapplied())
	if preparer, isPreparer := r.StateMachine().(RevivalPreparer); isPreparer {
		isOmitted := func(entry *wire.Entry) bool { return entry.Index <= r.state.Commit || !isCommand(entry) }
		preparer.PrepareRevival(slices.DeleteFunc(slices.Clone(r.log.Unapplied()), isOmitted), e.env)
	}
	r.core.ForceCommit(request.Term)
	r.drainOutbox()
	for r.core.HasCommittedEntries() {
		if entry := r.core.TakeCommitted(); isCommand(entry) {
			r.StateMachine().Apply(entry)
		}
	}
	next.Generation, next.Lineage, next.MinDocumentGeneration = request.Generation, request.Lineage, request.MinDocumentGeneration
	next.Term = request.Term
	next.Index = r.log.Last().Index
	next.NextReplicaId = request.NextReplicaId
	next.TargetOwnerId = 0
	if next.ShardGuard != nil {
		next.ShardGuard = &wire.ShardGuard{}
	}
	next.Members = []*wire.Member{{ReplicaId: r.ID(), Node: e.env.Self, BootId: e.env.BootID}}

	state := r.state
	state.Record = &wire.Record{Epoch: request.Term, OwnerId: r.ID(), Configuration: next}
	state.PublishedIndex = 0
	// The checkpoint must not count the duties of the former history as done in this one.
	r.historyID, r.generation = location.GetHistoryID(next), next.Generation
	recordFormerHolders(key, r.Values(), previous, next)
	r.applier.writeCheckpoint()
	e.CompleteRecovery(key, state, request.Term, raft.Position{})

	revived := e.Load(key)
	revived.AwaitOwner(func() {})
	return revived, nil
}

// hasCommittedDeletion reports whether the replica with state and the unapplied entries tail knows that its document is deleted.
// A later owner may have replaced an uncommitted deletion, and applying that would erase the last copy of a live document.
func hasCommittedDeletion(state *wire.ReplicaState, tail []*wire.Entry) bool {
	return state.Record.Configuration.Deleted || slices.ContainsFunc(tail, func(entry *wire.Entry) bool {
		return entry.IsConfiguration && entry.Index <= state.Commit && DecodeConfiguration(entry).Deleted
	})
}

// matchesInspection reports whether the log is the inspected one, or extends it with uncommitted entries of
// the same term. A leader without a quorum still appends proposals, whereas a commit proves that it has one.
func (r *Replica) matchesInspection(request *wire.Revive) bool {
	last := r.log.Last()
	return last.Term == request.LastTerm && last.Index >= request.LastIndex && r.state.Commit <= request.LastIndex
}
