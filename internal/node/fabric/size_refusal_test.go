package fabric_test

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const largeDocumentBytes = 1 << 20

// startLargeRepair leaves each node spareBytes, and crashes a follower of a document of largeDocumentBytes.
func startLargeRepair(t *testing.T, spareBytes int64) (c *cluster, survivors []*world.Node, isRepaired func() bool) {
	c, _ = startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
	c.RunFor(5 * time.Second)
	for _, node := range c.Nodes() {
		node.Do(func() { getFabric(node).SetSpareDiskBytes(spareBytes) })
	}
	initialHolders := c.listRankedReplicas()
	initialHolders[1].Crash()
	survivors = slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return node == initialHolders[1] })
	return c, survivors, func() bool {
		return slices.ContainsFunc(c.listHolders(), func(node *world.Node) bool { return !slices.Contains(initialHolders, node) })
	}
}

// journal/bugs/transfers-overfill-node.md
func TestRefusedSizeAffectsNoOtherDocument(t *testing.T) {
	c, survivors, isRepaired := startLargeRepair(t, largeDocumentBytes/2)
	require.False(t, c.RunUntil(3*time.Minute, func() bool {
		return slices.ContainsFunc(survivors, func(node *world.Node) bool { return getFabric(node).Overlay().LocalNode().Full })
	}), "a node with spare disk space is full")
	require.False(t, isRepaired())
	require.Nil(t, c.Submit(survivors[0], "small", newAppendRequest(newAppend(1, "x"))).Error)

	distant := survivors[len(survivors)-1]
	distant.Do(func() { getFabric(distant).SetSpareDiskBytes(1 << 30) })
	require.True(t, c.RunUntil(2*time.Minute, isRepaired), "the owner has not chosen the only node with enough space")
}

func TestDocumentThatDoesNotFitTwiceIsRepaired(t *testing.T) {
	c, _, isRepaired := startLargeRepair(t, largeDocumentBytes*7/4)
	require.True(t, c.RunUntil(3*time.Minute, isRepaired))
}

func TestMoveUsesAnotherNodeOfItsSiteAfterARefusedSize(t *testing.T) {
	for nodeIndex := range nodesPerSite {
		t.Run(strconv.Itoa(nodeIndex), func(t *testing.T) {
			c, _ := startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
			node := c.getSiteNodes(targetSiteIndex)[nodeIndex]
			node.Do(func() { getFabric(node).SetSpareDiskBytes(largeDocumentBytes / 2) })
			c.moveDocument(targetSiteIndex)
			require.NotContains(t, c.listHolders(), node)
		})
	}
}

// journal/bugs/return-ignores-retained-copy.md
func TestDocumentReturnsToItsRetainedCopyWithoutSpareDiskSpace(t *testing.T) {
	c, survivors, isRepaired := startLargeRepair(t, 1<<30)
	require.True(t, c.RunUntil(3*time.Minute, isRepaired))
	c.RunFor(time.Minute)
	home := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool { return !slices.Contains(survivors, node) })]
	siteNodes := c.getSiteNodes(c.GetSiteIndex(home))
	isAtHome := func() bool {
		return slices.ContainsFunc(c.listRankedReplicas(), func(node *world.Node) bool { return slices.Contains(siteNodes, node) })
	}
	for _, node := range siteNodes {
		if node != home {
			node.Crash()
		}
	}
	c.RunFor(2 * time.Minute)
	require.False(t, isAtHome())
	runWithSpareBytes := func(spareBytes int64) {
		for _, node := range siteNodes {
			node.Do(func() { getFabric(node).SetSpareDiskBytes(spareBytes) })
		}
		c.RunFor(5 * time.Minute)
	}
	for _, node := range siteNodes {
		node.Start()
	}
	c.RunFor(time.Second)
	runWithSpareBytes(largeDocumentBytes / 2)
	var symptom error
	if !isAtHome() {
		symptom = errors.New("the home site has no voter 5 minutes after its return")
	}
	runWithSpareBytes(1 << 30)
	require.True(t, isAtHome())
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/follower-size-refusal-fails-move.md
func TestMoveChoosesOtherFollowersAfterARefusedSize(t *testing.T) {
	c, _ := startTransferCluster(t, 1<<20, 4, largeDocumentBytes/4)
	c.moveDocument(targetSiteIndex)
	follower := c.listRankedReplicas()[1]
	c.moveDocument(0)
	c.RunFor(time.Minute)
	follower.Do(func() { getFabric(follower).SetSpareDiskBytes(largeDocumentBytes / 2) })
	c.moveDocument(targetSiteIndex)
	require.NotContains(t, c.listRankedReplicas(), follower)
}
