package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
)

// Latest is the time of a document's newest state.
const Latest = math.MaxInt64

var (
	// ErrNotCreated says that a document did not exist at the requested time.
	ErrNotCreated = errors.New("it did not exist at that time")
	// ErrTooEarly says that the archive has only later states of a document.
	ErrTooEarly = errors.New("the archive lacks its state at that time")
	// ErrNoContent says that the archive has no state of a document.
	ErrNoContent = errors.New("the archive has none of its content")
)

// State is what a replica would store of a document.
type State struct {
	HistoryID, Generation uint64
	OwnerSite, Residency  string
	// TimeMs is that of the last change, or 0.
	TimeMs int64
	// Values are changes to no values, in order. They reflect the entries up to CheckpointIndex.
	Values          []*wire.KeyValue
	CheckpointIndex uint64
	// Entries has the commands from FirstIndex on, and SnapshotIndex is that of their last snapshot, or 0.
	Entries                   []*wire.Entry
	FirstIndex, SnapshotIndex uint64
}

// GetHistoryID returns the ID of the newest history, or 0.
func (l *Listing) GetHistoryID() uint64 {
	if timelines := l.listTimelines(); len(timelines) > 0 {
		return timelines[0].historyID
	}
	return 0
}

// HasHead reports whether the segments reach the change that SetHead has named.
func (l *Listing) HasHead() bool {
	return slices.ContainsFunc(l.listTimelines(), func(t *timeline) bool { return t.historyID == l.head.HistoryId && t.isComplete(t.chain) })
}

// ReadState returns the document as it was at timeMs, in the history that it had then. It never returns another state: unless the objects
// cover that one without a gap, and reach a later change or the last that any object or the head names, it fails with the reason.
func (l *Listing) ReadState(timeMs int64) (*State, error) {
	timelines := l.listTimelines()
	if tombstone := l.findTombstone(); tombstone != nil && !slices.ContainsFunc(timelines, func(t *timeline) bool { return len(t.chain) > 0 }) {
		return nil, fmt.Errorf("%w, and it was deleted at %s", ErrNoContent, formatTime(tombstone.TimeMs))
	}
	if len(timelines) == 0 {
		return nil, ErrNoContent
	}
	for index, t := range timelines {
		var previous *timeline
		if index+1 < len(timelines) {
			previous = timelines[index+1]
		}
		switch hasStarted, err := t.hasStarted(timeMs, previous); {
		case err != nil:
			return nil, err
		case hasStarted && len(t.chain) == 0 && previous != nil:
			return nil, t.describeGap(previous.timeMs)
		case hasStarted:
			return t.readState(timeMs)
		}
	}
	return nil, ErrNotCreated
}

// findStart returns the base from which the state at timeMs follows, or nil if the log needs none, and the first log index that it needs.
func (t *timeline) findStart(timeMs int64) (base *wire.ObjectName, firstIndex uint64, err error) {
	switch base = t.findBase(timeMs); {
	case base != nil:
		return base, base.FirstIndex, nil
	case len(t.chain) == 0:
		return nil, 0, ErrNoContent
	case t.chain[0].FirstIndex <= object.FirstLogIndex:
		return nil, object.FirstLogIndex, nil
	}
	// Release 0.4.0 truncated the log of a restored document up to its snapshot, which nothing precedes if it is in the first part.
	_, first, err := t.findChanges(0)
	switch {
	case err != nil:
		return nil, 0, err
	case first != nil && first.Restore != nil && first.Restore.PartIndex == 0:
		return nil, t.chain[0].FirstIndex, nil
	case len(t.bases) > 0:
		return nil, 0, fmt.Errorf("%w, and its oldest is that of %s", ErrTooEarly, formatTime(t.bases[0].TimeMs))
	default:
		return nil, 0, fmt.Errorf("%w, because it has neither the start of the log nor a complete base", ErrTooEarly)
	}
}

func (t *timeline) readState(timeMs int64) (*State, error) {
	base, firstIndex, err := t.findStart(timeMs)
	if err != nil {
		return nil, err
	}
	state := &State{HistoryID: t.historyID, Generation: t.generation, FirstIndex: firstIndex, CheckpointIndex: base.GetLastIndex()}
	run, endIndex, err := t.resolveTime(firstIndex, state.CheckpointIndex, timeMs)
	if err != nil {
		return nil, err
	}
	commands, err := t.readRun(run, firstIndex, endIndex)
	if err != nil {
		return nil, err
	}
	// The chain may lack a snapshot that precedes its next change, and follows timeMs.
	commands = slices.DeleteFunc(commands, func(command object.Command) bool {
		return command.Entry.Index > state.CheckpointIndex && command.GetTime() > timeMs
	})
	if commands, err = t.addParts(commands); err != nil {
		return nil, err
	}
	for _, command := range commands {
		state.Entries, state.TimeMs = append(state.Entries, command.Entry), max(state.TimeMs, command.GetTime())
		if command.Snapshot != nil {
			state.SnapshotIndex = command.Entry.Index
		}
	}
	last := t.contents[run[len(run)-1]]
	if state.OwnerSite, state.Residency = last.OwnerSite, last.Residency; base != nil {
		state.Values, err = t.listing.readValues(base)
	}
	return state, err
}

