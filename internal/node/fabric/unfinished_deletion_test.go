package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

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
