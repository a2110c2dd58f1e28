package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// ReadForwardingPointer returns the stored forwarding pointer of key, or nil.
func (c *Catalog) ReadForwardingPointer(key string) *wire.Record {
	value, found := c.pointers.Get(key)
	if !found {
		return nil
	}
	return disk.Decode[wire.Record](value)
}

// WriteForwardingPointer stores record as the forwarding pointer of key.
func (c *Catalog) WriteForwardingPointer(key string, record *wire.Record) {
	c.pointers.Set(key, disk.Encode(record))
}

// DeleteForwardingPointer deletes the forwarding pointer of key, if there is one.
func (c *Catalog) DeleteForwardingPointer(key string) { c.pointers.Delete(key) }

// ScanForwardingPointers visits the forwarding pointers from the key start in order, while visit returns true.
func (c *Catalog) ScanForwardingPointers(start string, visit func(key string, pointer *wire.Record) bool) {
	c.scanTable(Forwarding, start, func(key string, value []byte) bool { return visit(key, disk.Decode[wire.Record](value)) })
}
