package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A replica that learns of its removal late may also have missed the deletion of its document. Its former peers
// cannot report that, because their forwarding pointers stay live. Only the home shard has the tombstone.

// HandleRemoval applies the record of a Removal message. A replica that has followed the move has already
// applied the end of its vote, so an ordinary move causes no read of the home shard.
func (r *Recovery) HandleRemoval(key string, record *wire.Record) {
	state := r.engine.Catalog().FindState(key)
	if state != nil && (r.engine.Catalog().IsRecovering(state) || location.IsVoter(location.FindMember(state.Record.Configuration, state.ReplicaId))) {
		r.applyLateRemoval(key, record)
	} else {
		r.engine.HandleRemoval(key, record)
	}
}

// applyLateRemoval removes the replica of key if the committed record excludes it, and then checks for a deletion.
func (r *Recovery) applyLateRemoval(key string, record *wire.Record) {
	if r.engine.HandleRemoval(key, record) && !record.Configuration.Deleted && !location.IsShardKey(key) {
		r.env.Disk.Set(disk.TableDeletionCheck.Key(key), disk.Encode(record.Configuration))
		r.eraseIfDeleted(key, record.Configuration, minRetryDelay)
	}
}

// resumeDeletionChecks repeats the reads of the home shard that the previous run has not finished.
func (r *Recovery) resumeDeletionChecks() {
	start, end := disk.TableDeletionCheck.Bounds()
	r.env.Disk.Scan(start, end, func(storedKey, value []byte) bool {
		key, known := string(storedKey[len(start):]), disk.Decode[wire.Configuration](value)
		r.env.Clock.AfterFunc(minRetryDelay, func() { r.eraseIfDeleted(key, known, minRetryDelay) })
		return true
	})
}

// eraseIfDeleted erases the released storage of key if the home shard has a tombstone, and repeats a failed read
// after retryDelay. It never removes a replica: one that was created meanwhile gets its own tombstone.
func (r *Recovery) eraseIfDeleted(key string, known *wire.Configuration, retryDelay time.Duration) {
	r.homeReader.readRecord(location.NewKnownConfiguration(key, known), func(registered *wire.Record, failure *wire.Error) {
		switch {
		case r.engine.Catalog().FindState(key) != nil:
		case failure != nil:
			r.env.Clock.AfterFunc(retryDelay, func() { r.eraseIfDeleted(key, known, min(2*retryDelay, maxRetryDelay)) })
			return
		case registered.GetConfiguration().GetDeleted():
			r.engine.HandleRemoval(key, registered)
		}
		r.env.Disk.Delete(disk.TableDeletionCheck.Key(key))
	})
}
