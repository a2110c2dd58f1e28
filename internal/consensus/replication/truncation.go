package replication

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// The log is also the state machine's storage, so it has two starts. Raft's is the truncated position,
// after which no entry is missing. The state machine's may be earlier, and only commands remain between the two.
//
// The other entries are control entries: a move adds four configurations, and each election an empty entry.
// A state machine may declare commands to be control entries too.
const (
	// Above maxControlCount, all but the last keptControlCount are dropped.
	keptControlCount, maxControlCount = 2, 4
	// Dropping them reads the store, so after an election it waits for the close, unless there are more than maxOpenControlCount.
	maxOpenControlCount = 2 * maxControlCount
	// A leader keeps those of a whole move for a member that may lack them, which would otherwise need a transfer.
	moveControlCount = 5
)

// getFirstIndex returns the index from which the commands of the replica with state are stored.
func getFirstIndex(state *wire.ReplicaState) uint64 {
	return cmp.Or(state.FirstIndex, state.TruncatedIndex+1)
}

// TruncateLog removes the applied entries up to index. Some may stay until a transfer has ended.
func (r *Replica) TruncateLog(index uint64) {
	for _, export := range r.exports {
		index = export.limitTruncation(index)
	}
	state, firstIndex := r.state, getFirstIndex(r.state)
	if index < firstIndex || !r.truncateRaftLog(index) {
		return
	}
	r.getLogStore().deleteEntries(firstIndex, index+1)
	r.announceTruncation()
	state.FirstIndex = index + 1
	state.ControlIndexes = slices.DeleteFunc(state.ControlIndexes, func(controlIndex uint64) bool { return controlIndex <= index })
	r.applier.writeCheckpoint()
}

// NoteControlEntry records that nothing will read the entry at index once it is applied. A load may apply it again.
func (r *Replica) NoteControlEntry(index uint64) {
	if noted := r.state.ControlIndexes; len(noted) == 0 || index > noted[len(noted)-1] {
		r.state.ControlIndexes = append(noted, index)
	}
}

// NoteReplacedEntries is NoteControlEntry for earlier commands, which nothing reads once the entry at successorIndex is applied.
//
// It moves Raft's start of the log past that entry. An import continues only from a sender whose start is not earlier, and so
// never lacks a command that its sender still needs.
func (r *Replica) NoteReplacedEntries(indexes []uint64, successorIndex uint64) {
	state, firstIndex := r.state, getFirstIndex(r.state)
	// Release 0.3.0 panics at a control index before the start of Raft's log. The entries then stay until a truncation.
	if !r.engine.env.ClusterVersion.IsFinalized() || !r.truncateRaftLog(successorIndex) {
		return
	}
	state.FirstIndex = firstIndex
	state.ControlIndexes = slices.DeleteFunc(slices.Concat(state.ControlIndexes, indexes), func(index uint64) bool { return index < firstIndex })
	slices.Sort(state.ControlIndexes)
	state.ControlIndexes = slices.Compact(state.ControlIndexes)
	r.applier.writeCheckpoint()
}

// truncateRaftLog makes Raft's log start after index, or later, and reports whether the log was readable.
func (r *Replica) truncateRaftLog(index uint64) bool {
	return index <= r.log.Truncated().Index || r.log.TruncatePrefix(index)
}

// dropControlEntries deletes the old control entries if there are more than maxCount, except while a new member may need them.
func (r *Replica) dropControlEntries(maxCount int) {
	state := r.state
	if len(state.ControlIndexes) <= maxCount || len(r.exports) > 0 || location.IsMoving(r.Configuration()) {
		return
	}
	dropped := state.ControlIndexes[:len(state.ControlIndexes)-keptControlCount]
	if slices.ContainsFunc(r.Configuration().Members, func(member *wire.Member) bool {
		progress := r.findProgress(member.ReplicaId)
		return progress != nil && progress.MatchIndex() < dropped[len(dropped)-1]
	}) {
		dropped = dropped[:len(state.ControlIndexes)-moveControlCount]
	}
	if len(dropped) == 0 {
		return
	}
	firstIndex, lastIndex := getFirstIndex(state), dropped[len(dropped)-1]
	if lastIndex > r.log.Applied().Index || !r.truncateRaftLog(lastIndex) {
		return
	}
	r.getLogStore().deleteEach(dropped)
	state.FirstIndex, state.ControlIndexes = firstIndex, slices.Delete(state.ControlIndexes, 0, len(dropped))
	r.applier.writeCheckpoint()
}

// deleteEach avoids range deletions, each of which slows the store's reads.
func (s logStore) deleteEach(indexes []uint64) {
	for _, index := range indexes {
		s.store.Delete(s.id.makeEntryKey(index))
	}
}
