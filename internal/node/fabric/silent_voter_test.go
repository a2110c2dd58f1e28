package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/operations"
)

func TestCoVoterOfUnreachableNodeIsNotSafeToStop(t *testing.T) {
	for name, isFresh := range map[string]bool{"fresh census": true, "cached census": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			holders := c.listHolders()
			c.RunFor(time.Minute)
			require.True(t, findNodeStatus(c.collectStatus(), holders[1].Self.Name).SafeToStop)

			holders[0].Pause()
			status := runOperation(c, func(manager *operations.Manager, done func(*wire.ClusterStatus)) {
				manager.CollectStatus(isFresh, done)
			})
			require.Equal(t, operations.StateUnreachable, findNodeStatus(status, holders[0].Self.Name).State)
			for _, holder := range holders[1:] {
				require.False(t, findNodeStatus(status, holder.Self.Name).SafeToStop, holder.Self.Name)
			}
			for _, node := range c.getSiteNodes(holders[0].Index / nodesPerSite) {
				require.Equal(t, node != holders[0], findNodeStatus(status, node.Self.Name).SafeToStop, "nodes of one site share no group")
			}

			c.RunFor(15 * time.Minute)
			for _, node := range c.collectStatus().Nodes {
				require.Equal(t, node.Name != holders[0].Self.Name, node.SafeToStop, "%s after the repair", node.Name)
			}
		})
	}
}

func TestStatusCountsSplitsOfSilentlyFailedNode(t *testing.T) {
	c := newCluster(t)
	c.storeClosedDocuments(100)
	c.RunFor(time.Minute)
	c.Nodes()[0].Pause()
	first := c.collectStatus()
	require.EqualValues(t, 1, first.UnreachableNodes)
	c.RunFor(3 * time.Second)
	expectedCount := c.collectStatus().UnderReplicatedSplits
	require.Positive(t, expectedCount)
	var symptom error
	if first.UnderReplicatedSplits < expectedCount {
		symptom = fmt.Errorf("under_replicated_splits is %d, expected %d", first.UnderReplicatedSplits, expectedCount)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestSiteStatusDetectsSilentlyFailedCoVoter(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	holders := c.listHolders()
	c.RunFor(time.Minute)
	holders[0].Pause()
	status := runOperation(c, func(manager *operations.Manager, done func(*wire.ClusterStatus)) {
		manager.CollectSiteStatus(holders[1].Self.Site, true, func(status *wire.ClusterStatus, err error) {
			require.NoError(t, err)
			done(status)
		})
	})
	var symptom error
	if findNodeStatus(status, holders[1].Self.Name).SafeToStop {
		symptom = fmt.Errorf("%s is safe_to_stop while %s is paused", holders[1].Self.Name, holders[0].Self.Name)
	}
	knownbug.ExpectFailure(t, symptom)
}
