package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

const otherClusterID = clusterID + 1

func hasNoCluster(node *overlaytest.Node) bool { return node.Membership.ClusterID() == 0 }

func wipeNodes(nodes ...*overlaytest.Node) {
	for _, node := range nodes {
		node.Disk.Wipe()
		node.Start()
	}
}

func restartNodes(nodes ...*overlaytest.Node) {
	for _, node := range nodes {
		node.CutPower()
		node.Start()
	}
}

// startOtherNodes starts two nodes of a further site. The first has the address of one of the cluster's
// seeds, which is stopped, and they list only each other.
func startOtherNodes(cluster *overlaytest.Cluster) []*overlaytest.Node {
	formerSeed, siteIndex := cluster.Sites[2][0], len(cluster.Sites)-1
	seeds := []string{formerSeed.Self.Address, "other"}
	formerSeed.SetAddress("unused")
	for _, address := range seeds {
		node := cluster.StartNode(siteIndex)
		node.SetAddress(address)
		node.Seeds = seeds
		node.Start()
	}
	return cluster.Sites[siteIndex]
}

func TestNodeAtAFormerSeedAddressDoesNotJoin(t *testing.T) {
	cluster := createCluster(t, 4)
	others := startOtherNodes(cluster)
	restartNodes(cluster.Sites[0][0])
	wipeNodes(cluster.Sites[3][0])
	cluster.RunFor(30 * time.Second)
	require.NoError(t, checkEachNode(others, hasNoCluster)())
	require.True(t, hasClusterID(cluster.Sites[3][0]))
	require.Nil(t, cluster.Sites[3][0].PeekSite(others[0].Self.Site))
}

func TestNodeWithAMembersNameFollowsItsOwnSeeds(t *testing.T) {
	cluster := createCluster(t, 4)
	seed, namesake := cluster.StartNode(4), cluster.Sites[3][0]
	seed.Seeds, namesake.Seeds = []string{seed.Self.Address}, []string{seed.Self.Address}
	wipeNodes(seed, namesake)
	cluster.RunFor(30 * time.Second)
	require.True(t, hasNoCluster(seed) && hasNoCluster(namesake))
}

func TestNodeJoinsNeitherClusterOfSeedsThatDisagree(t *testing.T) {
	cluster := createCluster(t, 4)
	others := startOtherNodes(cluster)
	others[0].Do(func() { others[0].Membership.SetClusterID(otherClusterID) })
	cluster.RunFor(time.Second)
	added, returning := cluster.StartNode(3), cluster.Sites[3][0]
	wipeNodes(returning)
	cluster.RunFor(10 * time.Second)
	require.True(t, hasNoCluster(added))
	require.ErrorContains(t, added.Membership.CheckOwnAdmission(), "the seeds disagree")
	require.True(t, hasClusterID(returning) && returning.IsJoined())

	others[0].Crash()
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return hasClusterID(added) && added.IsJoined() }))
	require.NoError(t, added.Membership.CheckOwnAdmission())
}

func TestSeedsRejoinWhenAllOfThemLoseTheirDisks(t *testing.T) {
	cluster := createCluster(t, 5)
	cluster.RunFor(time.Second)
	for _, nodes := range cluster.Sites[:overlaytest.SeedCount] {
		wipeNodes(nodes[0])
	}
	require.NoError(t, cluster.WaitUntil(10*time.Second, checkEachNode(cluster.ListLiveNodes(), func(node *overlaytest.Node) bool {
		return hasClusterID(node) && node.IsJoined()
	})))
}

func TestWholeClusterReturnsAtNewAddressesBehindOneSeedAddress(t *testing.T) {
	cluster := createCluster(t, 6)
	cluster.RunFor(time.Second)
	cluster.SetLoadBalancer("service", cluster.Nodes()...)
	cluster.Config.Seeds = []string{"service"}
	for _, node := range slices.Concat(cluster.Sites...) {
		node.SetAddress("new-" + node.Self.Name)
		node.Start()
	}
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
}
