package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

func TestSlowSuccessionOfChangesCostsFewFramesAndReachesEveryNode(t *testing.T) {
	const changeCount, changeInterval = 150, 200 * time.Millisecond
	cluster := createCluster(t, 40)
	cluster.RunFor(20 * time.Second)
	nodes, frameCount := cluster.ListLiveNodes(), 0
	cluster.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		if frame.ClusterUpdate.GetDigestLow() != 0 {
			frameCount++
		}
		return true
	}
	for index := range changeCount {
		source := nodes[index%len(nodes)]
		source.Do(func() { source.Links.State().MergeEntries(&wire.ClusterEntry{Key: fmt.Sprint("test/", index)}) })
		cluster.RunFor(changeInterval)
	}
	require.NoError(t, cluster.WaitUntil(8*time.Second, checkEachNode(nodes, func(node *overlaytest.Node) bool {
		return len(node.Links.State().ListEntries("test/")) == changeCount
	})))
	require.Less(t, float64(frameCount)/float64(changeCount*len(nodes)), 3.0)
}
