package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// timeline has the objects of one history.
type timeline struct {
	*archivedLog
	generation, historyID uint64
	// timeMs is that of the last segment.
	timeMs int64
	// bases is in log order, and omits those whose segments are missing.
	bases []*wire.ObjectName
	// The history is known to have reached endIndex and endSeq, whether or not its segments do.
	endIndex, endSeq uint64
	// tombstone is nil unless one names the history's last change.
	tombstone *wire.ObjectName
}

// listTimelines returns the document's histories, newest first. It includes those of which only a base, a tombstone or the head tells.
func (l *Listing) listTimelines() (timelines []*timeline) {
	names := l.names
	if l.head != nil {
		names = append(slices.Clip(names), l.head)
	}
	for _, name := range names {
		// Values precede the segments of their upload, and prove no change.
		if name.Kind == wire.ObjectKind_OBJECT_KIND_VALUES || name.LastIndex == 0 && name.LastSeq == 0 {
			continue
		}
		index := slices.IndexFunc(timelines, func(t *timeline) bool { return t.historyID == name.HistoryId })
		if index < 0 {
			index, timelines = len(timelines), append(timelines, &timeline{generation: name.Generation, historyID: name.HistoryId})
			timelines[index].selectObjects(l, nil)
		}
		t := timelines[index]
		if t.endIndex = max(t.endIndex, name.LastIndex); name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE || name == l.head {
			t.endSeq = max(t.endSeq, name.LastSeq)
		}
		if name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE {
			t.tombstone = name
		}
	}
	slices.SortFunc(timelines, func(a, b *timeline) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.timeMs, a.timeMs), cmp.Compare(b.historyID, a.historyID))
	})
	// A client that opens a lost ID creates an empty document, which a restore may fill. That does not replace the archived one.
	for len(timelines) > 1 && timelines[0].isEmpty() {
		timelines = timelines[1:]
	}
	return timelines
}

// isEmpty is false for the first parts of a large snapshot, which have no time.
func (t *timeline) isEmpty() bool {
	return t.endSeq == 0 && t.isComplete(t.chain) && t.chain[len(t.chain)-1].LastSeq == 0 && t.timeMs != 0
}

func (t *timeline) selectObjects(l *Listing, ancestors []*wire.Ancestor) {
	t.archivedLog = l.openLog(t.historyID, ancestors)
	for _, segment := range t.chain {
		t.timeMs = max(t.timeMs, segment.TimeMs)
	}
	t.bases = selectNames(l.names, func(name *wire.ObjectName) bool {
		return name.Kind == wire.ObjectKind_OBJECT_KIND_BASE && isInHistory(name, t.historyID, ancestors) && t.chain.resolveRange(name.FirstIndex, name.LastIndex) != nil
	})
	slices.SortFunc(t.bases, func(a, b *wire.ObjectName) int { return cmp.Compare(a.LastIndex, b.LastIndex) })
}

// addAncestors adds the objects of the histories that revivals have continued as this one.
func (t *timeline) addAncestors() error {
	if t.generation == 0 || len(t.chain) == 0 {
		return nil
	}
	_, err := t.readCommands(t.chain[0])
	if err == nil {
		t.selectObjects(t.listing, t.contents[t.chain[0]].Ancestors)
	}
	return err
}

// findBase returns the last base from at most timeMs, or nil.
func (t *timeline) findBase(timeMs int64) *wire.ObjectName {
	for _, base := range slices.Backward(t.bases) {
		if base.TimeMs <= timeMs {
			return base
		}
	}
	return nil
}

// isComplete reports whether run reaches the last change that the history is known to have.
func (t *timeline) isComplete(run chain) bool {
	return len(run) > 0 && run.getLastIndex() >= t.endIndex && run[len(run)-1].LastSeq >= t.endSeq
}

// findChanges returns the archive's last change up to timeMs, and its first one after that. Either may be nil.
func (t *timeline) findChanges(timeMs int64) (last, next *object.Command, err error) {
	changed := selectNames(t.chain, func(segment *wire.ObjectName) bool {
		return segment.TimeMs != 0 || segment.PreviousSeq < segment.LastSeq || segment.SnapshotSeq > 0
	})
	start := slices.IndexFunc(changed, func(segment *wire.ObjectName) bool { return segment.TimeMs > timeMs })
	if start < 0 {
		start = len(changed)
	}
	// A segment without a command has the time of its upload, so the neighbours may be needed too.
	for index := start; index < len(changed) && next == nil && err == nil; index++ {
		last, next, err = t.scanChanges(changed[index], timeMs, last)
	}
	for index := start - 1; index >= 0 && last == nil && err == nil; index-- {
		last, _, err = t.scanChanges(changed[index], timeMs, nil)
	}
	return last, next, err
}

