package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// registrationCheckInterval separates the comparisons of each unregistered replica with its home shard.
const registrationCheckInterval = 10 * time.Second

// unregisteredReplicas holds the replicas that are set aside: their home shard does not register their history, and has no
// proof that it is obsolete. That follows a revival of the shard, and they may have the only copy of acknowledged edits.
//
// Such a replica is absent from the catalog, so it neither votes nor serves, and the node can hold a replica of the registered
// history. It becomes a recovering replica if another node's claim registers its history. Otherwise it stays until its ID is
// deleted, or the operator discards it.
type unregisteredReplicas struct {
	engine     *Engine
	states     map[string][]*wire.ReplicaState
	checkTimer *host.Timer
}

func makeUnregisteredKey(key string, state *wire.ReplicaState) []byte {
	return append(disk.TableUnregistered.NumericKey(state.StorageId), key...)
}

func loadUnregisteredReplicas(e *Engine) *unregisteredReplicas {
	u := &unregisteredReplicas{engine: e, states: map[string][]*wire.ReplicaState{}}
	u.checkTimer = e.env.Clock.NewTimer(func() {
		for _, key := range e.ListUnregisteredKeys() {
			e.handler.RequestComparison(key)
			u.checkTimer.RunWithin(registrationCheckInterval)
		}
	})
	start, end := disk.TableUnregistered.Bounds()
	e.env.Disk.Scan(start, end, func(storeKey, value []byte) bool {
		u.trackReplica(string(storeKey[storagePrefixLength:]), disk.Decode[wire.ReplicaState](value))
		return true
	})
	return u
}

// ListUnregisteredKeys returns the keys of the unregistered replicas, in order.
func (e *Engine) ListUnregisteredKeys() []string {
	return slices.Sorted(maps.Keys(e.unregistered.states))
}

func (u *unregisteredReplicas) trackReplica(key string, state *wire.ReplicaState) {
	u.states[key] = append(u.states[key], state)
	u.engine.statistics.UnregisteredReplicas++
	u.checkTimer.RunWithin(registrationCheckInterval)
}

// setAside takes the replica with state out of the catalog, and keeps its data.
func (u *unregisteredReplicas) setAside(key string, state *wire.ReplicaState) {
	e := u.engine
	e.env.Logger.Warn("set a replica aside, because its home shard does not register its history; `bivane salvage` saves it",
		"key", key, "history_id", location.GetHistoryID(state.Record.Configuration))
	// The stored state is the one that a restart would load.
	encoded, _ := e.env.Disk.Get(disk.TableReplicaState.Key(key))
	stored := disk.Decode[wire.ReplicaState](encoded)
	stored.RecoveredBootId, stored.ClosedTerm = 0, nil
	u.trackReplica(key, stored)
	e.env.Disk.Set(makeUnregisteredKey(key, stored), disk.Encode(stored))
	e.deleteState(key, state)
	e.tails.forgetTail(stored)
}

// hasHistory reports whether a replica of the history of configuration is set aside.
func (u *unregisteredReplicas) hasHistory(key string, configuration *wire.Configuration) bool {
	return slices.ContainsFunc(u.states[key], func(state *wire.ReplicaState) bool {
		return location.IsSameHistory(state.Record.Configuration, configuration)
	})
}

// answerQuery returns nil unless query is for an unregistered replica. For the asker's own history it answers as a recovering
// replica does, because it is about to become one. For another generation it is as useless as a damaged one.
func (u *unregisteredReplicas) answerQuery(query *wire.Query) *wire.Report {
	index := slices.IndexFunc(u.states[query.Key], func(state *wire.ReplicaState) bool {
		return state.Record.Configuration.GroupId == query.GroupId && state.ReplicaId == query.ReplicaId
	})
	if index < 0 || u.engine.FindState(query.Key).GetRecord().GetConfiguration().GetGroupId() == query.GroupId {
		return nil
	}
	// The asker may have registered the history.
	u.engine.handler.RequestComparison(query.Key)
	state, report := u.states[query.Key][index], &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST, Quarantined: true}
	if state.Record.Configuration.Generation == query.Generation {
		storageID(state.StorageId).catchDamage(func() {
			tail := u.engine.tails.summarizeTail(state)
			report = &wire.Report{Term: state.Term, LastTerm: tail.last.Term, LastIndex: tail.last.Index, Pending: tail.pending, Record: state.Record}
		})
	}
	return report
}

// applyEvidence erases the unregistered replicas of key that evidence makes obsolete. If it is from the home shard, it returns
// one of the registered history to the catalog, where that has to recover.
func (u *unregisteredReplicas) applyEvidence(key string, evidence location.Evidence) {
	e := u.engine
	evidence.IsVoid = true
	for _, state := range u.states[key] {
		own := state.Record.Configuration
		switch verdict := location.JudgeReplica(own, state.ReplicaId, evidence); {
		case verdict == location.VerdictErase:
			u.eraseReplica(key, state)
		case evidence.Source == location.SourcePeer:
			if evidence.Configuration.GetDeleted() {
				e.handler.RequestComparison(key)
			}
		case verdict == location.VerdictKeep && own.GroupId == evidence.Configuration.GetGroupId() && e.FindState(key) == nil:
			u.removeState(key, state)
			e.env.Disk.Delete(disk.TableForwarding.Key(key))
			state.RecoveredBootId = 0
			e.createState(key, state)
			e.handler.HandleUnrecovered()
		}
	}
}

func (u *unregisteredReplicas) eraseReplica(key string, state *wire.ReplicaState) {
	u.removeState(key, state)
	u.engine.env.Disk.EraseRange(storageID(state.StorageId).getBounds())
}

func (u *unregisteredReplicas) removeState(key string, state *wire.ReplicaState) {
	u.engine.env.Disk.Delete(makeUnregisteredKey(key, state))
	u.engine.statistics.UnregisteredReplicas--
	u.states[key] = slices.DeleteFunc(slices.Clone(u.states[key]), func(other *wire.ReplicaState) bool { return other == state })
	if len(u.states[key]) == 0 {
		delete(u.states, key)
	}
}

// quarantineDamaged must be committed together with the acknowledgement of ranges.
func (u *unregisteredReplicas) quarantineDamaged(ranges []disk.KeyRange) {
	for _, key := range slices.Sorted(maps.Keys(u.states)) {
		for _, state := range u.states[key] {
			if slices.ContainsFunc(ranges, storageID(state.StorageId).getRange().Overlaps) {
				u.removeState(key, state)
				u.engine.quarantine.storeReplica(key, state)
			}
		}
	}
}
