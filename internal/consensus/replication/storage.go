package replication

import (
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// storageID is the prefix of one replica's log and values. A transfer fills a new one and then
// switches to it in a single write.
type storageID uint64

const (
	storagePrefixLength = 9
	entryKeyLength      = storagePrefixLength + 9

	logSection   = disk.LogSection
	valueSection = disk.ValueSection
)

// allocateStorageID returns an unused ID for a replica of key. Those of one boot count up from a random number, so new documents
// are adjacent in the store, and compactions rarely rewrite older ones with them.
func (e *Engine) allocateStorageID(key string) storageID {
	if location.IsShardKey(key) && e.env.ClusterVersion.IsFinalized() {
		return storageID(e.env.NewID()>>9<<1 | 2) // See disk.GetPrefixLength and disk.DocumentData.
	}
	if e.lastStorageID == 0 {
		e.lastStorageID = storageID(e.env.NewID())
	}
	e.lastStorageID += 2
	return e.lastStorageID
}

func (id storageID) makeKey(suffix ...byte) []byte {
	return append(disk.TableReplicaData.NumericKey(uint64(id)), suffix...)
}

func (id storageID) makeEntryKey(index uint64) []byte {
	return id.appendEntryKey(make([]byte, 0, entryKeyLength), index)
}

func (id storageID) appendEntryKey(buffer []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(disk.TableReplicaData.AppendNumericKey(buffer, uint64(id)), logSection), index)
}

func (id storageID) getBounds() (start, end []byte) { return id.makeKey(0), id.makeKey(0xff) }

// SummaryName names the value that a load of the state machine needs, and that only StateMachine.Checkpoint may write. The
// replica's state, which is in memory, holds a copy of up to maxSummaryBytes, so that an open reads nothing from the store.
const (
	SummaryName     = "s"
	maxSummaryBytes = 128
)

// Values is the key-value space of one replica's state machine. It moves with the replica.
type Values struct {
	store host.Store
	id    storageID
	// exports points to the replica's running exports, which must learn of every write.
	exports *[]*Export
	// replica is nil unless the values are those of a loaded replica.
	replica *Replica
}

func (v Values) makeKey(name string) []byte { return append(v.id.makeKey(valueSection), name...) }

// Get returns the value of name, which the caller must not change.
func (v Values) Get(name string) ([]byte, bool) {
	if name == SummaryName && v.replica != nil && isSummaryKnown(v.replica.state) {
		return v.replica.state.Summary, !v.replica.state.IsSummaryAbsent
	}
	value, found := v.store.Get(v.makeKey(name))
	v.updateSummary(name, value)
	return value, found
}

func isSummaryKnown(state *wire.ReplicaState) bool {
	return len(state.Summary) > 0 || state.IsSummaryAbsent
}

func (v Values) updateSummary(name string, value []byte) {
	if name != SummaryName || v.replica == nil {
		return
	}
	// Release 0.3.0 would keep the copy as an unknown field, and not update it.
	state := v.replica.state
	if state.Summary, state.IsSummaryAbsent = nil, false; len(value) <= maxSummaryBytes && v.replica.engine.env.ClusterVersion.IsFinalized() {
		state.Summary = slices.Clone(value)
	}
}

// Set writes the value of name.
func (v Values) Set(name string, value []byte) {
	v.store.Set(v.makeKey(name), value)
	v.updateSummary(name, value)
	v.notifyExports(name)
}

// Delete removes the value of name.
func (v Values) Delete(name string) {
	v.store.Delete(v.makeKey(name))
	v.notifyExports(name)
}

func (v Values) notifyExports(name string) {
	for _, export := range *v.exports {
		export.handleValueWrite(name)
	}
}

// Scan visits the names in [start, end) as host.Reader.Scan does.
func (v Values) Scan(start, end string, visit func(name, value []byte) bool) {
	v.store.Scan(v.makeKey(start), v.makeKey(end), func(key, value []byte) bool {
		return visit(key[storagePrefixLength+1:], value)
	})
}

// InspectSummary returns the value SummaryName in the checkpoint of an unloaded replica, or false if that is damaged.
func (e *Engine) InspectSummary(state *wire.ReplicaState) (summary []byte, isReadable bool) {
	summary = state.Summary
	isReadable = isSummaryKnown(state) || e.InspectValues(state, func(values Values) bool {
		summary, _ = values.Get(SummaryName)
		return true
	})
	return summary, isReadable
}

// InspectValues returns the result of inspect for the checkpoint of an unloaded replica, or false if that is damaged.
func (e *Engine) InspectValues(state *wire.ReplicaState, inspect func(Values) bool) (result bool) {
	id := storageID(state.StorageId)
	id.catchDamage(func() { result = inspect(Values{store: e.env.Disk, id: id}) })
	return result
}
