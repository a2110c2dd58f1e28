package replication

import (
	"math"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A retained copy is the applied entries of a removed replica, which a later Import of the group continues. It has
// no replica ID, term or vote, and answers nothing, so the new replica is created as any other is (I7).
// Discarding one is always safe. model/retained_copy.pml checks the rules for its reuse.

// retainOrRelease takes the storage of a replica that configuration has removed. replica is nil unless it was loaded.
func (e *Engine) retainOrRelease(key string, state *wire.ReplicaState, replica *Replica, configuration *wire.Configuration) {
	id, historyID := storageID(state.StorageId), location.GetHistoryID(state.Record.Configuration)
	// The orphanCollector would miss storage that stops being a replica during its pass.
	if configuration.Deleted || !location.IsCopyHolder(configuration, e.env.Self.Name) ||
		historyID != location.GetHistoryID(configuration) || e.orphans.phase == orphansBeingErased {
		e.releaseStorage(key, id)
		return
	}
	retained := &wire.RetainedCopy{
		StorageId: state.StorageId, HistoryId: historyID, TruncatedIndex: getFirstIndex(state) - 1, LastIndex: state.Commit,
		SparseIndex: state.TruncatedIndex, ControlIndexes: state.ControlIndexes,
	}
	if replica != nil {
		retained.LastIndex = replica.log.Applied().Index
	}
	e.DiscardCopy(key)
	// The next replica will have the same storage ID.
	e.tails.forgetTail(state)
	logStore{e.env.Disk, id}.deleteEntries(retained.LastIndex+1, math.MaxUint64)
	e.copies.Set(key, disk.Encode(retained))
}

// takeCopy returns the retained copy of key, or nil. The caller becomes responsible for its storage.
func (e *Engine) takeCopy(key string) *wire.RetainedCopy {
	value, found := e.copies.Get(key)
	if !found {
		return nil
	}
	e.copies.Delete(key)
	return disk.Decode[wire.RetainedCopy](value)
}

// InspectCopy runs inspect on the values of the retained copy of key, if there is one. Damage ends that early.
func (e *Engine) InspectCopy(key string, inspect func(Values)) {
	if value, found := e.copies.Get(key); found {
		id := storageID(disk.Decode[wire.RetainedCopy](value).StorageId)
		id.catchDamage(func() { inspect(Values{store: e.env.Disk, id: id}) })
	}
}

// DiscardCopy deletes the retained copy of key, if there is one.
func (e *Engine) DiscardCopy(key string) {
	if retained := e.takeCopy(key); retained != nil {
		e.releaseStorage(key, storageID(retained.StorageId))
	}
}

// ScanCopies visits the retained copies after afterKey until visit returns false. visit does not write to the store.
func (e *Engine) ScanCopies(afterKey string, visit func(key string, retained *wire.RetainedCopy) bool) {
	_, end := disk.TableRetainedCopy.Bounds()
	e.env.Disk.Scan(disk.TableRetainedCopy.Key(afterKey+"\x00"), end, func(storeKey, value []byte) bool {
		return visit(string(storeKey[1:]), disk.Decode[wire.RetainedCopy](value))
	})
}

// discardDamagedCopies must be committed together with the acknowledgement of ranges.
func (e *Engine) discardDamagedCopies(ranges []disk.KeyRange) {
	var keys []string
	e.ScanCopies("", func(key string, retained *wire.RetainedCopy) bool {
		if slices.ContainsFunc(ranges, storageID(retained.StorageId).getRange().Overlaps) {
			keys = append(keys, key)
		}
		return true
	})
	for _, key := range keys {
		e.DiscardCopy(key)
	}
}

// announceTruncation frees the disk space of the copies, whose entries a snapshot has replaced.
func (r *Replica) announceTruncation() {
	if !r.IsLeader() {
		return
	}
	for _, holder := range r.Configuration().CopyHolders {
		r.engine.links.GetPeer(holder).Send(&wire.Message{Key: r.key, Body: &wire.Message_Removal{Removal: &wire.Removal{DiscardsCopy: true}}})
	}
}
