package replication

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// DutyProgress says which duties are done for the entries of a history up to some position. That is a fact about the archive or the
// home shard, and stays true, so replicas pass it on in notices without a commit. One that misses a notice only repeats work.
type DutyProgress struct {
	// These are as in wire.ReplicaState.
	SettledMask      uint32
	UnloggedMark     []byte
	SettledArchiveID uint64
}

// DutyHolder is a StateMachine whose owner has background work after each change. Package duty schedules that work.
type DutyHolder interface {
	// GetDutyProgress describes the applied state.
	GetDutyProgress() DutyProgress
	// AddDutyProgress takes what an earlier load or another replica has found for the applied state.
	AddDutyProgress(progress DutyProgress)
	// PrepareClose starts the work of an idle owner, and reports whether the group may close now.
	PrepareClose() bool
	// CanDeferDuties reports whether the owner's pending work needs no load once the group has closed.
	CanDeferDuties() bool
}

func (r *Replica) prepareClose() bool {
	holder, hasDuties := r.applier.machine.(DutyHolder)
	return !hasDuties || !r.IsOwner() || holder.PrepareClose()
}

// getStoredProgress describes the checkpoint of state.
func getStoredProgress(state *wire.ReplicaState) DutyProgress {
	if state.SettledGeneration != state.Record.Configuration.Generation {
		return DutyProgress{UnloggedMark: state.UnloggedMark}
	}
	return DutyProgress{state.SettledDuties, state.UnloggedMark, state.SettledArchiveId}
}

// setStoredProgress reports whether it has changed state.
func setStoredProgress(state *wire.ReplicaState, progress DutyProgress) bool {
	stored := getStoredProgress(state)
	if stored.SettledMask == progress.SettledMask && stored.SettledArchiveID == progress.SettledArchiveID && bytes.Equal(stored.UnloggedMark, progress.UnloggedMark) {
		return false
	}
	state.SettledDuties, state.SettledGeneration, state.UnloggedMark = progress.SettledMask, state.Record.Configuration.Generation, progress.UnloggedMark
	state.SettledArchiveId = progress.SettledArchiveID
	return true
}

// addStoredProgress is DutyHolder.AddDutyProgress for the checkpoint of state. It reports whether it has changed state.
func addStoredProgress(state *wire.ReplicaState, added DutyProgress) bool {
	progress := getStoredProgress(state)
	if added.SettledMask&^progress.SettledMask == 0 && added.SettledArchiveID <= progress.SettledArchiveID {
		return false
	}
	if progress.SettledMask |= added.SettledMask; len(added.UnloggedMark) > 0 && added.SettledArchiveID >= progress.SettledArchiveID {
		progress.UnloggedMark = slices.Clone(added.UnloggedMark)
	}
	progress.SettledArchiveID = max(progress.SettledArchiveID, added.SettledArchiveID)
	return setStoredProgress(state, progress)
}

// getDutyProgress describes the applied state. Without a state machine, no command has followed the checkpoint.
func (r *Replica) getDutyProgress() DutyProgress {
	if holder, hasDuties := r.applier.machine.(DutyHolder); hasDuties {
		return holder.GetDutyProgress()
	}
	return getStoredProgress(r.state)
}

// adoptProgress takes the progress in notice if the replica of key has applied exactly the entries that it describes.
// It loads no replica.
func (e *Engine) adoptProgress(key string, notice *wire.Signal) {
	if notice.SettledDuties == 0 {
		return
	}
	state, replica := e.catalog.FindState(key), e.replicas[key]
	if !isRecipient(state, notice) || location.GetHistoryID(state.Record.Configuration) != notice.HistoryId {
		return
	}
	applied := raft.Position{Term: state.CheckpointTerm, Index: state.CheckpointIndex}
	var machine StateMachine
	if replica != nil {
		applied, machine = replica.log.Applied(), replica.applier.machine
	}
	if applied != (raft.Position{Term: notice.CommitTerm, Index: notice.Commit}) {
		return
	}
	progress := DutyProgress{notice.SettledDuties, notice.UnloggedMark, notice.SettledArchiveId}
	if holder, hasDuties := machine.(DutyHolder); hasDuties {
		holder.AddDutyProgress(progress)
	} else if addStoredProgress(state, progress) {
		e.catalog.WriteState(key, state)
	}
}

// SettleDuties tells all members that the duties in mask are done for the checkpoint of state, which is the current one
// of key. It loads no replica. Those duties have no DutyProgress.UnloggedMark.
func (e *Engine) SettleDuties(key string, state *wire.ReplicaState, mask uint32) {
	for _, member := range state.Record.Configuration.Members {
		message := newSignal(key, state, member.ReplicaId, wire.SignalKind_SIGNAL_KIND_SETTLED)
		notice := message.GetSignal()
		notice.CommitTerm, notice.Commit, notice.IsBackground = state.CheckpointTerm, state.CheckpointIndex, true
		notice.SettledDuties, notice.HistoryId = mask, location.GetHistoryID(state.Record.Configuration)
		if member.ReplicaId == state.ReplicaId {
			e.adoptProgress(key, notice)
		} else if peer := e.links.GetPeer(member.Node); !peer.IsSuspected() {
			peer.Send(message)
		}
	}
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
