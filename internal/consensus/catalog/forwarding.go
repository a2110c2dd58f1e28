package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxFilterScanCount bounds the pointers that a start reads for pointerFilter.
const maxFilterScanCount = 1 << 15

// pointerFilter spares most keys without a forwarding pointer a read, which would consult every table in level 0 of the store.
type pointerFilter struct {
	// hashes has the hash of each key below firstUnscannedKey that has a pointer. That key is empty if the scan was complete.
	hashes            map[uint32]struct{}
	firstUnscannedKey string
}

func (f *pointerFilter) addKey(key string) { f.hashes[uint32(location.Position(key))] = struct{}{} }

func (f *pointerFilter) mayContain(key string) bool {
	_, found := f.hashes[uint32(location.Position(key))]
	return found || f.firstUnscannedKey != "" && key >= f.firstUnscannedKey
}

func (c *Catalog) loadPointerFilter() {
	c.pointers.hashes = map[uint32]struct{}{}
	c.scanTable(Forwarding, "", func(key string, _ []byte) bool {
		if c.pointers.addKey(key); len(c.pointers.hashes) >= maxFilterScanCount {
			c.pointers.firstUnscannedKey = key
		}
		return c.pointers.firstUnscannedKey == ""
	})
}

// ReadForwardingPointer returns the stored forwarding pointer of key, or nil.
func (c *Catalog) ReadForwardingPointer(key string) *wire.Record {
	if !c.pointers.mayContain(key) {
		return nil
	}
	value, found := c.env.Disk.Get(Forwarding.Table().Key(key))
	if !found {
		return nil
	}
	return disk.Decode[wire.Record](value)
}

// WriteForwardingPointer stores record as the forwarding pointer of key.
func (c *Catalog) WriteForwardingPointer(key string, record *wire.Record) {
	c.pointers.addKey(key)
	c.env.Disk.Set(Forwarding.Table().Key(key), disk.Encode(record))
}

// DeleteForwardingPointer deletes the forwarding pointer of key, if there is one.
func (c *Catalog) DeleteForwardingPointer(key string) { c.env.Disk.Delete(Forwarding.Table().Key(key)) }

// ScanForwardingPointers visits the forwarding pointers from the key start in order, while visit returns true.
func (c *Catalog) ScanForwardingPointers(start string, visit func(key string, pointer *wire.Record) bool) {
	c.scanTable(Forwarding, start, func(key string, value []byte) bool { return visit(key, disk.Decode[wire.Record](value)) })
}
