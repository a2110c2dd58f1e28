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
	// lossReportInterval separates the passes that ask again for the repair of every quarantined replica.
	lossReportInterval  = 3 * time.Second
	lossReportBatchSize = 128
)

// quarantine holds the replicas with damaged data until their groups have removed them. Such a replica is
// absent from the catalog, so it neither votes nor answers, and it counts as lost. Its bytes stay, because
// they may be the last copy of an edit.
type quarantine struct {
	engine *Engine
	// states has several replicas for a key if the replacement on this node was damaged too.
	states      map[string][]*wire.ReplicaState
	reportTimer *host.Timer
	isReporting bool
	passCount   int
}

func makeQuarantineKey(key string, state *wire.ReplicaState) []byte {
	return append(disk.TableQuarantined.NumericKey(state.StorageId), key...)
}

func newQuarantine(e *Engine) *quarantine {
	q := &quarantine{engine: e, states: map[string][]*wire.ReplicaState{}}
	q.reportTimer = e.env.Clock.NewTimer(q.startPass)
	start, end := disk.TableQuarantined.Bounds()
	e.env.Disk.Scan(start, end, func(storeKey, value []byte) bool {
		q.trackReplica(string(storeKey[storagePrefixLength:]), disk.Decode[wire.ReplicaState](value))
		return true
	})
	return q
}

func (q *quarantine) trackReplica(key string, state *wire.ReplicaState) {
	q.states[key] = append(q.states[key], state)
	q.engine.statistics.QuarantinedReplicas++
	q.reportTimer.RunWithin(lossReportInterval)
}

// addReplica quarantines the replica of key, unless it has left the storage with id meanwhile.
func (q *quarantine) addReplica(key string, id storageID) {
	e := q.engine
	state := e.FindState(key)
	if state.GetStorageId() != uint64(id) {
		return
	}
	q.storeReplica(key, state)
	e.deleteState(key, state)
}

func (q *quarantine) storeReplica(key string, state *wire.ReplicaState) {
	e := q.engine
	e.env.Logger.Warn("quarantined a damaged replica", "key", key, "replica_id", state.ReplicaId)
	q.trackReplica(key, state)
	e.env.Disk.Set(makeQuarantineKey(key, state), disk.Encode(state))
	e.env.Clock.AfterFunc(0, func() { q.reportLoss(key, state, 0) })
}

// ListQuarantined returns up to limit quarantined replicas. They are in key order, so that several nodes list the same groups.
func (e *Engine) ListQuarantined(limit int) (replicas []*wire.QuarantinedReplica) {
	for _, key := range slices.Sorted(maps.Keys(e.quarantine.states)) {
		for _, state := range e.quarantine.states[key] {
			replicas = append(replicas, &wire.QuarantinedReplica{GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId})
		}
	}
	return replicas[:min(len(replicas), limit)]
}

// forbidsReplica reports whether replicaID is a quarantined replica of the group, or an earlier one on this node.
func (q *quarantine) forbidsReplica(key string, groupID, replicaID uint64) bool {
	return slices.ContainsFunc(q.states[key], func(state *wire.ReplicaState) bool {
		return state.Record.Configuration.GroupId == groupID && replicaID <= state.ReplicaId
	})
}

// reportLoss tells the loaded members, and asks one voter to find an owner, which does the repair.
// Successive attempts ask different voters, because any of them may be lost too.
func (q *quarantine) reportLoss(key string, state *wire.ReplicaState, attempt int) {
	var voters []*wire.Member
	for _, member := range location.RankMembers(state.Record) {
		if member.ReplicaId != state.ReplicaId {
			q.engine.SendSignal(key, state, member, wire.SignalKind_SIGNAL_KIND_QUARANTINED)
			if !q.engine.links.GetPeer(member.Node).IsSuspected() {
				voters = append(voters, member)
			}
		}
	}
	if len(voters) > 0 {
		q.engine.SendSignal(key, state, voters[attempt%len(voters)], wire.SignalKind_SIGNAL_KIND_WAKE)
	}
}

func (q *quarantine) startPass() {
	if !q.isReporting {
		q.isReporting = true
		q.passCount++
		q.reportBatch(slices.Sorted(maps.Keys(q.states)))
	}
}

// reportBatch also reads each registered record, in case the node has missed the replica's removal.
func (q *quarantine) reportBatch(keys []string) {
	if len(keys) == 0 {
		if q.isReporting = false; len(q.states) > 0 {
			q.reportTimer.Reset(lossReportInterval)
		}
		return
	}
	e, count := q.engine, min(len(keys), lossReportBatchSize)
	host.RunForEach(keys[:count], func(key string, finish func()) {
		for _, state := range q.states[key] {
			q.reportLoss(key, state, q.passCount)
		}
		e.handler.ReadHomeShard(key, func(record *wire.Record, _ *wire.Error) {
			if record != nil {
				e.HandleRemoval(key, record)
			}
			finish()
		})
	}, func() { e.env.Clock.AfterFunc(wakeInterval, func() { q.reportBatch(keys[count:]) }) })
}

// releaseReplicas deletes the quarantined replicas of key that the committed record excludes.
func (q *quarantine) releaseReplicas(key string, record *wire.Record, evidence location.Evidence) {
	e := q.engine
	remaining := slices.DeleteFunc(q.states[key], func(state *wire.ReplicaState) bool {
		if verdict := location.JudgeReplica(state.Record.Configuration, state.ReplicaId, evidence); verdict != location.VerdictErase {
			if verdict == location.VerdictConflict && evidence.Source == location.SourcePeer {
				e.handler.RequestComparison(key)
			}
			return false
		}
		// From now on the pointer, or a later replica, keeps a late transfer from creating this one again.
		if pointer := e.readForwardingPointer(key); e.FindState(key) == nil && (pointer == nil || location.IsNewer(record, pointer)) {
			e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
		}
		e.env.Disk.Delete(makeQuarantineKey(key, state))
		e.releaseStorage(key, storageID(state.StorageId))
		if e.statistics.QuarantinedReplicas--; e.statistics.QuarantinedReplicas == 0 {
			e.discardDamagedData()
		}
		return true
	})
	if len(remaining) == 0 {
		delete(q.states, key)
	} else {
		q.states[key] = remaining
	}
}
