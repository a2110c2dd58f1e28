package replication

import (
	"errors"

	"github.com/bivane/fabric/internal/format/wire"
)

// Revive makes the replica of key the only voter of its group and applies its whole log, in one
// atomic write. The caller has established that no quorum can ever form again, and syncs before it
// reports success. Edits that only the lost replicas had are lost with them.
func (e *Engine) Revive(key string, request *wire.Revive) (*Replica, error) {
	r := e.LoadGroup(key, request.GroupId)
	if r == nil || r.ID() != request.ReplicaId || r.log.last != (Position{request.LastTerm, request.LastIndex}) ||
		r.Term() >= request.Term {
		return nil, errors.New("the replica has changed since it was inspected")
	}
	r.unloadFromMemory()
	previous, next := r.Configuration(), r.Configuration().CloneVT()
	for _, pending := range r.log.listPendingConfigurations() {
		next.Deleted = next.Deleted || pending.Deleted
	}
	r.writeEntries([]*wire.Entry{{Term: request.Term, Index: r.log.last.Index + 1}})
	for r.log.applied != r.log.last {
		if entry := r.log.takeNextUnapplied(); isCommand(entry) {
			r.StateMachine().Apply(entry)
		}
	}
	next.Generation = request.Generation
	next.Term = request.Term
	next.Index = r.log.last.Index
	next.NextReplicaId = request.NextReplicaId
	next.TargetOwnerId = 0
	next.Members = []*wire.Member{{ReplicaId: r.ID(), Node: e.env.Self, BootId: e.env.BootID}}
	e.countMembers(next, 1)
	e.countMembers(previous, -1)

	state := r.state
	state.Record = &wire.Record{Epoch: request.Term, OwnerId: r.ID(), Configuration: next}
	state.Term, state.Vote = request.Term, r.ID()
	state.Commit, state.PublishedIndex = next.Index, 0
	r.recordFormerHolders(previous)
	r.writeCheckpoint()
	e.CompleteRecovery(key, state, request.Term, Position{})

	revived := e.Load(key)
	revived.AwaitOwner(func() {})
	return revived, nil
}
