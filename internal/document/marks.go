package document

import (
	"cmp"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A duty is work that follows each change of a document, such as an upload to the archive. Its mark is replicated state, so
// any later owner finds what remains. A mark is a log index and not a seq, which would miss snapshots and flags. It
// names its history, so a new, restored or revived document, and one of an earlier release, has every duty pending.
//
// A new mark is unlogged until the next change carries it. If the document closes first, each replica keeps it outside the
// replicated state, as replication.DutyProgress.

// DutyCount is the number of values of wire.Duty.
const DutyCount = 2

// Observer does the duties of an owner.
type Observer interface {
	// HandleChange follows the application of entries.
	HandleChange()
	// PrepareClose and CanDeferDuties implement replication.DutyHolder.
	PrepareClose() bool
	CanDeferDuties() bool
	// KeepsUnarchived gives wire.DocumentCommand.KeepsUnarchived for a new snapshot.
	KeepsUnarchived() bool
}

// SetObserver takes nil at the end of the ownership.
func (s *Split) SetObserver(observer Observer) { s.observer = observer }

// PrepareClose implements replication.DutyHolder.
func (s *Split) PrepareClose() bool { return s.observer == nil || s.observer.PrepareClose() }

// CanDeferDuties implements replication.DutyHolder.
func (s *Split) CanDeferDuties() bool {
	return s.IsIdle() && (s.observer == nil || s.observer.CanDeferDuties())
}

// isUnfinishedRestore reports whether the document has no duty until the next part of its restore.
func isUnfinishedRestore(state *wire.DocumentState, configuration *wire.Configuration) bool {
	return (state.Restore != nil || configuration.CreatedByRestore) && !state.Restore.IsLastPart()
}

// GetDutyProgress implements replication.DutyHolder.
func (s *Split) GetDutyProgress() (progress replication.DutyProgress) {
	if isUnfinishedRestore(&s.state, s.log.Configuration()) && s.env.ClusterVersion.IsFinalized() {
		return replication.DutyProgress{SettledMask: 1<<DutyCount - 1, SettledArchiveID: math.MaxUint64}
	}
	for duty := range wire.Duty(DutyCount) {
		if mark := s.findMark(duty); mark != nil && s.IsCovered(mark) && (duty != wire.Duty_DUTY_ARCHIVE || !s.needsMarkEntry()) {
			progress.SettledMask, progress.SettledArchiveID = progress.SettledMask|1<<duty, max(progress.SettledArchiveID, mark.ArchiveId)
		}
	}
	if mark := s.unloggedMarks[wire.Duty_DUTY_ARCHIVE]; mark != nil {
		progress.UnloggedMark = disk.Encode(mark)
	}
	return progress
}

// AddDutyProgress implements replication.DutyHolder. The feed's mark has no content, so its bit stands for it.
func (s *Split) AddDutyProgress(progress replication.DutyProgress) {
	if len(progress.UnloggedMark) > 0 {
		s.AddMark(disk.Decode[wire.DutyMark](progress.UnloggedMark))
	}
	const feed = wire.Duty_DUTY_FEED
	if progress.SettledMask&(1<<feed) != 0 && !isUnfinishedRestore(&s.state, s.log.Configuration()) {
		mark := s.NewMark(feed)
		mark.Index = s.state.ChangedIndex
		s.AddMark(mark)
	}
}

// findLoggedMark returns the mark of duty in the replicated state, or nil.
func (s *Split) findLoggedMark(duty wire.Duty) *wire.DutyMark {
	if int(duty) < len(s.state.DutyMarks) {
		return s.state.DutyMarks[duty]
	}
	return nil
}

func (s *Split) findMark(duty wire.Duty) *wire.DutyMark {
	return cmp.Or(s.unloggedMarks[duty], s.findLoggedMark(duty))
}

// GetMark returns the newest mark of duty, which the caller must not change. Only its PendingSinceMs may change later.
func (s *Split) GetMark(duty wire.Duty) *wire.DutyMark {
	if mark := s.findMark(duty); mark != nil {
		return mark
	}
	return &wire.DutyMark{Duty: duty}
}

// isNewerMark reports whether mark says more than other, which may be nil.
func (s *Split) isNewerMark(mark, other *wire.DutyMark) bool {
	if mark.ArchiveId != other.GetArchiveId() {
		return mark.ArchiveId > other.GetArchiveId()
	}
	if mark.HistoryId != other.GetHistoryId() {
		return mark.HistoryId == getHistoryID(s.log) || other.GetHistoryId() != getHistoryID(s.log) && mark.Index > other.GetIndex()
	}
	return mark.Index > other.Index
}

// NewMark returns the mark that covers the applied state.
func (s *Split) NewMark(duty wire.Duty) *wire.DutyMark {
	_, appliedIndex := s.log.AppliedRange()
	return &wire.DutyMark{
		Duty: duty, HistoryId: getHistoryID(s.log), Index: appliedIndex, LoggedBytes: s.state.LoggedBytes,
		PendingSinceMs: s.env.Clock.AgreedTime().UnixMilli(),
	}
}

// IsCovered reports whether no applied change follows mark.
func (s *Split) IsCovered(mark *wire.DutyMark) bool {
	return mark.Index >= s.state.ChangedIndex && mark.HistoryId == getHistoryID(s.log)
}

// CountBytesAfter returns the size of the applied changes after mark.
func (s *Split) CountBytesAfter(mark *wire.DutyMark) uint64 {
	return s.state.LoggedBytes - min(mark.GetLoggedBytes(), s.state.LoggedBytes)
}

// ChangedIndex returns the log index of the last change, or 0 if cluster version 4 made that.
func (s *Split) ChangedIndex() uint64 { return s.state.ChangedIndex }

// IsIdle reports whether the owner has applied every command that it has accepted.
func (s *Split) IsIdle() bool { return s.pipeline == nil || len(s.pipeline.batches) == 0 }

// DescribeDeletion returns the wire.Deletion for the owner's next proposal, or nil before the cluster version is finalized.
func (s *Split) DescribeDeletion() *wire.Deletion {
	if !s.env.ClusterVersion.IsFinalized() {
		return nil
	}
	accepted := s.getPipeline()
	deletion := &wire.Deletion{TimeMs: max(accepted.state.TimeMs, s.env.Clock.AgreedTime().UnixMilli()) + 1, HistoryId: getHistoryID(s.log)}
	if s.IsRestoring() {
		return deletion
	}
	deletion.ChangedIndex, deletion.Seq = s.state.ChangedIndex, accepted.state.Seq
	if slices.ContainsFunc(accepted.batches, func(b *batch) bool { return IsChange(&b.command) }) {
		_, appliedIndex := s.log.AppliedRange()
		deletion.ChangedIndex = appliedIndex + 1 // No upload has reached that index.
	}
	return deletion
}

// TimeMs returns the Unix time of the last change, or 0 if cluster version 4 made that.
func (s *Split) TimeMs() int64 { return s.state.TimeMs }

// AddMark keeps mark until a log entry carries it, unless the split has a newer one. The cluster version must be finalized.
func (s *Split) AddMark(mark *wire.DutyMark) {
	if s.isNewerMark(mark, s.findMark(mark.Duty)) {
		s.unloggedMarks[mark.Duty] = mark
	}
}

// needsMarkEntry reports whether the archive's unlogged mark would remove what a snapshot has replaced. All replicas do that at one entry.
func (s *Split) needsMarkEntry() bool {
	const archive = wire.Duty_DUTY_ARCHIVE
	return s.unloggedMarks[archive] != nil && s.state.ReplacedIndex > 0 && s.findLoggedMark(archive).GetIndex() < s.SnapshotIndex()
}

// SaveMarks proposes the unlogged marks if they cannot wait for a change, and reports whether the owner has no uncommitted entry.
func (s *Split) SaveMarks() (isIdle bool) {
	if s.needsMarkEntry() && !s.log.Configuration().Deleted && len(s.getPipeline().batches) == 0 {
		s.pipeline.reserveBatch(editOverheadBytes)
	}
	return s.IsIdle()
}

// advanceTime returns the time of the next change, or 0 before the cluster version is finalized.
func (p *pipeline) advanceTime() int64 {
	if !p.split.env.ClusterVersion.IsFinalized() {
		return 0
	}
	p.state.TimeMs = max(p.state.TimeMs, p.split.env.Clock.AgreedTime().UnixMilli())
	return p.state.TimeMs
}

// completeCommand precedes the proposal of command.
func (p *pipeline) completeCommand(command *wire.DocumentCommand) {
	for duty, mark := range p.split.unloggedMarks {
		if mark != nil && mark != p.proposedMarks[duty] {
			command.DutyMarks, p.proposedMarks[duty] = append(command.DutyMarks, mark), mark
		}
	}
	if IsChange(command) && (len(command.Edits) == 0 || command.Snapshot != nil || command.Restore != nil) {
		command.TimeMs = p.advanceTime()
	}
}

// IsChange reports whether command alters what a backup of the document would have.
func IsChange(command *wire.DocumentCommand) bool {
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
	if state.LoggedBytes += uint64(len(entry.Data)); !IsChange(command) {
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
		if unlogged := s.unloggedMarks[mark.Duty]; unlogged != nil && !s.isNewerMark(unlogged, mark) {
			s.unloggedMarks[mark.Duty] = nil
		}
	}
	s.truncateArchived()
}

// truncateArchived removes the entries that a snapshot has replaced and that the archive has.
func (s *Split) truncateArchived() {
	if replacedIndex := s.state.ReplacedIndex; replacedIndex > 0 {
		archivedIndex := s.findLoggedMark(wire.Duty_DUTY_ARCHIVE).GetIndex()
		s.log.TruncateLog(min(replacedIndex, archivedIndex))
		s.discardReplacedSnapshots(archivedIndex)
	}
}

// GetFirstNeededIndex returns the first log index that the document's content needs.
func (s *Split) GetFirstNeededIndex() uint64 {
	firstIndex, _ := s.content.GetLogRange()
	return max(firstIndex, s.state.ReplacedIndex+1)
}

// Summarize returns the feed's summary of the applied state, without the document's ID.
func (s *Split) Summarize() *wire.Summary {
	_, logIndex := s.log.AppliedRange()
	return newSummary(&s.state, s.log.Configuration(), logIndex)
}

// SummarizeCheckpoint is Summarize for the unloaded replica with replicaState, whose value replication.SummaryName is stored.
// It returns nil during a restore.
func SummarizeCheckpoint(replicaState *wire.ReplicaState, stored []byte) *wire.Summary {
	state, configuration := disk.Decode[wire.DocumentState](stored), replicaState.Record.Configuration
	if isUnfinishedRestore(state, configuration) {
		return nil
	}
	return newSummary(state, configuration, replicaState.CheckpointIndex)
}

func newSummary(state *wire.DocumentState, configuration *wire.Configuration, logIndex uint64) *wire.Summary {
	return &wire.Summary{
		Seq: state.Seq, SizeBytes: getContentBytes(state), UpdatedMs: state.TimeMs, HistoryId: location.GetHistoryID(configuration), LogIndex: logIndex,
		ChangedIndex: state.ChangedIndex,
	}
}
