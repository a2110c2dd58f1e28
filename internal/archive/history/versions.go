package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// An edit is a version if a pause of versionPause follows it, or if the next edit is in another versionPeriod of the calendar.
	versionPause  = time.Minute
	versionPeriod = 10 * time.Minute

	defaultVersionLimit, maxVersionLimit = 100, 1000
	maxSubjectCount                      = 256
	// maxScannedEditCount ends a page early, if it has a version.
	maxScannedEditCount = 500_000
)

// versionList receives edits, newest first.
type versionList struct {
	versions []*wire.Version
	// Only the edits below before can be versions.
	before uint64
	limit  int
	// next is the previous call's edit, without its data.
	next      *wire.Edit
	editCount int
}

func isVersion(edit, next *wire.Edit) bool {
	return next == nil || next.Seq != edit.Seq+1 || next.TimeMs-edit.TimeMs >= versionPause.Milliseconds() ||
		next.TimeMs/versionPeriod.Milliseconds() != edit.TimeMs/versionPeriod.Milliseconds()
}

// addEdit returns false if edit starts a version that does not fit.
func (l *versionList) addEdit(edit *wire.Edit) bool {
	if l.next != nil && edit.Seq >= l.next.Seq {
		return true
	}
	if l.editCount++; edit.Seq < l.before && isVersion(edit, l.next) {
		if len(l.versions) >= l.limit || len(l.versions) > 0 && l.editCount > maxScannedEditCount {
			return false
		}
		l.versions = append(l.versions, &wire.Version{Seq: edit.Seq, TimeMs: edit.TimeMs})
	}
	if l.next = edit; len(l.versions) > 0 && edit.Subject != "" {
		last := l.versions[len(l.versions)-1]
		if index, found := slices.BinarySearch(last.Subjects, edit.Subject); !found && len(last.Subjects) < maxSubjectCount {
			last.Subjects = slices.Insert(last.Subjects, index, edit.Subject)
		}
	}
	return true
}

// listVersions omits the versions that can no longer be read.
func (r *reader) listVersions() (versions []*wire.Version, hasMore bool, err error) {
	head, read := r.query.Head, r.query.Read
	list := &versionList{before: min(cmp.Or(read.Before, head.Seq+1), head.Seq+1), limit: int(min(cmp.Or(read.GetLimit(), defaultVersionLimit), maxVersionLimit))}
	if index, err := r.findEditIndex(head.Seq); err != nil {
		return nil, false, err
	} else if index == 0 && head.Seq > 0 {
		list.addEdit(&wire.Edit{Seq: head.Seq, TimeMs: head.TimeMs}) // Only a snapshot is left of it.
	}
	endSeq := min(list.before, head.Seq)
	for _, run := range slices.Backward(r.chain.listRuns()) {
		minSeq, err := r.findMinReadableSeq(run)
		if err != nil {
			return nil, false, err
		}
		run = selectNames(run.selectEdits(), func(segment *wire.ObjectName) bool { return segment.PreviousSeq < endSeq && segment.LastSeq >= minSeq })
		for count := 1; len(run) > 0; count = min(2*count, maxBatchCount) {
			clear(r.contents)
			start := max(0, len(run)-count)
			commands, err := r.readCommands(run[start:]...)
			if run = run[:start]; err != nil {
				return nil, false, err
			}
			for _, edit := range slices.Backward(listEdits(commands)) {
				isUnreadableVersion := edit.Seq < minSeq && isVersion(edit, list.next)
				if isUnreadableVersion {
					run = nil
					break
				}
				if edit.Seq <= endSeq && !list.addEdit(edit) {
					return list.versions, true, nil
				}
			}
		}
	}
	return list.versions, false, nil
}

// findMinReadableSeq returns the seq from which a read gets every version in run, which has no gap.
func (r *reader) findMinReadableSeq(run chain) (uint64, error) {
	if run[0].FirstIndex <= object.FirstLogIndex {
		return 0, nil
	}
	if index, err := r.findEditIndex(1); err != nil || run[0].FirstIndex <= index && index <= run.getLastIndex() {
		return 0, err
	}
	firstSeq, minSeq := run[0].PreviousSeq, run[len(run)-1].LastSeq+1
	var minIndex uint64
	for _, segment := range r.segments {
		if segment.SnapshotSeq < max(1, firstSeq) || minIndex != 0 && segment.FirstIndex > minIndex {
			continue
		}
		commands, err := r.readCommands(segment)
		if err != nil {
			return 0, err
		}
		for _, command := range commands {
			if seq := command.Snapshot.GetSeq(); seq < max(1, firstSeq) || minIndex != 0 && seq >= minSeq {
				continue
			}
			if hasParts, err := r.hasParts(command); err != nil {
				return 0, err
			} else if hasParts {
				minSeq, minIndex = command.Snapshot.Seq, command.Entry.Index
			}
		}
	}
	return minSeq, nil
}
