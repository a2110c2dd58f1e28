package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// registrationCheckInterval separates the comparisons of each unregistered replica with its home shard.
const registrationCheckInterval = 10 * time.Second

// unregisteredReplicas looks after the replicas that are set aside: their home shard does not register their history, and has no
// proof that it is obsolete. That follows a revival of the shard, and they may have the only copy of acknowledged edits.
//
// Such a replica is not active, so it neither votes nor serves, and the node can hold a replica of the registered
// history. It becomes a recovering replica if another node's claim registers its history. Otherwise it stays until its ID is
// deleted, or the operator discards it.
type unregisteredReplicas struct {
	engine     *Engine
	checkTimer *host.Timer
}

func newUnregisteredReplicas(e *Engine) *unregisteredReplicas {
	u := &unregisteredReplicas{engine: e}
	u.checkTimer = e.env.Clock.NewTimer(func() {
		for _, key := range u.listKeys() {
			e.registry.RequestComparison(key)
			u.checkTimer.RunWithin(registrationCheckInterval)
		}
	})
	if e.catalog.GetCounts().Unregistered > 0 {
		u.checkTimer.RunWithin(registrationCheckInterval)
	}
	return u
}

func (u *unregisteredReplicas) listKeys() []string {
	return u.engine.catalog.ListInactiveKeys(catalog.Unregistered)
}

func (u *unregisteredReplicas) listStates(key string) []*wire.ReplicaState {
	return u.engine.catalog.ListInactive(catalog.Unregistered, key)
}

// setAside makes the active replica with state an unregistered one.
func (u *unregisteredReplicas) setAside(key string, state *wire.ReplicaState) {
	e := u.engine
	e.env.Logger.Warn("set a replica aside, because its home shard does not register its history; `bivane salvage` saves it",
		"key", key, "history_id", location.GetHistoryID(state.Record.Configuration))
	stored := e.catalog.AddUnregistered(key)
	u.checkTimer.RunWithin(registrationCheckInterval)
	e.deleteReplica(key)
	e.tails.forgetTail(stored)
}

// hasHistory reports whether a replica of the history of configuration is set aside.
func (u *unregisteredReplicas) hasHistory(key string, configuration *wire.Configuration) bool {
	return slices.ContainsFunc(u.listStates(key), func(state *wire.ReplicaState) bool {
		return location.IsSameHistory(state.Record.Configuration, configuration)
	})
}

// answerQuery returns nil unless query is for an unregistered replica. For the asker's own history it answers as a recovering
// replica does, because it is about to become one. For another history it is as useless as a damaged one.
func (u *unregisteredReplicas) answerQuery(query *wire.Query) *wire.Report {
	index := slices.IndexFunc(u.listStates(query.Key), func(state *wire.ReplicaState) bool {
		return state.Record.Configuration.GroupId == query.GroupId && state.ReplicaId == query.ReplicaId
	})
	if index < 0 || u.engine.catalog.FindState(query.Key).GetRecord().GetConfiguration().GetGroupId() == query.GroupId {
		return nil
	}
	// The asker may have registered the history.
	u.engine.registry.RequestComparison(query.Key)
	state, report := u.listStates(query.Key)[index], &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST, Quarantined: true}
	if own := state.Record.Configuration; own.Generation == query.Generation && !location.GetLineage(own).HasForkedFrom(query.Lineage) {
		storageID(state.StorageId).catchDamage(func() {
			tail := u.engine.tails.summarizeTail(state)
			report = &wire.Report{Term: state.Term, LastTerm: tail.last.Term, LastIndex: tail.last.Index, Pending: tail.pending, Record: state.Record}
		})
	}
	return report
}

// applyEvidence erases the unregistered replicas of key that evidence makes obsolete. If it is from the home shard, it makes
// one of the registered history active again, and that has to recover.
func (u *unregisteredReplicas) applyEvidence(key string, evidence location.Evidence) {
	e := u.engine
	evidence.IsVoid = true
	for _, state := range u.listStates(key) {
		own := state.Record.Configuration
		switch verdict := location.JudgeReplica(own, state.ReplicaId, evidence); {
		case verdict == location.VerdictErase:
			u.eraseReplica(key, state)
		case evidence.Source == location.SourcePeer:
			if evidence.Configuration.GetDeleted() {
				e.registry.RequestComparison(key)
			}
		case verdict == location.VerdictKeep && own.GroupId == evidence.Configuration.GetGroupId() && e.catalog.FindState(key) == nil:
			u.engine.catalog.DeleteInactive(catalog.Unregistered, key, state)
			e.catalog.DeleteForwardingPointer(key)
			state.RecoveredBootId = 0
			e.catalog.CreateState(key, state)
			e.handler.HandleUnrecovered()
		}
	}
}

func (u *unregisteredReplicas) eraseReplica(key string, state *wire.ReplicaState) {
	u.engine.catalog.DeleteInactive(catalog.Unregistered, key, state)
	u.engine.env.Disk.EraseRange(storageID(state.StorageId).getBounds())
}

// quarantineDamaged must be committed together with the acknowledgement of ranges.
func (u *unregisteredReplicas) quarantineDamaged(ranges []disk.KeyRange) {
	for _, key := range u.listKeys() {
		for _, state := range u.listStates(key) {
			if slices.ContainsFunc(ranges, storageID(state.StorageId).getRange().Overlaps) {
				u.engine.catalog.DeleteInactive(catalog.Unregistered, key, state)
				u.engine.quarantine.storeReplica(key, state)
			}
		}
	}
}
