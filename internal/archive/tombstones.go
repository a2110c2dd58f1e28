package archive

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	tombstoneBatchSize  = 32
	tombstoneRetryDelay = 5 * time.Second
)

// tombstoneQueue keeps the deletions that the archive lacks in the node's store. A deleted document has no log that could
// hold a duty, so each node that erases a replica uploads the tombstone.
type tombstoneQueue struct {
	env       *host.Environment
	registry  *Registry
	timer     *host.Timer
	isSending bool
}

func newTombstoneQueue(env *host.Environment, registry *Registry) *tombstoneQueue {
	q := &tombstoneQueue{env: env, registry: registry}
	q.timer = env.Clock.AfterFunc(tombstoneRetryDelay, q.sendBatch)
	return q
}

func (q *tombstoneQueue) newName(configuration *wire.Configuration) *wire.ObjectName {
	return &wire.ObjectName{
		Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, Generation: configuration.Generation, HistoryId: location.GetHistoryID(configuration),
		TimeMs: q.env.Clock.AgreedTime().UnixMilli(), Residency: configuration.Residency,
	}
}

func (q *tombstoneQueue) addTombstone(key string, name *wire.ObjectName) {
	if _, isQueued := q.env.Disk.Get(disk.TableUnarchivedTombstone.Key(key)); !isQueued {
		q.env.Disk.Set(disk.TableUnarchivedTombstone.Key(key), disk.Encode(name))
		q.timer.RunWithin(host.NextTurnDelay)
	}
}

func (q *tombstoneQueue) sendBatch() {
	if q.isSending {
		return
	}
	if q.registry.isEveryArchiveBlocked() && q.hasTombstone() {
		q.timer.RunWithin(tombstoneRetryDelay)
		return
	}
	var calls []*wire.ArchiveCall
	start, end := disk.TableUnarchivedTombstone.Bounds()
	q.env.Disk.Scan(start, end, func(key, value []byte) bool {
		name := disk.Decode[wire.ObjectName](value)
		if archivers := q.registry.getSet(name.Residency); archivers.isBlocked() {
			q.timer.RunWithin(tombstoneRetryDelay)
		} else {
			call := archivers.newCall(location.DocumentID(string(key[1:])))
			call.Name, call.Object = name, &wire.ArchiveObject{OwnerSite: q.env.Self.Site}
			calls = append(calls, call)
		}
		return len(calls) < tombstoneBatchSize
	})
	if len(calls) == 0 {
		return
	}
	q.isSending = true
	host.RunForEach(calls, func(call *wire.ArchiveCall, finish func()) {
		q.registry.getSet(call.Residency).uploadObject(call, func(isStored bool) {
			if isStored {
				q.env.Disk.Delete(disk.TableUnarchivedTombstone.Key(location.DocumentKey(call.DocumentId)))
			}
			finish()
		})
	}, func() {
		q.isSending = false
		q.timer.RunWithin(host.NextTurnDelay)
	})
}

func (q *tombstoneQueue) hasTombstone() (isFound bool) {
	start, end := disk.TableUnarchivedTombstone.Bounds()
	q.env.Disk.Scan(start, end, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}
