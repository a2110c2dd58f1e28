package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

func TestLateSeedOnAnotherRingIsFound(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 7, overlay.Config{})
	seeds := cluster.Config.Seeds
	cluster.Config.Seeds = seeds[:2]
	cluster.StartSites(0, 2, 1)
	// Only these nodes list the seeds of both rings, and they join through the two that are running.
	cluster.Config.Seeds = seeds
	cluster.StartSites(3, 5, 1)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	cluster.RunFor(time.Minute)

	cluster.Config.Seeds = seeds[2:]
	cluster.StartNode(2)
	cluster.StartSites(5, 7, 1)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}

func TestReplacementOfSeedOnAnotherRingIsFound(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 7, overlay.Config{})
	cluster.Config.Seeds = cluster.Config.Seeds[:1]
	cluster.StartSites(0, 4, 1)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	seed := cluster.Sites[0][0]
	address := seed.Self.Address
	seed.Crash()
	seed.Reconfigure(func(self *wire.Node) { self.Address = "unused" })
	cluster.RunFor(time.Minute)

	// The replacement has another name, so it refuses the redials of the link to the crashed seed.
	replacement := cluster.StartNode(4)
	replacement.Crash()
	replacement.Reconfigure(func(self *wire.Node) { self.Address = address })
	replacement.Start()
	cluster.StartSites(5, 7, 1)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}
