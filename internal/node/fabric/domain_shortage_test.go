package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// startWithFifthSiteDown returns a cluster of five sites whose document has a voter in each.
func startWithFifthSiteDown(t *testing.T) *cluster {
	c := newSizedCluster(t, 5, 5)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	require.Len(t, c.listHolders(), 5)
	for _, node := range c.getSiteNodes(4) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	return c
}

func (c *cluster) findSiteHolder(siteIndex int) *world.Node {
	holders := c.listHolders()
	return holders[slices.IndexFunc(holders, func(node *world.Node) bool { return c.GetSiteIndex(node) == siteIndex })]
}

func restartOnEmptyDisk(wiped *world.Node) {
	wiped.Crash()
	wiped.Disk.Wipe()
	wiped.Start()
}

// requireSettledVoters checks that the document has expectedCount voters after 2 minutes, each with a running replica.
func (c *cluster) requireSettledVoters(expectedCount int) {
	c.t.Helper()
	c.RunFor(2 * time.Minute)
	require.Equal(c.t, expectedCount, len(c.listHolders()))
	require.Equal(c.t, expectedCount, location.CountVoters(c.locateRecord(0).Configuration))
}

func TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	for _, siteIndex := range []int{1, 2, 0} {
		restartOnEmptyDisk(c.findSiteHolder(siteIndex))
		c.requireSettledVoters(4)
	}
	c.moveDocument(3)
	require.Len(t, c.appendEdits(0, 2, "b")[0].StoredAt, 3)

	c.addSite()
	c.requireSettledVoters(5)
	require.Equal(t, []string{"a", "b"}, c.readEdits(5, 0))
}

func TestEmptyDiskIsRefilledWhileTheFifthFailureDomainIsDown(t *testing.T) {
	c := startWithFifthSiteDown(t)
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.RunFor(2 * time.Minute)
	require.Equal(t, 5, location.CountVoters(c.locateRecord(0).Configuration), "a voter that may return was dropped")
	var symptom error
	if len(c.listHolders()) < 4 {
		symptom = errors.New("the site of the wiped node has no replica after 2 minutes")
	}
	c.appendEdits(0, 2, "b")
	for _, node := range c.getSiteNodes(4) {
		node.Start()
	}
	c.requireSettledVoters(5)
	require.Equal(t, []string{"a", "b"}, c.readEdits(4, 0))
	knownbug.ExpectFailure(t, symptom)
}

func TestDownVoterIsReplacedWithinItsSiteWhileAFifthFailureDomainIsMissing(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	for _, siteIndex := range []int{1, 2} {
		c.findSiteHolder(siteIndex).Crash()
		c.requireSettledVoters(4)
	}
	c.appendEdits(0, 2, "b")
	require.Equal(t, []string{"a", "b"}, c.readEdits(3, 0))
}

func TestFiveVotersThatMayReturnAreNotReplacedByFour(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.findSiteHolder(1).Crash()
	c.RunFor(2 * time.Minute)
	require.Equal(t, 5, location.CountVoters(c.locateRecord(0).Configuration))
}

func TestDocumentWithFourVotersIsRevivedAfterLosingTwo(t *testing.T) {
	c := startWithFifthSiteDown(t)
	c.declareNodesLost(c.getSiteNodes(4))
	restartOnEmptyDisk(c.findSiteHolder(1))
	c.requireSettledVoters(4)
	lost := []*world.Node{c.findSiteHolder(1), c.findSiteHolder(2)}
	lost[0].Crash()
	c.appendEdits(0, 2, "b")
	lost[1].Crash()
	c.reviveDocument(lost)
	require.Equal(t, []string{"a", "b"}, c.readEdits(0, 0))
}

func TestHomeShardIsRefilledWhileTheFifthFailureDomainIsDown(t *testing.T) {
	c, key := startWithFifthSiteDown(t), location.ShardKey(0)
	holdsShard := func(node *world.Node) bool { return getFabric(node).Engine().Catalog().FindState(key) != nil }
	siteNodes := c.getSiteNodes(1)
	restartOnEmptyDisk(siteNodes[slices.IndexFunc(siteNodes, holdsShard)])
	c.RunFor(2 * time.Minute)
	var symptom error
	if !slices.ContainsFunc(siteNodes, holdsShard) {
		symptom = errors.New("the site of the wiped node has no replica of the home shard after 2 minutes")
	}
	knownbug.ExpectFailure(t, symptom)
}
