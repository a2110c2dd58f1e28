package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/placement/repair"
)

func (c *cluster) takeCensus(node *world.Node) (census repair.Census) {
	isDone := false
	node.Do(func() { getFabric(node).TakeCensus(func(result repair.Census) { census, isDone = result, true }) })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone }))
	return census
}

func TestFollowerIsNeededWhileAnotherAwaitsItsState(t *testing.T) {
	for _, hasRestarted := range []bool{true, false} {
		t.Run(fmt.Sprint("hasRestarted=", hasRestarted), func(t *testing.T) {
			c, _ := startTransferCluster(t, 100<<10, 1, 1)
			replicas := c.listRankedReplicas()
			lagging, needed := replicas[1], replicas[2]
			partition := c.Isolate(lagging)
			c.appendEdits(0, 2, "second")
			snapshot := &wire.Snapshot{Seq: 2, Data: make([]byte, 3<<20)}
			require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
			c.RunFor(2 * time.Second)
			if hasRestarted {
				lagging.Crash()
				lagging.Start()
			}
			partition.Heal()

			// The transfer takes 30 s, and every other group has recovered after 15 s.
			c.RunFor(15 * time.Second)
			require.Equal(t, 1, c.takeCensus(needed).AtRiskGroups)
			require.Equal(t, 1, c.takeCensus(replicas[0]).UnderReplicatedSplits)
			require.Equal(t, hasRestarted, getFabric(lagging).Engine().CountReplicasBehind() > 0)
			c.RunFor(25 * time.Second)
			require.Zero(t, c.takeCensus(needed).AtRiskGroups)
			require.Zero(t, getFabric(lagging).Engine().CountReplicasBehind())
		})
	}
}

func TestStoppingOwnerHandsOverToAVoterThatHasTheState(t *testing.T) {
	c, _ := startTransferCluster(t, 100<<10, 1, 1)
	replicas := c.listRankedReplicas()
	partition := c.Isolate(replicas[1])
	c.appendEdits(0, 2, "second")
	snapshot := &wire.Snapshot{Seq: 2, Data: make([]byte, 3<<20)}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
	c.RunFor(2 * time.Second)
	partition.Heal()
	c.RunFor(5 * time.Second)

	replicas[0].Do(getFabric(replicas[0]).HandOver)
	c.RunFor(5 * time.Second)
	replica := getFabric(replicas[2]).Engine().Find(location.DocumentKey(documentID))
	require.True(t, replica.IsOwner())
	require.Positive(t, c.takeCensus(replicas[0]).AtRiskGroups)
}
