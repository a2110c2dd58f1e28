package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// logUncommittedCreation cuts off the home shard's owner, which logs the creation of a group that is prepared in area.
// It returns that owner and the group's nodes, all crashed.
func (c *cluster) logUncommittedCreation(area int) (survivor *world.Node, members []*world.Node) {
	key := location.DocumentKey(documentID)
	shardKey := location.HomeShardKey(key)
	c.readListing()
	holders := c.listShardHolders(shardKey)
	survivor = holders[slices.IndexFunc(holders, func(node *world.Node) bool { return getFabric(node).Engine().Load(shardKey).IsOwner() })]
	var configured []*wire.Member
	for index := range 3 {
		node := c.Nodes()[(area+index)*nodesPerSite]
		members = append(members, node)
		configured = append(configured, &wire.Member{ReplicaId: uint64(index + 1), Node: node.Self, BootId: node.Environment().BootID})
	}
	group := &wire.KeyedRecord{Key: key, Record: location.NewRecord(1<<40, configured)}
	for _, node := range members {
		node.Do(func() { require.NoError(c.t, getFabric(node).Engine().Prepare(group)) })
	}
	partition := c.Isolate(survivor)
	survivor.Do(func() {
		shard := getFabric(survivor).Engine().Load(shardKey).StateMachine().(*directory.Shard)
		shard.Write(&wire.ShardCommand{Create: group}, func(*wire.Response) {})
	})
	c.RunFor(100 * time.Millisecond)
	c.syncDisks(append(slices.Clone(members), survivor))
	for _, node := range append(slices.Clone(members), survivor) {
		node.Crash()
	}
	partition.Heal()
	return survivor, members
}

// reviveShardFrom empties the disks of the home shard's other voters, and returns when the revival is complete.
func (c *cluster) reviveShardFrom(survivor *world.Node, voters []*world.Node) {
	for _, node := range voters {
		if node != survivor {
			node.Crash()
			node.Disk.Wipe()
		}
	}
	for _, node := range voters {
		node.Start()
	}
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	require.Empty(c.t, c.getListingGap())
}

func TestOverwrittenCreationDoesNotDisplaceADocumentAtARevival(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas, voters := c.listAreasWithoutShard(), c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	survivor, members := c.logUncommittedCreation(areas[0])
	c.appendEdits(areas[1], 1, "acknowledged")
	for _, node := range members {
		node.Start()
	}
	c.reviveShardFrom(survivor, voters)
	c.RunFor(time.Minute)
	require.Empty(t, c.listUnregisteredHolders())
	require.Equal(t, []string{"acknowledged"}, c.readEdits(areas[0], 0))
}

func TestDocumentWhoseCreationTheSurvivorOnlyLoggedIsReportedAsLost(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas, voters := c.listAreasWithoutShard(), c.listShardHolders(location.HomeShardKey(location.DocumentKey(documentID)))
	survivor, members := c.logUncommittedCreation(areas[1])
	c.declareNodesLost(members)
	c.reviveShardFrom(survivor, voters)
	require.Len(t, c.listHomeShard(), 1)
	require.True(t, c.submitRequest(areas[0], newAppendRequest(newAppend(1, "a"))).Error.GetIsDocumentLost())
}
