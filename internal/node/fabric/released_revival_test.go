package fabric_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// reviveAsFirstRelease revives the group of key from node without a new generation.
func (c *cluster) reviveAsFirstRelease(node *world.Node, key string) {
	node.Do(func() {
		engine := getFabric(node).Engine()
		state := engine.Catalog().FindState(key)
		last, _ := engine.InspectLog(key, state)
		_, err := engine.Revive(key, &wire.Revive{
			GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId, LastTerm: last.Term, LastIndex: last.Index,
			Term: state.Term + 1000, NextReplicaId: state.Record.Configuration.NextReplicaId + location.ReplicaIDGap,
		})
		require.NoError(c.t, err)
	})
}

func TestRevivalByTheFirstReleaseSupersedesAConfigurationWithAHigherIndex(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(time.Second)
	survivor := c.listHolders()[0]
	survivorImage := survivor.Disk.CopyImage()
	for clientSeq := range uint64(30) {
		c.appendEdits(areas[0], clientSeq+2, "lost")
	}
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	holders := c.listHolders()
	for _, node := range append(holders, survivor) {
		node.Crash()
	}
	survivor.Disk.RollBack(survivorImage)
	survivor.Start()
	c.reviveAsFirstRelease(survivor, location.DocumentKey(documentID))
	c.RunFor(20 * time.Second)
	c.appendEdits(areas[0], 2, "b")

	for _, node := range holders {
		node.Start()
	}
	c.RunFor(20 * time.Second)
	for _, siteIndex := range areas[:2] {
		require.Equal(t, []string{"a", "b"}, c.readEdits(siteIndex, 0))
	}
}

// A replica that the revival had superseded was still stored at the upgrade, and its node announced its position.
func TestHomeShardRecoversBelowTheInheritedIndexOfAnEarlierTerm(t *testing.T) {
	c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	survivor := c.listShardHolders(shardKey)[0]
	c.reviveAsFirstRelease(survivor, shardKey)
	c.RunFor(time.Minute)
	const supersededIndex, supersededTerm = 5000, 2
	survivor.Do(func() {
		getFabric(survivor).Membership().MergeEntries(&wire.ClusterEntry{
			Key:   fmt.Sprintf("inherited-shard/%d", location.HomeShardIndex(shardKey)),
			Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, supersededIndex), supersededTerm),
		})
	})
	c.RunFor(time.Second)
	c.restartAllNodes()
	c.appendEdits(0, 1, "a")
}
