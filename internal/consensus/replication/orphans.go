package replication

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// OrphanRetention is how long a node keeps the data of the replicas whose catalog entries were damaged.
// It cannot tell when those are repaired, because it no longer knows their groups.
const OrphanRetention = 7 * 24 * time.Hour

// orphanExpiryKey holds the Unix time, in seconds, at which the retention ends.
var orphanExpiryKey = disk.TableNode.Key("orphan-expiry")

// orphanCollector erases the storage that no catalog entry names, once the retention has ended.
type orphanCollector struct {
	engine      *Engine
	isRetaining bool
	// candidates holds the IDs that have data, less those that were found in use.
	candidates map[storageID]bool
}

func newOrphanCollector(e *Engine, hasNewOrphans bool) *orphanCollector {
	c, now := &orphanCollector{engine: e, candidates: map[storageID]bool{}}, e.env.Clock.WallTime()
	if hasNewOrphans {
		e.env.Disk.Set(orphanExpiryKey, binary.AppendVarint(nil, now.Add(OrphanRetention).Unix()))
	}
	var stored []byte
	if stored, c.isRetaining = e.env.Disk.Get(orphanExpiryKey); c.isRetaining {
		expiry, _ := binary.Varint(stored)
		e.env.Clock.AfterFunc(max(0, time.Unix(expiry, 0).Sub(now)), func() { c.listCandidates(disk.ReplicaData.Start) })
	}
	return c
}

// listCandidates adds the storage IDs from start on, one slice in each turn.
func (c *orphanCollector) listCandidates(start []byte) {
	e := c.engine
	for count := 0; start != nil && count < sweepSliceSize; count++ {
		from := start
		start = nil
		e.env.Disk.Scan(from, disk.ReplicaData.End, func(key, _ []byte) bool {
			id := storageID(binary.BigEndian.Uint64(key[1:]))
			c.candidates[id], start = true, id.getRange().End
			return false
		})
	}
	if start != nil {
		e.env.Clock.AfterFunc(sweepPause, func() { c.listCandidates(start) })
		return
	}
	// An ID passes from an import to a replica and then to the quarantine, so checks in that order miss none.
	c.excludeTable(disk.TableIncomplete)
	e.NewSweep(1, c).RequestPass(0)
}

func (c *orphanCollector) excludeTable(table disk.Table) {
	start, end := table.Bounds()
	c.engine.env.Disk.Scan(start, end, func(key, _ []byte) bool {
		delete(c.candidates, storageID(binary.BigEndian.Uint64(key[1:])))
		return true
	})
}

// StartPass implements SweepHandler.
func (c *orphanCollector) StartPass() {}

// VisitReplica implements SweepHandler.
func (c *orphanCollector) VisitReplica(_ string, state *wire.ReplicaState, done func()) {
	delete(c.candidates, storageID(state.StorageId))
	done()
}

// EndPass implements SweepHandler. It erases the data, because its document may have been deleted.
func (c *orphanCollector) EndPass() {
	for _, id := range slices.Sorted(maps.Keys(c.candidates)) {
		c.engine.env.Disk.EraseRange(id.getBounds())
	}
	c.engine.env.Disk.Delete(orphanExpiryKey)
	c.candidates, c.isRetaining = nil, false
	c.engine.discardDamagedFiles()
}