// resolveTime returns the segments from firstIndex to the state at timeMs, which includes the entries up to checkpointIndex, and its last log index.
func (t *timeline) resolveTime(firstIndex, checkpointIndex uint64, timeMs int64) (run chain, endIndex uint64, err error) {
	var next *object.Command
	if t.timeMs > timeMs {
		if _, next, err = t.findChanges(timeMs); err != nil {
			return nil, 0, err
		}
	}
	if next != nil {
		endIndex = max(next.Entry.Index-1, checkpointIndex)
		if run = t.chain.resolveRange(firstIndex, max(firstIndex, endIndex)); run != nil {
			return run, endIndex, nil
		}
	}
	run = t.chain.findRun(firstIndex)
	var lastTimeMs int64
	for _, segment := range run {
		lastTimeMs = max(lastTimeMs, segment.TimeMs)
	}
	// The error names the last time, so that one must succeed.
	if len(run) == 0 || !t.isComplete(run) && timeMs > lastTimeMs {
		return nil, 0, t.describeGap(lastTimeMs)
	}
	return run, run.getLastIndex(), nil
}

// describeGap takes the time of the last change that the archive can restore.
func (t *timeline) describeGap(lastTimeMs int64) error {
	switch {
	case lastTimeMs < t.timeMs || t.endSeq == 0 && t.listing.head == nil:
		return fmt.Errorf("the archive has a gap after %s", formatTime(lastTimeMs))
	case t.tombstone != nil:
		return fmt.Errorf("it was deleted at seq %d, before the upload of its last changes: the archive has its states until %s", t.endSeq, formatTime(lastTimeMs))
	default:
		return fmt.Errorf("it has reached seq %d, and its owner has not uploaded its last changes: the archive has its states until %s", t.endSeq, formatTime(lastTimeMs))
	}
}

// readRun returns the commands of run from firstIndex to endIndex, with the snapshots that only other segments have.
func (t *timeline) readRun(run chain, firstIndex, endIndex uint64) ([]object.Command, error) {
	isInRun := map[*wire.ObjectName]bool{}
	for _, segment := range run {
		isInRun[segment] = true
	}
	commands, err := t.readCommands(selectNames(t.segments, func(segment *wire.ObjectName) bool {
		return isInRun[segment] || segment.SnapshotSeq > 0 && segment.FirstIndex <= endIndex && segment.LastIndex >= firstIndex
	})...)
	return slices.DeleteFunc(commands, func(command object.Command) bool {
		return command.Entry.Index < firstIndex || command.Entry.Index > endIndex
	}), err
}

// addParts returns commands with every part of their last snapshot, and of the large edits that it does not replace.
func (t *timeline) addParts(commands []object.Command) ([]object.Command, error) {
	var parts []object.Command
	var snapshotSeq uint64
	var err error
	readParts := func(partIndexes []uint64, totalBytes uint64) {
		if len(partIndexes) > 0 && err == nil {
			var read []object.Command
			read, err = t.readParts(partIndexes, totalBytes, 0, len(partIndexes))
			parts = append(parts, read...)
		}
	}
	for _, command := range slices.Backward(commands) {
		if command.Snapshot != nil && snapshotSeq == 0 {
			snapshotSeq = command.Snapshot.Seq
			readParts(command.PartIndexes, command.PartBytes)
		}
		if large := command.LargeEdit; large.GetSeq() > snapshotSeq {
			readParts(large.PartIndexes, large.SizeBytes)
		}
	}
	if errors.Is(err, errMissingEntry) {
		return nil, errors.New("the archive lacks a part of its snapshot, or of a large edit, at that time")
	}
	return sortCommands(append(commands, parts...)), err
}

func (l *Listing) readValues(base *wire.ObjectName) (values []*wire.KeyValue, err error) {
	objects, err := l.readObjects([]*wire.ObjectName{base})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(objects[0].EarlierValues, func(name *wire.ObjectName) bool { return name.Kind != wire.ObjectKind_OBJECT_KIND_VALUES }) {
		return nil, l.describeDamage(base, errors.New("its earlier values name another kind of object"))
	}
	earlier, err := l.readObjects(objects[0].EarlierValues)
	for _, content := range append(earlier, objects[0]) {
		values = append(values, content.Values...)
	}
	return values, err
}
