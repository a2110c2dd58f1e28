package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestReplicaThatMissedAMoveAndADeletionIsErasedAtItsReturn(t *testing.T) {
	crashWithoutHomeShard := func(restartCount int) func(*cluster, *world.Node) func() {
		return func(c *cluster, node *world.Node) func() {
			node.Crash()
			return func() {
				shardHolders := c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
				partition := c.Block(func(from, to *world.Node) bool {
					return slices.Contains(shardHolders, from) || slices.Contains(shardHolders, to)
				})
				node.Start()
				c.RunFor(time.Minute)
				require.Empty(c.t, listNames(c.listHolders()))
				for range restartCount {
					c.syncDisks([]*world.Node{node})
					node.Crash()
					node.Start()
					c.RunFor(10 * time.Second)
				}
				partition.Heal()
			}
		}
	}
	for name, startOutage := range map[string]func(*cluster, *world.Node) (endOutage func()){
		"crash": func(_ *cluster, node *world.Node) func() {
			node.Crash()
			return node.Start
		},
		"partition":                              func(c *cluster, node *world.Node) func() { return c.Isolate(node).Heal },
		"crash and unavailable home shard":       crashWithoutHomeShard(0),
		"restarts before the home shard answers": crashWithoutHomeShard(2),
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterForShardLoss(t)
			areas := c.listAreasWithoutShard()
			c.appendEdits(areas[0], 1, "a")
			c.RunFor(2 * time.Second)
			c.syncDisks(c.listHolders())
			endOutage := startOutage(c, c.listRankedReplicas()[1])
			c.moveDocument(areas[1])
			c.RunFor(2 * time.Second)
			require.Nil(t, c.submitRequest(areas[1], newDeleteRequest()).Error)
			c.RunFor(2 * time.Minute)
			endOutage()
			c.RunFor(time.Minute)
			require.Empty(t, listNames(c.listHolders()))
			require.Empty(t, c.listUnerasedNodes())
		})
	}
}
