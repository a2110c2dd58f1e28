package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// watchOwner has a follower of the document watch its owner, and returns whether each warning is of a failure.
func (c *cluster) watchOwner() (holders []*world.Node, warnings *[]bool) {
	c.appendEdits(0, 1, "first")
	c.RunFor(time.Second)
	holders, warnings = c.listHolders(), new([]bool)
	holders[1].Do(func() {
		watcher := getFabric(holders[1]).Standbys()
		watcher.OnWarning = func(_, _ string, hasFailed bool) { *warnings = append(*warnings, hasFailed) }
		watcher.SetWatched(holders[0].Self.Site, "unknown", true)
		watcher.SetWatched(holders[0].Self.Site, holders[0].Self.Name, true)
	})
	c.RunFor(5 * time.Second)
	return holders, warnings
}

func TestStandbyNodeWarnsOfAnIdleNodeThatStops(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	require.Empty(t, *warnings)
	holders[0].Pause()
	c.RunFor(350 * time.Millisecond)
	require.Equal(t, []bool{false, true}, *warnings)
	require.True(t, getFabric(holders[2]).Links().GetPeer(holders[0].Self).IsSuspected(), "the other follower is ready to vote")
}

func TestStandbyNodeCallsNoStallAFailure(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	for range 20 {
		holders[0].Pause()
		c.RunFor(210 * time.Millisecond)
		holders[0].Resume()
		c.RunFor(1007 * time.Millisecond)
	}
	require.NotContains(t, *warnings, true)
}

func TestUnwatchedNodeCausesNoWarning(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	holders[1].Do(func() { getFabric(holders[1]).Standbys().SetWatched(holders[0].Self.Site, holders[0].Self.Name, false) })
	holders[0].Pause()
	c.RunFor(5 * time.Second)
	require.Empty(t, *warnings)
}
