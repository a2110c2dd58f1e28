package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bugs/restarted-newer-document-loses-id.md
func TestNewerDocumentKeepsItsIDAfterARestartBeforeTheSecondRevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	older := c.missCreation(areas[0], "old")
	rollBack := c.prepareShardRollback()
	c.appendEdits(areas[1], 1, "new")
	c.RunFor(time.Minute)
	newerNodes := c.listHolders()
	rollBack()
	for _, node := range older.nodes {
		node.Crash()
	}
	older.mountDisks(3)
	for _, node := range newerNodes {
		node.Crash()
		node.Start()
	}
	c.RunFor(2 * time.Second)

	// The partition decides the race between the two registrations: the older group's arrives first.
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(newerNodes, from) != slices.Contains(newerNodes, to)
	})
	c.reviveHomeShard()
	c.RunFor(10 * time.Second)
	partition.Heal()
	c.RunFor(time.Minute)

	c.requireEditsAtAllNodes("new")
}
