package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestDeletionBeforeAShardRevivalErasesTheDocumentAtFormerHolders(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	c.prepareShardRollback()()
	require.Nil(t, c.Submit(c.listHolders()[0], documentID, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	require.Len(t, c.listUnerasedNodes(), 3, "the first owner and its two followers")
	// After a restart the document has no owner, so each replica reads the tombstone from the revived shard.
	c.restartAllNodes()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	c.requireDeletedAtAllNodes()
	require.Empty(t, c.listUnerasedNodes())
}

// listUnerasedNodes returns the running nodes whose files may still hold bytes of a former replica of the document.
func (c *cluster) listUnerasedNodes() (names []string) {
	key := location.DocumentKey(documentID)
	for _, node := range c.Nodes() {
		_, hasReleased := node.Disk.Written().Get(disk.TableReleasedStorage.Key(key))
		_, hasCopy := node.Disk.Written().Get(disk.TableRetainedCopy.Key(key))
		if node.IsRunning() && (hasReleased || hasCopy) {
			names = append(names, node.Self.Name)
		}
	}
	return names
}

func TestDeletionOfALostDocumentErasesItAtEveryFormerHolder(t *testing.T) {
	for name, isRestored := range map[string]bool{"while it is lost": false, "after its restore": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			holders, _ := c.crashAllHolders()
			c.declareNodesLost(holders)
			if isRestored {
				require.Nil(t, c.submitRequest(5, newRestoreRequest(1, "a")).Error)
			}
			require.Len(t, c.listUnerasedNodes(), 3, "the first owner and its two followers")
			require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
			c.RunFor(10 * time.Second)
			require.Empty(t, c.listUnerasedNodes())
		})
	}
}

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

func TestReviveErasesADeletedDocumentWithoutAQuorum(t *testing.T) {
	for name, isDeletionMissed := range map[string]bool{"the survivor has the tombstone": false, "only a router has the tombstone": true} {
		t.Run(name, func(t *testing.T) {
			c, key := startClusterForShardLoss(t), location.DocumentKey(documentID)
			areas := c.listAreasWithoutShard()
			c.appendEdits(areas[0], 1, "old")
			c.RunFor(time.Minute)
			c.requireEditsAtAllNodes("old")
			holders, stopped := c.listHolders(), c.listShardHolders(location.HomeShardKey(key))
			if isDeletionMissed {
				stopped = append(stopped, holders[2])
			}
			// The owner erases nothing while the home shard is down.
			for _, node := range stopped {
				node.Crash()
			}
			require.Nil(t, c.Submit(c.getOperatorNode(), documentID, newDeleteRequest()).Error)
			c.RunFor(5 * time.Second)
			c.detachDisks(holders[:2])
			for _, node := range stopped {
				node.Start()
			}
			c.declareNodesLost(holders[:2])
			c.RunFor(20 * time.Second)

			require.Equal(t, wire.Condition_CONDITION_REVIVABLE, c.inspectGroup(key, false).Condition)
			c.RunFor(5 * time.Second)
			require.Len(t, c.listHolders(), 1)
			require.Equal(t, wire.Condition_CONDITION_INTACT, c.inspectGroup(key, true).Condition)
			c.RunFor(5 * time.Second)
			require.Empty(t, listNames(c.listHolders()))
			require.Equal(t, wire.Condition_CONDITION_INTACT, c.inspectGroup(key, false).Condition)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRead(areas[1], 0).Error.GetCode())
		})
	}
}
