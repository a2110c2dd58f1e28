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
	archivers *archiverSet
	timer     *host.Timer
	isSending bool
}

func newTombstoneQueue(env *host.Environment, archivers *archiverSet) *tombstoneQueue {
	q := &tombstoneQueue{env: env, archivers: archivers}
	q.timer = env.Clock.AfterFunc(tombstoneRetryDelay, q.sendBatch)
	return q
}

func (q *tombstoneQueue) newName(configuration *wire.Configuration) *wire.ObjectName {
	return &wire.ObjectName{
		Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, Generation: configuration.Generation, HistoryId: location.GetHistoryID(configuration),
		TimeMs: q.env.Clock.WallTime().UnixMilli(),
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
	var calls []*wire.ArchiveCall
	start, end := disk.TableUnarchivedTombstone.Bounds()
	q.env.Disk.Scan(start, end, func(key, value []byte) bool {
		calls = append(calls, &wire.ArchiveCall{
			DocumentId: location.DocumentID(string(key[1:])), Name: disk.Decode[wire.ObjectName](value), Object: &wire.ArchiveObject{OwnerSite: q.env.Self.Site},
		})
		return len(calls) < tombstoneBatchSize
	})
	if len(calls) == 0 {
		return
	}
	if q.archivers.isDown || len(q.archivers.archivers) == 0 {
		q.timer.RunWithin(tombstoneRetryDelay)
		return
	}
	q.isSending = true
	host.RunForEach(calls, func(call *wire.ArchiveCall, finish func()) {
		q.archivers.uploadObject(call, func(isStored bool) {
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
