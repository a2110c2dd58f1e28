package replication

import (
	"math"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// DutyHolder is a StateMachine whose owner has background work after each change. Package duty schedules that work.
type DutyHolder interface {
	// GetSettledDuties returns the fields of wire.ReplicaState with those names, for the applied state.
	GetSettledDuties() (mask uint32, generation uint64)
	// PrepareClose starts the work of an idle owner, and reports whether the group may close now.
	PrepareClose() bool
}

func (r *Replica) prepareClose() bool {
	holder, hasDuties := r.applier.machine.(DutyHolder)
	return !hasDuties || !r.IsOwner() || holder.PrepareClose()
}

// UpdateSettledDuties writes a checkpoint with the state machine loaded. A transfer or a replay may have left the stored duties out of date.
func (r *Replica) UpdateSettledDuties() {
	r.TryRead(func() {
		r.StateMachine()
		r.applier.writeCheckpoint()
	})
}

// ReadValues is ReadChunk for the state machine's values alone. It returns about maxBytes of changes to them, each whole and
// under its name. Once it is complete, all of them together give the values at the applied index.
func (e *Export) ReadValues(maxBytes int) (values []*wire.KeyValue, isComplete bool) {
	for freeBytes := maxBytes; !e.isComplete && (freeBytes > 0 || e.remainder != nil); {
		e.SkipEntries(math.MaxUint64)
		chunk, sizeBytes := e.ReadChunk(max(freeBytes, len(e.remainder.GetValue())))
		freeBytes -= sizeBytes
		for _, pair := range chunk.Pairs {
			switch name := pair.Key[1:]; {
			case strings.HasPrefix(string(name), formerHolderPrefix):
			case pair.Offset > 0:
				values[len(values)-1].Value = slices.Concat(values[len(values)-1].Value, pair.Value)
			default:
				values = append(values, &wire.KeyValue{Key: name, Value: pair.Value, IsDeleted: pair.IsDeleted})
			}
		}
	}
	return values, e.isComplete
}
