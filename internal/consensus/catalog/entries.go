package catalog

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// entry is the resident copy of an active replica's stored state.
type entry struct {
	// position and hash are the fingerprint.
	position, hash uint64
	// data is the key, followed by the compact form of the state.
	data      string
	placement *Placement
	// state is the decoded state while it is pinned or cached, and otherwise nil. A map would cost each message further cache misses.
	state     *wire.ReplicaState
	keyLength uint16
	flags     entryFlags
	duties    Duties
}

// entryFlags lets a sweep skip a replica without decoding its state.
type entryFlags uint16

const (
	// flagPinned says that state belongs to a loaded replica, and may be newer than data.
	flagPinned entryFlags = 1 << iota
	// flagDirty says that the pinned state has to be stored in this turn.
	flagDirty
	flagPending
	flagDisplaced
	flagMayHaveMissedRemoval
	flagRecovering
	flagHasTail
	// flagMarked and flagMarkedEarlier say that the replica has a recovery mark of this boot, or of the previous one.
	flagMarked
	flagMarkedEarlier
)

const entryBytes = int(unsafe.Sizeof(entry{}))

func (e *entry) getKey() string { return e.data[:e.keyLength] }

func (e *entry) hasFlag(flag entryFlags) bool { return e.flags&flag != 0 }

// Cursor is a point in the order of the entries. The zero value precedes them all.
type Cursor struct {
	position uint64
	key      string
}

// entryTable holds the entries in the order of their ring positions, and then of their keys. Each home shard's range is
// one sorted slice, which has about 200 entries at a node with 200,000 replicas.
type entryTable struct {
	ranges [location.ShardCount][]entry
	// sizeBytes is the memory of the entries and of their data.
	sizeBytes int
}

func getRangeIndex(position uint64) int { return int(position / (1 << 64 / location.ShardCount)) }

// findIndex returns the range of target, and the index in it of the first entry that is not before target.
func (t *entryTable) findIndex(target Cursor) (entries *[]entry, index int, isFound bool) {
	entries = &t.ranges[getRangeIndex(target.position)]
	start, end := findBounds(*entries, target.position)
	index, isFound = slices.BinarySearchFunc((*entries)[start:end], target, func(e entry, target Cursor) int {
		if e.position != target.position {
			return cmp.Compare(e.position, target.position)
		}
		return strings.Compare(e.getKey(), target.key)
	})
	return entries, start + index, isFound
}

// findBounds returns indexes before which the positions are lower than position, and from which they are higher. Positions are
// hashes, so it starts at the proportional index, which costs about half the cache misses of a search of the whole range.
func findBounds(entries []entry, position uint64) (start, end int) {
	estimate, _ := bits.Mul64(position*location.ShardCount, uint64(len(entries)))
	start, end = int(estimate), int(estimate)
	for step := 4; start > 0 && entries[start-1].position >= position; step *= 2 {
		start = max(0, start-step)
	}
	for step := 4; end < len(entries) && entries[end].position <= position; step *= 2 {
		end = min(len(entries), end+step)
	}
	return start, end
}

// findEntry returns the entry of key, or nil. The pointer is valid until the next insertion or deletion.
func (t *entryTable) findEntry(key string) *entry {
	if entries, index, isFound := t.findIndex(Cursor{location.Position(key), key}); isFound {
		return &(*entries)[index]
	}
	return nil
}

// setData stores the data of key, and returns its entry, which it inserts if there is none.
func (t *entryTable) setData(key string, data []byte) *entry {
	position := location.Position(key)
	entries, index, isFound := t.findIndex(Cursor{position, key})
	if !isFound {
		*entries = slices.Insert(*entries, index, entry{position: position, keyLength: uint16(len(key))})
		t.sizeBytes += entryBytes
	}
	stored := &(*entries)[index]
	t.sizeBytes += len(data) - len(stored.data)
	stored.data = string(data)
	return stored
}

// appendEntry adds an entry out of order. The caller sorts the ranges before any lookup.
func (t *entryTable) appendEntry(added entry) {
	entries := &t.ranges[getRangeIndex(added.position)]
	*entries, t.sizeBytes = append(*entries, added), t.sizeBytes+entryBytes+len(added.data)
}

func (t *entryTable) deleteEntry(key string) {
	entries, index, _ := t.findIndex(Cursor{location.Position(key), key})
	t.sizeBytes -= entryBytes + len((*entries)[index].data)
	if *entries = slices.Delete(*entries, index, index+1); len(*entries) < cap(*entries)/4 {
		*entries = append([]entry(nil), *entries...)
	}
}

// scanEntries visits the entries from cursor on, until visit returns false, and moves cursor past the last one that it has
// visited. It reports whether it has reached the end. visit must neither insert nor delete an entry.
func (t *entryTable) scanEntries(cursor *Cursor, visit func(*entry) bool) (isComplete bool) {
	_, index, _ := t.findIndex(*cursor)
	for _, entries := range t.ranges[getRangeIndex(cursor.position):] {
		for ; index < len(entries); index++ {
			if e := &entries[index]; !visit(e) {
				*cursor = Cursor{e.position, e.getKey() + "\x00"}
				return false
			}
		}
		index = 0
	}
	return true
}
