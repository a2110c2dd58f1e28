package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host"
)

// maxFilterScanCount bounds the keys that a start reads for one SparseTable.
const maxFilterScanCount = 1 << 15

// SparseTable is a table of the store in which most keys of groups are absent. A filter in memory spares those a read, which
// would consult every table in level 0 of the store, and a tombstone. All writes to the table must pass through it.
type SparseTable struct {
	store *host.Disk
	table disk.Table
	// hashes has the hash of each key below firstUnscannedKey that has a value. That key is empty if the scan was complete.
	hashes            map[uint32]struct{}
	firstUnscannedKey string
}

// OpenSparseTable reads the filter of table from store.
func OpenSparseTable(store *host.Disk, table disk.Table) *SparseTable {
	t := &SparseTable{store: store, table: table, hashes: map[uint32]struct{}{}}
	start, end := table.Bounds()
	store.Scan(start, end, func(storeKey, _ []byte) bool {
		key := string(storeKey[1:])
		if t.addKey(key); len(t.hashes) >= maxFilterScanCount {
			t.firstUnscannedKey = key
		}
		return t.firstUnscannedKey == ""
	})
	return t
}

func (t *SparseTable) addKey(key string) { t.hashes[uint32(location.Position(key))] = struct{}{} }

func (t *SparseTable) mayContain(key string) bool {
	_, found := t.hashes[uint32(location.Position(key))]
	return found || t.firstUnscannedKey != "" && key >= t.firstUnscannedKey
}

// Get returns the value of key.
func (t *SparseTable) Get(key string) (value []byte, found bool) {
	if !t.mayContain(key) {
		return nil, false
	}
	return t.store.Get(t.table.Key(key))
}

// Set stores value for key.
func (t *SparseTable) Set(key string, value []byte) {
	t.addKey(key)
	t.store.Set(t.table.Key(key), value)
}

// Delete deletes the value of key, if there is one.
func (t *SparseTable) Delete(key string) {
	if t.mayContain(key) {
		t.store.Delete(t.table.Key(key))
	}
}
