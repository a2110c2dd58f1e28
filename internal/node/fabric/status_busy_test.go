package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestStatusTakesNoBusyNodeForUnreachable(t *testing.T) {
	const documentCount, backlogDuration, eventCost = 20, 48 * time.Second, 2 * time.Millisecond
	c := newCluster(t)
	c.storeClosedDocuments(documentCount)
	// Two of the three voters of each document have their census behind a backlog of repairs.
	busyNodes := slices.Concat(c.getSiteNodes(0), c.getSiteNodes(1))
	for _, node := range busyNodes {
		node.SetCPUSlowdown(1)
		node.Do(func() {
			for range backlogDuration / eventCost {
				getFabric(node).Operations().Env.Admission.Post(admission.Repair, func() { node.ChargeCPU(eventCost) })
			}
		})
	}
	var status *wire.ClusterStatus
	collector := c.getSiteNodes(2)[0]
	collector.Do(func() {
		getFabric(collector).Operations().CollectStatus(true, func(collected *wire.ClusterStatus) { status = collected })
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return status != nil }))
	require.Equal(t, []uint32{documentCount, 0, 0}, []uint32{status.Splits, status.UnreachableNodes, status.UnavailableSplits})
	require.True(t, status.Partial)
	require.Contains(t, fmt.Sprint(status.Problems), "too busy to count their splits")
	for _, node := range busyNodes {
		described := findNodeStatus(status, node.Self.Name)
		require.True(t, described.CensusLate)
		require.False(t, described.SafeToStop)
	}
}
