package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
)

// Latest is the time of a document's newest state.
const Latest = math.MaxInt64

var (
	// ErrNotCreated says that a document did not exist at the requested time.
	ErrNotCreated = errors.New("it did not exist at that time")
	// ErrTooEarly says that the archive has only later states of a document.
	ErrTooEarly = errors.New("the archive lacks its state at that time")
)

// State is what a replica would store of a document.
type State struct {
	HistoryID, Generation uint64
	OwnerSite, Residency  string
	// Values are changes to no values, in order. They reflect the entries up to CheckpointIndex.
	Values          []*wire.KeyValue
	CheckpointIndex uint64
	// Entries has the commands from FirstIndex on.
	Entries    []*wire.Entry
	FirstIndex uint64
}

// IsDeleted reports whether the document was deleted by timeMs. l may be nil.
func (l *Listing) IsDeleted(timeMs int64) bool {
	if l == nil {
		return false
	}
	tombstone := l.findTombstone()
	return tombstone != nil && tombstone.TimeMs <= timeMs
}

// GetHistoryID returns the ID of the newest history, or 0.
func (l *Listing) GetHistoryID() uint64 {
	if timelines := l.listTimelines(); len(timelines) > 0 {
		return timelines[0].historyID
	}
	return 0
}

// ReadState returns the document as it was at timeMs, in the history that it had then.
func (l *Listing) ReadState(timeMs int64) (*State, error) {
	failure := ErrNotCreated
	if tombstone := l.findTombstone(); tombstone != nil {
		failure = fmt.Errorf("the archive has none of its content, and it was deleted at %s", formatTime(tombstone.TimeMs))
	}
	timelines := l.listTimelines()
	for index, t := range timelines {
		base := t.findBase(timeMs)
		// A later generation starts with a base. Before that, its log repeats an earlier history or is an unfinished restore.
		isLogUsable := t.chain[0].FirstIndex <= object.FirstLogIndex && (t.generation == 0 || len(t.bases) > 0 && index == len(timelines)-1)
		switch {
		case base != nil || isLogUsable:
			return l.readTimeline(t, base, timeMs)
		case len(t.bases) > 0:
			failure = fmt.Errorf("%w, and its oldest is that of %s", ErrTooEarly, formatTime(t.bases[0].TimeMs))
		default:
			failure = fmt.Errorf("%w, because its first upload is incomplete", ErrTooEarly)
		}
	}
	return nil, failure
}

// readTimeline takes a nil base for a log that is complete.
func (l *Listing) readTimeline(t *timeline, base *wire.ObjectName, timeMs int64) (*State, error) {
	state := &State{HistoryID: t.historyID, Generation: t.generation, FirstIndex: cmp.Or(base.GetFirstIndex(), object.FirstLogIndex), CheckpointIndex: base.GetLastIndex()}
	run := t.chain.findRun(state.FirstIndex)
	isLater := func(segment *wire.ObjectName) bool {
		return segment.TimeMs > timeMs && segment.LastIndex > state.CheckpointIndex
	}
	if end := slices.IndexFunc(run, isLater); end >= 0 {
		run = run[:end+1]
	} else if timeMs != Latest && run.getLastIndex() < t.chain.getLastIndex() {
		return nil, fmt.Errorf("the archive has a gap after %s", formatTime(run[len(run)-1].TimeMs))
	} else if err := l.checkLastChanges(run, timeMs); err != nil {
		return nil, err
	}
	names := slices.Clone(run)
	if base != nil {
		names = append(names, base)
	}
	objects, err := l.readObjects(names)
	if err != nil {
		return nil, err
	}
	if base != nil {
		earlier, err := l.readObjects(objects[len(run)].EarlierValues)
		if err != nil {
			return nil, err
		}
		for _, content := range append(earlier, objects[len(run)]) {
			state.Values = append(state.Values, content.Values...)
		}
	}
	if err := state.addEntries(objects[:len(run)], timeMs); err != nil {
		return nil, err
	}
	if base == nil && len(state.Entries) == 0 && isLater(run[0]) {
		return nil, ErrNotCreated
	}
	return state, nil
}

// checkLastChanges fails if the state at timeMs may have changes that follow run, and that the document's deletion has erased.
func (l *Listing) checkLastChanges(run chain, timeMs int64) error {
	last := run[len(run)-1]
	// A segment that has only parts of a change has no time.
	lastTimeMs := slices.MaxFunc(run, func(a, b *wire.ObjectName) int { return cmp.Compare(a.TimeMs, b.TimeMs) }).TimeMs
	for _, name := range l.names {
		if name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE && name.HistoryId == last.HistoryId && name.LastIndex > last.LastIndex && timeMs > lastTimeMs {
			return fmt.Errorf("it was deleted at seq %d, before the upload of its last changes: the archive has its states until %s",
				name.LastSeq, formatTime(lastTimeMs))
		}
	}
	return nil
}

func (s *State) addEntries(segments []*wire.ArchiveObject, timeMs int64) error {
	nextIndex := s.FirstIndex
	for _, segment := range segments {
		s.OwnerSite, s.Residency = segment.OwnerSite, segment.Residency
		for _, entry := range segment.Entries {
			if entry.Index > s.CheckpointIndex && timeMs != Latest {
				command := &wire.DocumentCommand{}
				if err := command.UnmarshalVT(entry.Data); err != nil || document.GetCommandTime(command) > timeMs {
					return err
				}
			}
			if entry.Index >= nextIndex {
				s.Entries, nextIndex = append(s.Entries, entry), entry.Index+1
			}
		}
	}
	return nil
}
