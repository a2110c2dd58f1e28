package document

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// A duty is work that follows each change of a document, such as an upload to the archive. Its mark is replicated state, so
// any later owner finds what remains. A mark is a log index and not a seq, which would miss snapshots and flags. It
// names its history, so a new, restored or revived document, and one of an earlier release, has every duty pending.

// DutyCount is the number of values of wire.Duty.
const DutyCount = 2

// Observer does the duties of an owner.
type Observer interface {
	// HandleChange follows the application of entries.
	HandleChange()
	// PrepareClose implements replication.DutyHolder.
	PrepareClose() bool
	// KeepsUnarchived gives wire.DocumentCommand.KeepsUnarchived for a new snapshot.
	KeepsUnarchived() bool
}

// SetObserver takes nil at the end of the ownership.
func (s *Split) SetObserver(observer Observer) { s.observer = observer }

// PrepareClose implements replication.DutyHolder.
func (s *Split) PrepareClose() bool { return s.observer == nil || s.observer.PrepareClose() }

// GetSettledDuties implements replication.DutyHolder.
func (s *Split) GetSettledDuties() (mask uint32, generation uint64) {
	// An interrupted restore has no duty until its next part.
	isUnfinished := (s.state.Restore != nil || s.log.Configuration().CreatedByRestore) && !isLastPart(s.state.Restore)
	if isUnfinished && s.env.ClusterVersion.IsFinalized() {
		_, generation = s.log.History()
		return 1<<DutyCount - 1, generation
	}
	for _, mark := range s.state.DutyMarks {
		if s.IsCovered(mark) {
			mask |= 1 << mark.Duty
			_, generation = s.log.History()
		}
	}
	return mask, generation
}

// GetMark returns a copy of the committed mark of duty.
func (s *Split) GetMark(duty wire.Duty) *wire.DutyMark {
	if int(duty) < len(s.state.DutyMarks) {
		return s.state.DutyMarks[duty].CloneVT()
	}
	return &wire.DutyMark{Duty: duty}
}

// NewMark returns the mark that covers the applied state.
func (s *Split) NewMark(duty wire.Duty) *wire.DutyMark {
	_, appliedIndex := s.log.AppliedRange()
	return &wire.DutyMark{
		Duty: duty, HistoryId: getHistoryID(s.log), Index: appliedIndex, LoggedBytes: s.state.LoggedBytes,
		PendingSinceMs: s.env.Clock.WallTime().UnixMilli(),
	}
}

// IsCovered reports whether no applied change follows mark.
func (s *Split) IsCovered(mark *wire.DutyMark) bool {
	return mark.Index >= s.state.ChangedIndex && mark.HistoryId == getHistoryID(s.log)
}

// CountBytesAfter returns the size of the applied changes after mark.
func (s *Split) CountBytesAfter(mark *wire.DutyMark) uint64 {
	return s.state.LoggedBytes - min(mark.LoggedBytes, s.state.LoggedBytes)
}

// ChangedIndex returns the log index of the last change, or 0 if cluster version 4 made that.
func (s *Split) ChangedIndex() uint64 { return s.state.ChangedIndex }

// TimeMs returns the Unix time of the last change, or 0 if cluster version 4 made that.
func (s *Split) TimeMs() int64 { return s.state.TimeMs }

// AddMark has the owner's next log entry carry mark. The cluster version must be finalized.
func (s *Split) AddMark(mark *wire.DutyMark) {
	p := s.getPipeline()
	p.unsavedMarks = append(slices.DeleteFunc(p.unsavedMarks, func(old *wire.DutyMark) bool { return old.Duty == mark.Duty }), mark)
}

// SaveMarks proposes the marks that no entry has carried yet, and reports whether the owner has no uncommitted entry.
func (s *Split) SaveMarks() (isIdle bool) {
	p := s.pipeline
	if p != nil && len(p.unsavedMarks) > 0 && !s.log.Configuration().Deleted {
		p.reserveBatch(editOverheadBytes)
	}
	return p == nil || len(p.batches) == 0
}

// advanceTime returns the time of the next change, or 0 before the cluster version is finalized.
func (p *pipeline) advanceTime() int64 {
	if !p.split.env.ClusterVersion.IsFinalized() {
		return 0
	}
	p.state.TimeMs = max(p.state.TimeMs, p.split.env.Clock.WallTime().UnixMilli())
	return p.state.TimeMs
}

// completeCommand precedes the proposal of command.
func (p *pipeline) completeCommand(command *wire.DocumentCommand) {
	command.DutyMarks, p.unsavedMarks = p.unsavedMarks, nil
	if isChange(command) && (len(command.Edits) == 0 || command.Snapshot != nil || command.Restore != nil) {
		command.TimeMs = p.advanceTime()
	}
}

// isChange reports whether command alters what a backup of the document would have.
func isChange(command *wire.DocumentCommand) bool {
	return len(command.Edits) > 0 || command.Snapshot != nil || command.Restore != nil || command.Flags != 0 ||
		command.ParkingChange != nil || command.ClientRetention != nil
}

// GetCommandTime returns the Unix time of command in milliseconds, or 0 if it has none.
func GetCommandTime(command *wire.DocumentCommand) int64 {
	if count := len(command.Edits); count > 0 {
		return max(command.TimeMs, command.Edits[count-1].TimeMs)
	}
	return command.TimeMs
}

// recordChange takes a change or a part of one.
func (s *Split) recordChange(entry *wire.Entry, command *wire.DocumentCommand) {
	state, timeMs := &s.state, GetCommandTime(command)
	if state.DutyMarks == nil {
		if timeMs == 0 {
			return
		}
		state.LoggedBytes += command.PartBytes + command.LargeEdit.GetSizeBytes() // Its parts had no time, so they are not counted yet.
	}
	if state.LoggedBytes += uint64(len(entry.Data)); !isChange(command) {
		return
	}
	s.createMarks()
	state.TimeMs = max(state.TimeMs, timeMs)
	for _, mark := range state.DutyMarks {
		if mark.Index >= state.ChangedIndex {
			mark.PendingSinceMs = state.TimeMs
		}
	}
	state.ChangedIndex = entry.Index
}

func (s *Split) createMarks() {
	for duty := len(s.state.DutyMarks); duty < DutyCount; duty++ {
		s.state.DutyMarks = append(s.state.DutyMarks, &wire.DutyMark{Duty: wire.Duty(duty)})
	}
}

func (s *Split) applyMarks(marks []*wire.DutyMark) {
	s.createMarks()
	for _, mark := range marks {
		s.state.DutyMarks[mark.Duty] = mark.CloneVT()
	}
	s.truncateArchived()
}

// truncateArchived removes the entries that a snapshot has replaced and that the archive has.
func (s *Split) truncateArchived() {
	if replacedIndex := s.state.ReplacedIndex; replacedIndex > 0 {
		archivedIndex := s.GetMark(wire.Duty_DUTY_ARCHIVE).Index
		s.log.TruncateLog(min(replacedIndex, archivedIndex))
		s.discardReplacedSnapshots(archivedIndex)
	}
}

// GetFirstNeededIndex returns the first log index that the document's content needs.
func (s *Split) GetFirstNeededIndex() uint64 {
	firstIndex, _ := s.log.AppliedRange()
	return max(firstIndex, s.state.ReplacedIndex+1)
}