func (t *timeline) scanChanges(segment *wire.ObjectName, timeMs int64, last *object.Command) (_, next *object.Command, err error) {
	commands, err := t.readCommands(segment)
	for _, command := range commands {
		switch {
		case !document.IsChange(command.DocumentCommand):
		case command.GetTime() > timeMs:
			return last, &command, nil
		default:
			last = &command
		}
	}
	return last, nil, err
}

// hasStarted reports whether this history, or a later one, was the document's at timeMs. previous is the one before it, or nil.
// Without proof of the opposite it returns true, so that the restore fails if this history lacks that time.
func (t *timeline) hasStarted(timeMs int64, previous *timeline) (bool, error) {
	switch base := t.findBase(timeMs); {
	case previous != nil && previous.timeMs >= timeMs:
		return false, nil
	case base != nil && (previous == nil || base.TimeMs > previous.timeMs):
		return true, nil
	}
	if err := t.addAncestors(); err != nil || timeMs == Latest {
		return true, err
	}
	last, next, err := t.findChanges(timeMs)
	switch {
	case err != nil:
		return false, err
	case next != nil && next.Restore != nil:
		return false, nil // No client sees a history before the last part of its restore.
	case previous != nil:
		return t.followsHistory(previous, timeMs, last, next)
	case last != nil:
		return true, t.checkRevival(timeMs, last, next)
	case len(t.chain) == 0:
		return true, nil
	}
	// Before its first change, a document is known to exist only from an upload without one.
	isUploaded := slices.ContainsFunc(t.segments, func(segment *wire.ObjectName) bool { return 0 < segment.TimeMs && segment.TimeMs <= timeMs })
	start := t.chain.findRun(object.FirstLogIndex)
	isLater := t.isComplete(start) || slices.ContainsFunc(start, func(segment *wire.ObjectName) bool { return segment.TimeMs > timeMs })
	return isUploaded || !isLater, nil
}

// checkRevival is for the oldest history in the archive. The objects of an earlier one may have expired, with changes that a revival has
// discarded. So it fails unless the terms prove that no revival lies between last and next, which are the results of findChanges.
func (t *timeline) checkRevival(timeMs int64, last, next *object.Command) error {
	survivorTimeMs := max(last.GetTime(), 1)
	if t.generation == 0 || timeMs <= survivorTimeMs {
		return nil
	}
	var nextTerm uint64
	if next != nil {
		nextTerm = next.Entry.Term
	} else {
		segment := t.chain[len(t.chain)-1]
		if _, err := t.readCommands(segment); err != nil {
			return err
		}
		nextTerm = t.contents[segment].OwnerTerm
	}
	if isBeforeAnyRevival(last, nextTerm) {
		return nil
	}
	return fmt.Errorf("the archive has no object from before its revival, and cannot tell whether a revival has discarded changes after seq %d: "+
		"pass %s for the state that survived", last.GetLastSeq(), formatTime(survivorTimeMs))
}

// isBeforeAnyRevival reports whether no revival lies between command and laterTerm, which is 0 if it is unknown.
func isBeforeAnyRevival(command *object.Command, laterTerm uint64) bool {
	return laterTerm != 0 && laterTerm < command.Entry.Term+location.RevivalTermGap
}

// followsHistory is hasStarted for a timeMs after the last change of previous. last and next are the results of findChanges.
//
// A revived history repeats the survivor's log, which may be longer or shorter than what the archive has of previous. Nothing
// records the time of the revival, so that matters only if the revival has lost archived changes.
func (t *timeline) followsHistory(previous *timeline, timeMs int64, last, next *object.Command) (bool, error) {
	final, _, err := previous.findChanges(timeMs)
	if err != nil || last == nil || final == nil {
		return true, err
	}
	isProven := t.isComplete(t.chain.findRun(last.Entry.Index)) || next != nil && t.chain.resolveRange(last.Entry.Index, next.Entry.Index) != nil
	// final may be a snapshot that the survivor has had, and has discarded for a later one.
	hasSurvived := next != nil && isBeforeAnyRevival(last, next.Entry.Term)
	switch order := cmp.Or(cmp.Compare(last.GetTime(), final.GetTime()), cmp.Compare(last.Entry.Index, final.Entry.Index)); {
	case order > 0 || !isProven:
		return true, nil
	case order == 0 || hasSurvived:
		return false, nil // Both have the same state, and previous has its base.
	default:
		return false, fmt.Errorf("a revival has discarded its changes after seq %d, and the archive cannot tell whether that preceded this time: "+
			"pass %s for the state before the revival", last.GetLastSeq(), formatTime(previous.timeMs))
	}
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
