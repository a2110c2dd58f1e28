package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The runbook "Return the original disks" relies on this before it replaces the next disk.
func TestSafeToStopShowsTheEndOfARefillWhileAFailureDomainIsMissing(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, replicaCount: 5, transferBytesPerSecond: 64 << 10}, 5, farRTT)
	const editCount = 64
	edits := c.fillDocument(editCount, 64<<10)
	for _, node := range c.getSiteNodes(4) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(c.getSiteNodes(4))
	nextNode := c.findSiteHolder(2)
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.RunFor(15 * time.Second)

	startedAt := c.Now()
	for status := c.collectStatus(); !findNodeStatus(status, nextNode.Self.Name).SafeToStop; status = c.collectStatus() {
		require.Less(t, c.Now()-startedAt, 5*time.Minute, "the refill did not end")
		c.RunFor(time.Second)
	}
	require.Greater(t, c.Now()-startedAt, 30*time.Second, "safe_to_stop was true before the refill could have ended")

	restartOnEmptyDisk(nextNode)
	c.RunFor(10 * time.Second)
	c.appendEdits(0, editCount+1, "last")
	require.Equal(t, []string{edits[editCount-1], "last"}, c.readEdits(0, editCount-1))
}
