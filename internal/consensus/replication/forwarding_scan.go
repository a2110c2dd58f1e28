package replication

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// ScanForwardingPointers visits the forwarding pointers from the key start in order, while visit returns true.
func (e *Engine) ScanForwardingPointers(start string, visit func(key string, pointer *wire.Record) bool) {
	_, end := disk.TableForwarding.Bounds()
	e.env.Disk.Scan(disk.TableForwarding.Key(start), end, func(key, value []byte) bool {
		return visit(string(key[1:]), disk.Decode[wire.Record](value))
	})
}
