package replication

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// orphanSliceSize storage IDs are listed in one turn.
	orphanSliceSize  = 64
	orphanSlicePause = 500 * time.Microsecond
)

// These hold the bounds of the damage in the catalog, until its orphans are erased.
var forgottenStartKey, forgottenEndKey = disk.TableNode.Key("forgotten-start"), disk.TableNode.Key("forgotten-end")

// orphanCollector handles the data of the replicas whose catalog entries were damaged. That data does not
// name its groups, so all of it is kept until every one of those replicas is identified and replaced.
type orphanCollector struct {
	engine *Engine
	phase  orphanPhase
	// forgotten includes every damaged range of the catalog.
	forgotten disk.KeyRange
	// candidates holds the IDs that have data, less those that were found in use.
	candidates map[storageID]bool
}

type orphanPhase uint8

const (
	orphansAbsent orphanPhase = iota
	orphansUnidentified
	orphansAwaitingRepair
	orphansBeingErased
)

func newOrphanCollector(e *Engine, damaged []disk.KeyRange) *orphanCollector {
	c, store := &orphanCollector{engine: e, candidates: map[storageID]bool{}}, e.env.Disk
	c.forgotten.Start, _ = store.Get(forgottenStartKey)
	c.forgotten.End, _ = store.Get(forgottenEndKey)
	for _, added := range damaged {
		if disk.ReplicaData.Contains(added) {
			continue
		}
		if c.forgotten.End != nil {
			added = added.Union(c.forgotten)
		}
		c.forgotten = added
		store.Set(forgottenStartKey, added.Start)
		store.Set(forgottenEndKey, added.End)
	}
	if c.forgotten.End != nil {
		c.phase = orphansUnidentified
	}
	return c
}

// GetForgottenRange reports whether the catalog was damaged. The keys of the replicas that it has
// forgotten are then above afterKey and below endKey.
func (e *Engine) GetForgottenRange() (afterKey, endKey string, hasDamage bool) {
	if e.orphans.phase != orphansUnidentified {
		return "", "", false
	}
	startKey := toGroupKeyBound(e.orphans.forgotten.Start)
	return startKey[:max(0, len(startKey)-1)], toGroupKeyBound(e.orphans.forgotten.End), true
}

// toGroupKeyBound converts a bound on the store's keys to one on the group keys of TableReplicaState.
func toGroupKeyBound(storeKey []byte) string {
	switch table := disk.Table(storeKey[0]); {
	case table < disk.TableReplicaState:
		return ""
	case table > disk.TableReplicaState:
		return "\xff\xff"
	default:
		return string(storeKey[1:])
	}
}

// QuarantineIfForgotten quarantines each member of the registered record that an earlier boot of this
// node has allocated, and of which the catalog has no trace.
func (e *Engine) QuarantineIfForgotten(key string, record *wire.Record) {
	configuration := record.Configuration
	for _, member := range configuration.Members {
		if configuration.Deleted || member.Node.Name != e.env.Self.Name || member.BootId == e.env.BootID {
			continue
		}
		forgotten := &wire.ReplicaState{ReplicaId: member.ReplicaId, Record: record}
		verdict := location.JudgeReplica(configuration, member.ReplicaId, e.newEvidence(key, e.catalog.FindRecord(key), location.SourcePeer))
		isDormant := e.catalog.FindDormant(key, configuration.GroupId) != nil
		if isDormant || e.catalog.FindState(key).GetReplicaId() == member.ReplicaId || verdict == location.VerdictErase ||
			e.quarantine.forbidsReplica(key, configuration.GroupId, member.ReplicaId) {
			continue
		}
		// The real storage ID is lost, and no data has this one.
		forgotten.StorageId = e.env.NewID()
		e.quarantine.storeReplica(key, forgotten)
	}
}

// EndSearchForForgotten reports that QuarantineIfForgotten has seen every registered record in the range.
func (e *Engine) EndSearchForForgotten() {
	e.orphans.phase = orphansAwaitingRepair
	e.discardDamagedData()
}

func (c *orphanCollector) eraseOrphans() {
	c.phase = orphansBeingErased
	c.listCandidates(disk.ReplicaData.Start)
}

// listCandidates adds the storage IDs from start on, one slice in each turn.
func (c *orphanCollector) listCandidates(start []byte) {
	e := c.engine
	// Further damage interrupts a slice, and is acknowledged before long.
	_ = host.CatchDamage(func() {
		for count := 0; start != nil && count < orphanSliceSize; count++ {
			var next []byte
			e.env.Disk.Scan(start, disk.ReplicaData.End, func(key, _ []byte) bool {
				id := storageID(binary.BigEndian.Uint64(key[1:]))
				c.candidates[id], next = true, id.getRange().End
				return false
			})
			start = next
		}
	})
	if start != nil {
		e.env.Clock.AfterFunc(orphanSlicePause, func() { c.listCandidates(start) })
		return
	}
	// An ID passes from a retained copy to an import, a replica and the quarantine, so checks in that order miss none.
	e.ScanCopies("", func(_ string, retained *wire.RetainedCopy) bool {
		delete(c.candidates, storageID(retained.StorageId))
		return true
	})
	c.excludeTable(disk.TableIncomplete)
	c.excludeTable(catalog.Unregistered.Table())
	e.catalog.NewSweep(1, c).RequestPass(0)
}

func (c *orphanCollector) excludeTable(table disk.Table) {
	start, end := table.Bounds()
	c.engine.env.Disk.Scan(start, end, func(key, _ []byte) bool {
		delete(c.candidates, storageID(binary.BigEndian.Uint64(key[1:])))
		return true
	})
}

// StartPass implements catalog.SweepHandler.
func (c *orphanCollector) StartPass() {}

// VisitReplica implements catalog.SweepHandler.
func (c *orphanCollector) VisitReplica(_ string, state *wire.ReplicaState, done func()) {
	delete(c.candidates, storageID(state.StorageId))
	done()
}

// EndPass implements catalog.SweepHandler. It erases the data, because its document may have been deleted.
func (c *orphanCollector) EndPass() {
	// A replica may have left the catalog during the pass.
	c.excludeTable(catalog.Unregistered.Table())
	for _, id := range slices.Sorted(maps.Keys(c.candidates)) {
		c.engine.env.Disk.EraseRange(id.getBounds())
	}
	c.engine.env.Disk.Delete(forgottenStartKey)
	c.engine.env.Disk.Delete(forgottenEndKey)
	c.candidates, c.phase = nil, orphansAbsent
	c.engine.discardDamagedData()
}
