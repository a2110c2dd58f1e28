package replication

import (
	"bytes"
	"errors"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// A node only copies the stored values of an unregistered replica. The command interprets them, so a salvage changes nothing on the node.

const (
	maxListedReplicaCount = 256
	maxSalvagedPageBytes  = 512 << 10
)

var errNotUnregistered = errors.New("the node no longer has the unregistered replica")

// ListUnregistered returns the unregistered replicas of the next keys after afterKey.
func (e *Engine) ListUnregistered(afterKey string) *wire.SalvageResult {
	result := &wire.SalvageResult{}
	for _, key := range e.unregistered.listKeys() {
		if key <= afterKey {
			continue
		}
		if result.More = len(result.Replicas) >= maxListedReplicaCount; result.More {
			break
		}
		for _, state := range e.unregistered.listStates(key) {
			last := getCheckpoint(state)
			storageID(state.StorageId).catchDamage(func() { last = e.tails.summarizeTail(state).last })
			result.Replicas = append(result.Replicas, &wire.UnregisteredReplica{Key: key, State: state.CloneVT(), LastTerm: last.Term, LastIndex: last.Index})
		}
	}
	return result
}

func (u *unregisteredReplicas) findByStorage(key string, id uint64) *wire.ReplicaState {
	if index := slices.IndexFunc(u.listStates(key), func(state *wire.ReplicaState) bool { return state.StorageId == id }); index >= 0 {
		return u.listStates(key)[index]
	}
	return nil
}

// ReadUnregistered returns the next stored values after afterStoreKey of the unregistered replica of key with the storage ID id.
func (e *Engine) ReadUnregistered(key string, id uint64, afterStoreKey []byte) (*wire.SalvageResult, error) {
	if e.unregistered.findByStorage(key, id) == nil {
		return nil, errNotUnregistered
	}
	start, end := storageID(id).getBounds()
	if next := append(slices.Clone(afterStoreKey), 0); bytes.Compare(next, start) > 0 {
		start = next
	}
	result, sizeBytes := &wire.SalvageResult{}, 0
	isReadable := bytes.Compare(start, end) >= 0 || storageID(id).catchDamage(func() {
		e.env.Disk.Scan(start, end, func(storeKey, value []byte) bool {
			result.Values = append(result.Values, &wire.KeyValue{Key: slices.Clone(storeKey), Value: slices.Clone(value)})
			sizeBytes += len(storeKey) + len(value)
			result.More = sizeBytes >= maxSalvagedPageBytes
			return !result.More
		})
	})
	if !isReadable {
		return nil, errors.New("the replica is damaged")
	}
	return result, nil
}

// DiscardUnregistered erases the unregistered replica of key with the storage ID id, if the node still has it. The caller syncs.
func (e *Engine) DiscardUnregistered(key string, id uint64) {
	if state := e.unregistered.findByStorage(key, id); state != nil {
		e.env.Logger.Warn("discarded an unregistered replica", "key", key, "history_id", location.GetHistoryID(state.Record.Configuration))
		e.unregistered.eraseReplica(key, state)
	}
}

// DetachedLog is a copy of a replica's storage outside any group. It serves a state machine's reads.
type DetachedLog struct {
	state   *wire.ReplicaState
	log     logStore
	exports []*Export
	// appliedIndex is the last entry that ApplyTail has passed to the state machine.
	appliedIndex uint64
}

// NewDetachedLog opens the values that ReadUnregistered has returned for the replica with state, and that store now has.
func NewDetachedLog(store host.Store, state *wire.ReplicaState) *DetachedLog {
	return &DetachedLog{state: state, log: newLogStore(store, state), appliedIndex: state.CheckpointIndex}
}

// ApplyTail applies the whole log, as a revival does: an entry that the replica has not seen commit may have been acknowledged.
// It reports whether a committed entry deletes the document.
func (l *DetachedLog) ApplyTail(machine StateMachine) (isDeleted bool) {
	tail := l.log.readTail(l.state)
	for _, entry := range tail {
		if l.appliedIndex = entry.Index; isCommand(entry) {
			machine.Apply(entry)
		}
	}
	machine.Checkpoint()
	return hasCommittedDeletion(l.state, tail)
}

// Term returns the stored term.
func (l *DetachedLog) Term() uint64 { return l.state.Term }

// Configuration returns the stored configuration.
func (l *DetachedLog) Configuration() *wire.Configuration { return l.state.Record.Configuration }

// History is Replica.History.
func (l *DetachedLog) History() (historyID, generation uint64) {
	return location.GetHistoryID(l.Configuration()), l.Configuration().Generation
}

// Values is Replica.Values.
func (l *DetachedLog) Values() Values {
	return Values{store: l.log.store, id: l.log.id, exports: &l.exports}
}

// AppliedRange is Replica.AppliedRange.
func (l *DetachedLog) AppliedRange() (first, last uint64) {
	return getFirstIndex(l.state), l.appliedIndex
}

// ScanCommands is Replica.ScanCommands.
func (l *DetachedLog) ScanCommands(start uint64, visit func(*wire.Entry) bool) {
	l.log.scanEntries(start, l.appliedIndex+1, func(entry *wire.Entry) bool { return !isCommand(entry) || visit(entry) })
}
