package catalog

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// entry is the resident copy of an active replica's stored state.
type entry struct {
	// position and hash are the fingerprint.
	position, hash uint64
	// data is the key, followed by the compact form of the state. getCompactState reads that, because it is stale during a claim.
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
	// flagStable is the result of hasStableConfiguration.
	flagStable
)

const entryBytes = int(unsafe.Sizeof(entry{}) + unsafe.Sizeof(getTag(0)))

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
	// tags has the getTag of each entry. They fit the processor's cache, so a search reads only the entry that it finds.
	tags [location.ShardCount][]uint16
	// lastFound, unless it is nil, is the last result of findEntry. One step of a replica looks it up several times.
	lastFound *entry
	// sizeBytes is the memory of the entries and of their data.
	sizeBytes int
}

func getRangeIndex(position uint64) int { return int(position / (1 << 64 / location.ShardCount)) }

// getTag returns the 16 bits of position after those of its range.
func getTag(position uint64) uint16 { return uint16(position * location.ShardCount >> 48) }

// findIndex returns the range of target, and the index in it of the first entry that is not before target.
func (t *entryTable) findIndex(target Cursor) (entries *[]entry, index int, isFound bool) {
	rangeIndex, tag := getRangeIndex(target.position), getTag(target.position)
	entries, tags := &t.ranges[rangeIndex], t.tags[rangeIndex]
	start := searchTags(tags, tag)
	// Few entries share a tag, unless a client has chosen their IDs.
	end := start + searchTagsNear(tags[start:], 0, int(tag)+1)
	index, isFound = sort.Find(end-start, func(offset int) int { return -(*entries)[start+offset].compareTo(target) })
	return entries, start + index, isFound
}

// searchTags returns the index of the first of tags that is not below tag. Tags are uniform, so it starts where that
// is likely to be, and usually reads one cache line where a binary search reads four.
func searchTags(tags []uint16, tag uint16) int {
	return searchTagsNear(tags, guessIndex(tags, tag), int(tag))
}

func guessIndex(tags []uint16, tag uint16) int { return len(tags) * int(tag) >> 16 }

// searchTagsNear is an exponential search from guess.
func searchTagsNear(tags []uint16, guess, tag int) int {
	low, high := guess, guess
	for step := 1; low > 0 && int(tags[low-1]) >= tag; step *= 2 {
		low, high = max(0, low-step), low-1
	}
	for step := 1; high < len(tags) && int(tags[high]) < tag; step *= 2 {
		low, high = high+1, min(len(tags), high+step)
	}
	return low + sort.Search(high-low, func(offset int) bool { return int(tags[low+offset]) >= tag })
}

func (e *entry) compareTo(target Cursor) int {
	if e.position != target.position {
		return cmp.Compare(e.position, target.position)
	}
	return strings.Compare(e.getKey(), target.key)
}

// sortRanges follows the calls of appendEntry, for the ranges in [start, end).
func (t *entryTable) sortRanges(start, end int) {
	for rangeIndex := start; rangeIndex < end; rangeIndex++ {
		entries := t.ranges[rangeIndex]
		slices.SortFunc(entries, func(a, b entry) int { return a.compareTo(Cursor{b.position, b.getKey()}) })
		t.tags[rangeIndex] = make([]uint16, len(entries))
		for index := range entries {
			t.tags[rangeIndex][index] = getTag(entries[index].position)
		}
	}
}

// findEntry returns the entry of key, or nil. The pointer is valid until the next insertion or deletion.
func (t *entryTable) findEntry(key string) *entry {
	if t.lastFound != nil && t.lastFound.getKey() == key {
		return t.lastFound
	}
	entries, index, isFound := t.findIndex(Cursor{location.Position(key), key})
	if !isFound {
		return nil
	}
	t.lastFound = &(*entries)[index]
	return t.lastFound
}

// setData stores the data of key, and returns its entry, which it inserts if there is none.
func (t *entryTable) setData(key string, data []byte) *entry {
	stored := t.findEntry(key)
	if stored == nil {
		position := location.Position(key)
		entries, index, _ := t.findIndex(Cursor{position, key})
		*entries = slices.Insert(*entries, index, entry{position: position, keyLength: uint16(len(key))})
		tags := &t.tags[getRangeIndex(position)]
		*tags, t.sizeBytes = slices.Insert(*tags, index, getTag(position)), t.sizeBytes+entryBytes
		stored, t.lastFound = &(*entries)[index], nil
	}
	t.sizeBytes += len(data) - len(stored.data)
	stored.data = string(data)
	return stored
}

// appendEntry adds an entry out of order. sortRanges must precede any lookup.
func (t *entryTable) appendEntry(added entry) {
	entries := &t.ranges[getRangeIndex(added.position)]
	*entries, t.sizeBytes = append(*entries, added), t.sizeBytes+entryBytes+len(added.data)
}

func (t *entryTable) deleteEntry(key string) {
	entries, index, _ := t.findIndex(Cursor{location.Position(key), key})
	tags := &t.tags[getRangeIndex((*entries)[index].position)]
	t.lastFound = nil
	*tags, t.sizeBytes = slices.Delete(*tags, index, index+1), t.sizeBytes-entryBytes-len((*entries)[index].data)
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
