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

const (
	// registrationCheckInterval separates the passes that read the registered record of every unregistered replica.
	registrationCheckInterval  = 10 * time.Second
	registrationCheckBatchSize = 128
)

// unregisteredReplicas holds the replicas whose home shard has registered another group for their key, without proof
// that it supersedes them. That follows a revival of the shard, and both groups may have acknowledged edits.
//
// Such a replica is absent from the catalog, so it neither votes nor serves, and the node can hold a replica of the registered
// group. It answers queries as a recovering replica does, and becomes one if the shard registers its group.
type unregisteredReplicas struct {
	engine     *Engine
	states     map[string][]*wire.ReplicaState
	checkTimer *host.Timer
	// isChecking holds the keys whose registered record is being read.
	isChecking map[string]bool
}

func makeUnregisteredKey(key string, state *wire.ReplicaState) []byte {
	return append(disk.TableUnregistered.NumericKey(state.StorageId), key...)
}

func loadUnregisteredReplicas(e *Engine) *unregisteredReplicas {
	u := &unregisteredReplicas{engine: e, states: map[string][]*wire.ReplicaState{}, isChecking: map[string]bool{}}
	u.checkTimer = e.env.Clock.NewTimer(func() { u.checkBatch(slices.Sorted(maps.Keys(u.states))) })
	start, end := disk.TableUnregistered.Bounds()
	e.env.Disk.Scan(start, end, func(storeKey, value []byte) bool {
		u.trackReplica(string(storeKey[storagePrefixLength:]), disk.Decode[wire.ReplicaState](value))
		return true
	})
	return u
}

func (u *unregisteredReplicas) trackReplica(key string, state *wire.ReplicaState) {
	u.states[key] = append(u.states[key], state)
	u.engine.statistics.UnregisteredReplicas++
	u.checkTimer.RunWithin(registrationCheckInterval)
}

// hasConflictingReplica reports whether the catalog has a replica of key in another group than that of record, which record does not erase.
func (e *Engine) hasConflictingReplica(key string, record *wire.Record) bool {
	state := e.FindState(key)
	return state != nil && state.Record.Configuration.GroupId != record.Configuration.GroupId &&
		!e.permitsErasure(key, record.Configuration, state, state.RecoveredBootId)
}

// SuspendUnregistered takes the replica of key out of the catalog and keeps its data, if it belongs to groupID and registered
// is of another group that does not supersede it. The read of registered must have started after the group groupID did.
func (e *Engine) SuspendUnregistered(key string, groupID uint64, registered *wire.Record) {
	state := e.FindState(key)
	if !e.hasConflictingReplica(key, registered) || state.Record.Configuration.GroupId != groupID {
		return
	}
	e.env.Logger.Warn("suspended a replica because its home shard has registered another document with its ID",
		"key", key, "history_id", location.GetHistoryID(state.Record.Configuration))
	// The stored state is the one that a restart would load.
	encoded, _ := e.env.Disk.Get(disk.TableReplicaState.Key(key))
	stored := disk.Decode[wire.ReplicaState](encoded)
	stored.RecoveredBootId, stored.ClosedTerm = state.RecoveredBootId, nil
	e.unregistered.trackReplica(key, stored)
	e.env.Disk.Set(makeUnregisteredKey(key, stored), disk.Encode(stored))
	e.deleteState(key, state)
}

// FindUnregistered returns the newest record of the node's unregistered replicas of key, or nil.
func (e *Engine) FindUnregistered(key string) (newest *wire.Record) {
	for _, state := range e.unregistered.states[key] {
		newest = location.Newest(newest, state.Record)
	}
	return newest
}

func (u *unregisteredReplicas) findState(key string, groupID uint64) *wire.ReplicaState {
	for _, state := range u.states[key] {
		if state.Record.Configuration.GroupId == groupID {
			return state
		}
	}
	return nil
}

// answerQuery returns nil unless query is for an unregistered replica.
func (u *unregisteredReplicas) answerQuery(query *wire.Query) *wire.Report {
	state := u.findState(query.Key, query.GroupId)
	if state == nil || state.ReplicaId != query.ReplicaId {
		return nil
	}
	// The asker may have registered the group.
	u.engine.env.Clock.AfterFunc(0, func() { u.checkRegistration(query.Key, func() {}) })
	report := &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST, Quarantined: true}
	storageID(state.StorageId).catchDamage(func() {
		tail := u.engine.tails.summarizeTail(state)
		report = &wire.Report{Term: state.Term, LastTerm: tail.last.Term, LastIndex: tail.last.Index, Pending: tail.pending, Record: state.Record}
	})
	return report
}

func (u *unregisteredReplicas) checkBatch(keys []string) {
	if len(keys) == 0 {
		if len(u.states) > 0 {
			u.checkTimer.Reset(registrationCheckInterval)
		}
		return
	}
	count := min(len(keys), registrationCheckBatchSize)
	host.RunForEach(keys[:count], u.checkRegistration, func() {
		u.engine.env.Clock.AfterFunc(wakeInterval, func() { u.checkBatch(keys[count:]) })
	})
}

func (u *unregisteredReplicas) checkRegistration(key string, done func()) {
	if u.isChecking[key] {
		done()
		return
	}
	u.isChecking[key] = true
	u.engine.handler.RegisterSuspendedGroup(key, u.engine.FindUnregistered(key), func(registered *wire.Record, failure *wire.Error) {
		delete(u.isChecking, key)
		if registered != nil {
			u.engine.HandleRemoval(key, registered)
		}
		if failure == nil {
			u.reinstateReplica(key, registered)
		}
		done()
	})
}

// reinstateReplica returns the replica of the registered group to the catalog, where it has to recover. If registered is nil,
// another revival has freed the ID, and the recovery registers the group.
func (u *unregisteredReplicas) reinstateReplica(key string, registered *wire.Record) {
	e := u.engine
	if registered == nil {
		registered = e.FindUnregistered(key)
	}
	state := u.findState(key, registered.GetConfiguration().GetGroupId())
	if state == nil || e.FindState(key) != nil {
		return
	}
	u.removeState(key, state)
	e.env.Disk.Delete(disk.TableForwarding.Key(key))
	state.RecoveredBootId = 0
	e.createState(key, state)
	e.handler.HandleUnrecovered()
}

func (u *unregisteredReplicas) removeState(key string, state *wire.ReplicaState) {
	u.engine.env.Disk.Delete(makeUnregisteredKey(key, state))
	u.engine.statistics.UnregisteredReplicas--
	u.states[key] = slices.DeleteFunc(slices.Clone(u.states[key]), func(other *wire.ReplicaState) bool { return other == state })
	if len(u.states[key]) == 0 {
		delete(u.states, key)
	}
}

// eraseExcluded erases the unregistered replicas of key that the committed record excludes. A live record of another
// group erases none, because an operator who revives or restores that group has not chosen to discard this one.
func (u *unregisteredReplicas) eraseExcluded(key string, record *wire.Record) {
	for _, state := range u.states[key] {
		if configuration := record.GetConfiguration(); u.engine.permitsErasure(key, configuration, state, u.engine.getLastActiveBootID(state)) &&
			(configuration.Deleted || configuration.GroupId == state.Record.Configuration.GroupId) {
			u.removeState(key, state)
			u.engine.env.Disk.EraseRange(storageID(state.StorageId).getBounds())
		}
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
