package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// maxMergedPartBytes bounds the parts that are joined to save a commit.
const maxMergedPartBytes = 512 << 10

// archivedDocument is a document of the archive, in the form of a backup.
type archivedDocument struct {
	*archive.Document
	// wasRestored is not set for a client's copy.
	wasRestored bool
	// timeMs is that of the last change, or 0.
	timeMs int64
}

// readArchivedDocument applies the archived commands as a replica does, which rebuilds the client windows.
func readArchivedDocument(ctx context.Context, listing *history.Listing, timeMs int64) (result archivedDocument, err error) {
	state, err := listing.ReadState(timeMs)
	if err != nil {
		return result, err
	}
	defer func() {
		// A split asserts that its log is consistent. Objects that are not must fail only their own document.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("its objects are inconsistent: %v", cause)
		}
	}()
	split := replayState(state)
	if split.IsRestoring() {
		return result, errors.New("the archive has only the first parts of its restore or copy")
	}
	if split.SnapshotIndex() != state.SnapshotIndex {
		return result, errors.New("the archive lacks its snapshot at that time")
	}
	source := &Cluster{Call: (&detachedDocument{split: split}).answerRead}
	listed := &wire.KeyedRecord{Key: location.DocumentKey(listing.DocumentID), Record: &wire.Record{Configuration: &wire.Configuration{}}}
	copied, err := source.copyDocument(ctx, listed, semaphore.NewWeighted(maxPendingBytes))
	if err != nil {
		return result, err
	}
	copied.Parts = mergeParts(copied.Parts)
	return archivedDocument{copied, split.WasRestored() && !split.WasCopied(), state.TimeMs}, nil
}

func replayState(state *history.State) *document.Split {
	values := &memoryValues{}
	for _, change := range state.Values {
		if change.IsDeleted {
			values.Delete(string(change.Key))
		} else {
			values.Set(string(change.Key), change.Value)
		}
	}
	log := &archivedLog{state: state, appliedIndex: state.CheckpointIndex}
	env := &host.Environment{Clock: host.NewClock(time.Now()), Self: &wire.Node{Site: state.OwnerSite}}
	split := document.New(readOnlyLog{log}, values, env, func(*wire.Page) {})
	for _, entry := range state.Entries {
		if entry.Index > state.CheckpointIndex {
			log.appliedIndex = entry.Index
			split.Apply(entry)
		}
	}
	split.Checkpoint()
	return split
}

// mergeParts appends each part that has only edits to the one before it, if both are small. Concatenated messages decode as one.
func mergeParts(parts [][]byte) (merged [][]byte) {
	for _, encoded := range parts {
		part, last := &wire.DocumentPart{}, len(merged)-1
		if last >= 0 && len(merged[last])+len(encoded) <= maxMergedPartBytes && part.UnmarshalVT(encoded) == nil &&
			len(part.Edits) > 0 && len(part.Clients) == 0 && part.Snapshot == nil {
			merged[last] = append(merged[last], encoded...)
		} else {
			merged = append(merged, encoded)
		}
	}
	return merged
}

// archivedLog implements storedLog.
type archivedLog struct {
	state        *history.State
	appliedIndex uint64
}

func (l *archivedLog) Term() uint64 { return 1 }
func (l *archivedLog) Configuration() *wire.Configuration {
	return &wire.Configuration{Residency: l.state.Residency}
}
func (l *archivedLog) History() (historyID, generation uint64) {
	return l.state.HistoryID, l.state.Generation
}
func (l *archivedLog) AppliedRange() (first, last uint64) { return l.state.FirstIndex, l.appliedIndex }

func (l *archivedLog) ScanCommands(start uint64, visit func(*wire.Entry) bool) {
	offset, _ := slices.BinarySearchFunc(l.state.Entries, start, func(entry *wire.Entry, index uint64) int { return cmp.Compare(entry.Index, index) })
	for _, entry := range l.state.Entries[offset:] {
		if entry.Index > l.appliedIndex || !visit(entry) {
			return
		}
	}
}

// memoryValues implements document.Values.
type memoryValues struct{ tree btree.Map[string, []byte] }

func (v *memoryValues) Get(name string) ([]byte, bool) { return v.tree.Get(name) }
func (v *memoryValues) Set(name string, value []byte)  { v.tree.Set(name, value) }
func (v *memoryValues) Delete(name string)             { v.tree.Delete(name) }

func (v *memoryValues) Scan(start, end string, visit func(name, value []byte) bool) {
	v.tree.Ascend(start, func(name string, value []byte) bool { return name < end && visit([]byte(name), value) })
}
