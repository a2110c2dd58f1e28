package listing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/host/admission"
)

func (c *cluster) setReadDelay(delay time.Duration) {
	for _, node := range c.Nodes() {
		node.Do(func() { node.Environment().Admission.SetClientDelay(admission.Read, delay) })
	}
}

func TestScanForEarlyDeletionsYieldsToRequestsForAtMostAMinute(t *testing.T) {
	for name, test := range map[string]struct {
		// initialDelay lasts until about 40 s after the start of the shard's ownership, and laterDelay from then on.
		initialDelay, laterDelay, timeout time.Duration
	}{
		"load ends":      {2 * time.Millisecond, 0, 6 * time.Second},
		"load lasts":     {2 * time.Millisecond, 2 * time.Millisecond, 30 * time.Second},
		"overload lasts": {admission.MaxDelay, admission.MaxDelay, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, shardIndex := startCluster(t, 1, true), shardIndexes[0]
			for range directory.DeletionScanCount { // The deletion is in the scan's second step.
				c.createInShard("a/", shardIndex)
			}
			documentID := c.createInShard("z/", shardIndex)
			c.deleteDocument(documentID)
			c.setReadDelay(test.initialDelay)
			owner := c.findShardOwner(shardIndex)
			owner.Do(func() {
				membership := testbed.GetFabric(owner).Membership()
				membership.RaiseClusterVersion(membership.ClusterID(), version.MaxCluster)
			})
			shard := testbed.GetFabric(owner).Engine().Find(location.ShardKey(shardIndex)).StateMachine().(*directory.Shard)
			hasSummary := func() bool { return shard.FindSummary(documentID) != nil }
			require.False(t, c.RunUntil(20*time.Second, hasSummary), "the scan ran while requests waited")
			c.setReadDelay(test.laterDelay)
			require.True(t, c.RunUntil(test.timeout, hasSummary), "the scan did not run")
			require.True(t, shard.FindSummary(documentID).Deleted)
			require.True(t, c.RunUntil(10*time.Second, func() bool { return shard.FindDeletionMark("feed") != nil }), "the scan did not end")
		})
	}
}
