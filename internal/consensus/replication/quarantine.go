package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// lossReportInterval separates the passes that ask again for the repair of every quarantined replica.
	lossReportInterval  = 3 * time.Second
	lossReportBatchSize = 128
)

// quarantine looks after the replicas with damaged data until their groups have removed them. Such a replica is
// not active, so it neither votes nor answers, and it counts as lost. Its bytes stay, because
// they may be the last copy of an edit.
type quarantine struct {
	engine      *Engine
	reportTimer *host.Timer
	isReporting bool
	passCount   int
}

func newQuarantine(e *Engine) *quarantine {
	q := &quarantine{engine: e}
	q.reportTimer = e.env.Clock.NewTimer(q.startPass)
	if !q.isEmpty() {
		q.reportTimer.RunWithin(lossReportInterval)
	}
	return q
}

func (q *quarantine) isEmpty() bool { return q.engine.catalog.GetCounts().Quarantined == 0 }

// listStates returns several replicas if the replacement on this node was damaged too.
func (q *quarantine) listStates(key string) []*wire.ReplicaState {
	return q.engine.catalog.ListInactive(catalog.Quarantined, key)
}

// addReplica quarantines the replica of key, unless it has left the storage with id meanwhile.
func (q *quarantine) addReplica(key string, id storageID) {
	e := q.engine
	state := e.catalog.FindState(key)
	if state.GetStorageId() != uint64(id) {
		return
	}
	q.storeReplica(key, state)
	e.deleteReplica(key)
}

func (q *quarantine) storeReplica(key string, state *wire.ReplicaState) {
	e := q.engine
	e.env.Logger.Warn("quarantined a damaged replica", "key", key, "replica_id", state.ReplicaId)
	e.catalog.AddInactive(catalog.Quarantined, key, state)
	q.reportTimer.RunWithin(lossReportInterval)
	e.env.Clock.AfterFunc(0, func() { q.reportLoss(key, state, 0) })
}

// forbidsReplica reports whether replicaID is a quarantined replica of the group, or an earlier one on this node.
func (q *quarantine) forbidsReplica(key string, groupID, replicaID uint64) bool {
	return slices.ContainsFunc(q.listStates(key), func(state *wire.ReplicaState) bool {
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
		q.reportBatch(q.engine.catalog.ListInactiveKeys(catalog.Quarantined))
	}
}

// reportBatch also reads each registered record, in case the node has missed the replica's removal.
func (q *quarantine) reportBatch(keys []string) {
	if len(keys) == 0 {
		if q.isReporting = false; !q.isEmpty() {
			q.reportTimer.Reset(lossReportInterval)
		}
		return
	}
	e, count := q.engine, min(len(keys), lossReportBatchSize)
	host.RunForEach(keys[:count], func(key string, finish func()) {
		for _, state := range q.listStates(key) {
			q.reportLoss(key, state, q.passCount)
		}
		e.registry.ReadHomeShard(key, func(record *wire.Record, _ *wire.Error) {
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
	for _, state := range q.listStates(key) {
		if verdict := location.JudgeReplica(state.Record.Configuration, state.ReplicaId, evidence); verdict != location.VerdictErase {
			if verdict == location.VerdictConflict && evidence.Source == location.SourcePeer {
				e.registry.RequestComparison(key)
			}
			continue
		}
		// From now on the pointer, or a later replica, keeps a late transfer from creating this one again.
		if pointer := e.catalog.ReadForwardingPointer(key); e.catalog.FindState(key) == nil && (pointer == nil || location.IsNewer(record, pointer)) {
			e.catalog.WriteForwardingPointer(key, record)
		}
		e.catalog.DeleteInactive(catalog.Quarantined, key, state)
		e.releaseStorage(key, storageID(state.StorageId))
		if q.isEmpty() {
			e.discardDamagedData()
		}
	}
}
