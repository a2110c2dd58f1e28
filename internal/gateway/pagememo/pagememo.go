// Package pagememo lets the readers of a document share the encodings of its edits.
//
// The site cache gives them the same *wire.Edit pointers, but the pages differ: each has its own header,
// and the last one grows. So a page is encoded in runs that end at fixed seqs.
package pagememo

import (
	"iter"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// runLength edits take about as long to encode as the slice of a capacity.Worker lasts.
	runLength = 1024
	// A page is large above either of these.
	maxSmallEditCount = 256
	maxSmallBytes     = 64 << 10
)

// IsLarge reports whether page, which may be nil, is worth sharing and too slow to encode at once.
func IsLarge(page *wire.Page) bool {
	return len(page.GetEdits()) > maxSmallEditCount || CountDataBytes(page) > maxSmallBytes
}

// CountDataBytes returns the size of the data of the snapshot and the edits of page.
func CountDataBytes(page *wire.Page) int {
	sizeBytes := len(page.GetSnapshot().GetData())
	for _, edit := range page.GetEdits() {
		sizeBytes += len(edit.Data)
	}
	return sizeBytes
}

// Run is a part of a page: its snapshot, or else consecutive edits.
type Run struct {
	Snapshot *wire.Snapshot
	Edits    []*wire.Edit
}

// ListRuns yields the content of page in order.
func ListRuns(page *wire.Page) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		if page.Snapshot != nil && !yield(Run{Snapshot: page.Snapshot}) {
			return
		}
		for edits := page.Edits; len(edits) > 0; {
			count := min(len(edits), runLength-int((edits[0].Seq-1)%runLength))
			if !yield(Run{Edits: edits[:count]}) {
				return
			}
			edits = edits[count:]
		}
	}
}

// Memo holds one kind of encoding. Its references are weak, so an encoding that no reader holds lasts until
// the next garbage collection and needs no budget. The zero value is empty, and safe for concurrent use.
type Memo[T any] struct {
	mutex   sync.Mutex
	entries map[runID]weak.Pointer[entry[T]]
}

type runID struct {
	snapshot  *wire.Snapshot
	firstEdit *wire.Edit
	editCount int
}

type entry[T any] struct {
	edits   []*wire.Edit
	once    sync.Once
	encoded T
}

// GetEncoding returns the result of encode for run, which the caller must not modify. Others share it for
// at least as long as the caller keeps the pointer.
func (m *Memo[T]) GetEncoding(run Run, encode func(Run) T) *T {
	found := m.findEntry(run)
	found.once.Do(func() { found.encoded = encode(run) })
	return &found.encoded
}

func (m *Memo[T]) findEntry(run Run) *entry[T] {
	id := runID{snapshot: run.Snapshot, editCount: len(run.Edits)}
	if len(run.Edits) > 0 {
		id.firstEdit = run.Edits[0]
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A session may get its own edits in another form, so every pointer is compared.
	if found := m.entries[id].Value(); found != nil && slices.Equal(found.edits, run.Edits) {
		return found
	}
	if m.entries == nil {
		m.entries = map[runID]weak.Pointer[entry[T]]{}
	}
	added := &entry[T]{edits: run.Edits}
	m.entries[id] = weak.Make(added)
	runtime.AddCleanup(added, m.removeEntry, id)
	return added
}

func (m *Memo[T]) removeEntry(id runID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[id].Value() == nil {
		delete(m.entries, id)
	}
}
