package archive

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// queuedTombstones uploads what release 0.4.0 has left in the node's queue. Unlike the home shard's record of such a deletion,
// it names the last change. Nothing adds to the queue.
type queuedTombstones struct {
	env      *host.Environment
	registry *Registry
}

// sendBatch continues a pass at the key start, or begins one if that is nil. A pass repeats until the queue is empty.
func (q queuedTombstones) sendBatch(start []byte) {
	tableStart, end := disk.TableUnarchivedTombstone.Bounds()
	isFirst := start == nil
	if isFirst {
		start = tableStart
	}
	var calls []*wire.ArchiveCall
	var next []byte
	q.env.Disk.Scan(start, end, func(key, value []byte) bool {
		name := disk.Decode[wire.ObjectName](value)
		call := q.registry.getSet(name.Residency).newCall(location.DocumentID(string(key[1:])))
		call.Name, call.Object = name, &wire.ArchiveObject{OwnerSite: q.env.Self.Site, Residency: name.Residency}
		calls, next = append(calls, call), append(append([]byte(nil), key...), 0)
		return len(calls) < tombstoneBatchSize
	})
	if len(calls) == 0 && isFirst {
		return
	}
	delay := tombstoneRetryDelay
	host.RunForEach(calls, func(call *wire.ArchiveCall, finish func()) {
		archivers := q.registry.getSet(call.Residency)
		if archivers.isBlocked() {
			finish()
			return
		}
		archivers.uploadObject(call, func(isStored bool) {
			if isStored {
				q.env.Disk.Delete(disk.TableUnarchivedTombstone.Key(location.DocumentKey(call.DocumentId)))
				delay = host.NextTurnDelay
			}
			finish()
		})
	}, func() { q.env.Clock.Schedule(delay, func() { q.sendBatch(next) }) })
}
