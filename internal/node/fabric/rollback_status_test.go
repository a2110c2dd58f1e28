package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestDocumentThatRollbacksHaveErasedIsListed(t *testing.T) {
	for name, isMoved := range map[string]bool{"created": false, "moved": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			images := map[*world.Node]world.Image{}
			for _, node := range c.Nodes() {
				images[node] = node.Disk.CopyImage()
			}
			c.appendEdits(0, 1, "first")
			if isMoved {
				c.moveDocument(targetSiteIndex)
			}
			c.RunFor(5 * time.Second)
			holders := c.listHolders()
			restartHolders := func(prepareDisk func(*world.Node)) {
				for _, node := range holders {
					node.Crash()
					prepareDisk(node)
				}
				for _, node := range holders {
					node.Start()
				}
				c.RunFor(30 * time.Second)
			}
			restartHolders(func(*world.Node) {})
			require.Zero(t, c.collectStatus().UnavailableSplits)

			restartHolders(func(node *world.Node) { node.Disk.RollBack(images[node]) })
			status := c.collectStatus()
			require.EqualValues(t, 1, status.UnreachableDocuments)
			require.Equal(t, documentID, status.Unavailable[0].GetDocumentId())
			require.Len(t, status.Unavailable[0].EmptiedNodes, len(holders))
		})
	}
}
