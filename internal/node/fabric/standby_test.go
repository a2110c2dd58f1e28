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

// pauseAndReport pauses the owner, and reports that to the follower as a typist does, 120 ms later.
func (c *cluster) pauseAndReport(holders []*world.Node) {
	const silence = 120 * time.Millisecond
	holders[0].Pause()
	c.RunFor(silence)
	holders[1].Do(func() {
		getFabric(holders[1]).Standbys().HandleClientReport(holders[0].Self.Site, holders[0].Self.Name, silence)
	})
}

func TestStandbyNodeWarnsOfAnIdleNodeThatStops(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	require.Empty(t, *warnings)
	holders[0].Pause()
	c.RunFor(1100 * time.Millisecond)
	require.Equal(t, []bool{false, true}, *warnings)
}

func TestOneClientsReportWarnsTheOthersAndTheVoters(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	c.pauseAndReport(holders)
	c.RunFor(160 * time.Millisecond)
	require.Equal(t, []bool{false, true}, *warnings)
	require.True(t, getFabric(holders[2]).Links().GetPeer(holders[0].Self).IsSuspected(), "the other follower is ready to vote")
}

func TestStandbyNodeCallsNoStallAFailure(t *testing.T) {
	c := newCluster(t)
	holders, warnings := c.watchOwner()
	for range 20 {
		c.pauseAndReport(holders)
		c.RunFor(90 * time.Millisecond)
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
