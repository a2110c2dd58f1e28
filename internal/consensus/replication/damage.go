package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// This file finds the replicas that damage in the store concerns, and quarantine.go keeps them.
//
// Damage in a replica's log or values is confined to that replica. Damage in the catalog ends the boot
// instead, because the engine no longer knows which replicas it had, and only a new boot is sure not to
// create one of them again without its votes (I7). To the next boot those keys are as on a wiped disk.

func (id storageID) getRange() disk.KeyRange {
	start, end := id.getBounds()
	return disk.KeyRange{Start: start, End: end}
}

// catchDamage runs operation, and returns false if damage in the storage with id has interrupted it.
func (id storageID) catchDamage(operation func()) bool {
	damage := host.CatchDamage(operation)
	if damage != nil && (!disk.ReplicaData.Contains(damage.Range) || !damage.Range.Overlaps(id.getRange())) {
		panic(damage)
	}
	return damage == nil
}

// TryRead runs an operation that may read the replica's log or values, and reports whether it completed.
// Damage interrupts the operation and may leave the state machine inconsistent. TryRead therefore runs no
// later operation, and the replica is quarantined before the turn ends. Every use of the state machine
// that yields an answer must go through TryRead. A damaged read outside of it ends the boot.
func (r *Replica) TryRead(operation func()) bool {
	r.MarkBusy(fullIdleTimeout)
	if !r.isDamaged && !r.getLogStore().id.catchDamage(operation) {
		r.isDamaged = true
		r.engine.scheduleQuarantine(r.key, r.getLogStore().id)
	}
	return !r.isDamaged
}

// scheduleQuarantine leaves the replica in place for the callers that are still using it.
func (e *Engine) scheduleQuarantine(key string, id storageID) {
	e.env.Clock.AfterFunc(0, func() { e.quarantine.addReplica(key, id) })
}

// damageScan matches the store's damaged ranges with the replicas, closed ones included.
type damageScan struct {
	engine *Engine
	sweep  *catalog.Sweep
	// current holds the ranges of the running pass, and acknowledged those of the earlier passes of this boot.
	current, acknowledged []disk.KeyRange
}

// openCatalog also handles the damaged ranges that an earlier boot left, before anything else uses the catalog.
func (e *Engine) openCatalog() {
	ranges := e.env.Disk.ListDamage()
	if len(ranges) > 0 {
		// If a read below finds further damage, the boot ends and this write is not committed.
		e.env.Disk.AcknowledgeDamage(len(ranges))
	}
	e.catalog = catalog.Open(e.env, e.links)
	e.copies = catalog.OpenSparseTable(e.env.Disk, disk.TableRetainedCopy)
	e.damage = damageScan{engine: e, acknowledged: slices.Clone(ranges)}
	e.damage.sweep = e.catalog.NewSweep(1, &e.damage)
	e.unregistered = newUnregisteredReplicas(e)
	e.quarantine = newQuarantine(e)
	e.orphans = newOrphanCollector(e, ranges)
	e.discardDamagedData()
	if len(ranges) == 0 {
		return
	}
	e.discardDamagedCopies(ranges)
	e.unregistered.quarantineDamaged(ranges)
	var keys []string
	e.catalog.ScanStates("", func(key string, state *wire.ReplicaState) bool {
		if slices.ContainsFunc(ranges, storageID(state.StorageId).getRange().Overlaps) {
			keys = append(keys, key)
		}
		return true
	})
	for _, key := range keys {
		e.quarantine.addReplica(key, storageID(e.catalog.FindState(key).StorageId))
	}
}

func findCatalogDamage(ranges []disk.KeyRange) *host.DamageError {
	for _, damaged := range ranges {
		if !disk.ReplicaData.Contains(damaged) {
			return &host.DamageError{Range: damaged}
		}
	}
	return nil
}

// checkStore runs in each turn, because the scrub and compactions find damage that no read has met.
func (s *damageScan) checkStore() {
	ranges := s.engine.env.Disk.ListDamage()
	if damage := findCatalogDamage(ranges); damage != nil {
		panic(damage)
	}
	if len(ranges) > 0 && s.current == nil {
		s.current = ranges
		s.sweep.RequestPass(0)
	}
}

// StartPass implements catalog.SweepHandler.
func (s *damageScan) StartPass() {}

// VisitReplica implements catalog.SweepHandler.
func (s *damageScan) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	if id := storageID(state.StorageId); slices.ContainsFunc(s.current, id.getRange().Overlaps) {
		s.engine.quarantine.addReplica(key, id)
	}
	done()
}

// EndPass implements catalog.SweepHandler.
func (s *damageScan) EndPass() {
	s.engine.env.Disk.AcknowledgeDamage(len(s.current))
	s.engine.discardDamagedCopies(s.current)
	s.engine.unregistered.quarantineDamaged(s.current)
	s.acknowledged, s.current = append(s.acknowledged, s.current...), nil
	s.engine.discardDamagedData()
}

// isDamaged reports whether the import may have lost a pair. No pass visits an import.
func (i *Import) isDamaged() bool {
	ranges := slices.Concat(i.engine.damage.acknowledged[i.earlierDamageCount:], i.engine.env.Disk.ListDamage())
	return slices.ContainsFunc(ranges, i.id.getRange().Overlaps)
}

// discardDamagedData erases the orphans, and then the store's copies of the damaged ranges, once no replica can need them.
func (e *Engine) discardDamagedData() {
	e.env.Disk.AfterSync(func() {
		switch {
		case e.catalog.GetCounts().Quarantined > 0:
		case e.orphans.phase == orphansAwaitingRepair:
			e.orphans.eraseOrphans()
		case e.orphans.phase == orphansAbsent:
			e.env.Disk.DiscardDamagedFiles()
		}
	})
}
