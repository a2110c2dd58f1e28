package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

func startNodeInDomain(cluster *overlaytest.Cluster, siteIndex int, failureDomain string) *overlaytest.Node {
	cluster.Map.Sites[siteIndex].FailureDomain = failureDomain
	return cluster.StartNode(siteIndex)
}

func TestFailureDomainSurvivesTheRestartOfEveryNode(t *testing.T) {
	cluster := createCluster(t, 5)
	members, expected := cluster.ListLiveNodes(), cluster.Map.Sites[4]
	misconfigured := startNodeInDomain(cluster, 4, "other")
	cluster.RunFor(5 * time.Second)
	for _, node := range members {
		node.CutPower()
	}
	restartNodes(members[:8]...)
	cluster.RunFor(10 * time.Second)
	restartNodes(members[8:]...)
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, misconfigured.Membership.CheckOwnAdmission(), "of the same site")
	for _, node := range members {
		require.NoError(t, node.Membership.CheckOwnAdmission())
		require.True(t, node.IsJoined())
		require.Equal(t, expected.FailureDomain, node.PeekSite(expected.Name).FailureDomain())
	}
}

func TestConfiguredFailureDomainWinsWhenASiteJoinsInAPartition(t *testing.T) {
	cluster := createCluster(t, 4)
	name := cluster.Map.Sites[4].Name
	omitted, configured := startNodeInDomain(cluster, 4, name), startNodeInDomain(cluster, 4, "a-shared-domain")
	partition := cluster.Isolate(omitted.Node, cluster.Sites[0][0].Node)
	cluster.RunFor(10 * time.Second)
	partition.Heal()
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, omitted.Membership.CheckOwnAdmission(), "failure_domain")
	require.NoError(t, configured.Membership.CheckOwnAdmission())
	require.Equal(t, "a-shared-domain", cluster.Sites[0][0].PeekSite(name).FailureDomain())
}

func TestClusterIsNotCreatedWhileNodesOfASiteDisagree(t *testing.T) {
	cluster := startNodes(t, 4)
	creator := cluster.Sites[0][0].Membership
	require.NoError(t, creator.CheckFailureDomains())
	misconfigured := startNodeInDomain(cluster, 3, "other")
	for range 10 {
		cluster.RunFor(3 * time.Second)
		require.ErrorContains(t, creator.CheckFailureDomains(), "of the same site")
	}
	misconfigured.Crash()
	require.NoError(t, cluster.WaitUntil(10*time.Second, creator.CheckFailureDomains))
}

// stopWithDiskFormat2 stops all nodes, and leaves them with a cluster ID but no entries of failure domains.
func stopWithDiskFormat2(cluster *overlaytest.Cluster) []*overlaytest.Node {
	nodes := cluster.ListLiveNodes()
	for _, node := range nodes {
		node.Do(func() {
			node.Environment().Disk.Set(disk.TableNode.Key("cluster"), disk.Encode(&wire.ClusterState{ClusterId: clusterID}))
			node.Environment().Disk.AfterSync(func() {})
		})
	}
	cluster.RunFor(10 * time.Second)
	for _, node := range nodes {
		node.CutPower()
	}
	return nodes
}

func requireAdmitted(t *testing.T, nodes []*overlaytest.Node, siteName, expectedDomain string) {
	for _, node := range nodes {
		require.NoError(t, node.Membership.CheckOwnAdmission())
		require.True(t, node.IsJoined())
		require.Equal(t, expectedDomain, node.PeekSite(siteName).FailureDomain())
	}
}

func TestUpgradeFixesFailureDomainBeforeItsSiteStarts(t *testing.T) {
	cluster := startNodes(t, 5)
	members, expected := stopWithDiskFormat2(cluster), cluster.Map.Sites[4]
	restartNodes(members[:8]...)
	misconfigured := startNodeInDomain(cluster, 4, "zone-other")
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, misconfigured.Membership.CheckOwnAdmission(), "of the same site")

	restartNodes(members[8:]...)
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, misconfigured.Membership.CheckOwnAdmission(), "of the same site")
	requireAdmitted(t, members, expected.Name, expected.FailureDomain)
}

func TestUpgradedNodeOverridesStaleRoutingTables(t *testing.T) {
	cluster := startNodes(t, 5)
	members := stopWithDiskFormat2(cluster)
	restartNodes(members[:8]...)
	cluster.RunFor(10 * time.Second)
	for _, node := range members[8:] {
		node.Reconfigure(func(self *wire.Node) { self.FailureDomain = "corrected" })
	}
	restartNodes(members[8:]...)
	cluster.RunFor(10 * time.Second)
	requireAdmitted(t, members, cluster.Map.Sites[4].Name, "corrected")
}

func TestRemovedNodeCannotRegisterFailureDomainAfterUpgrade(t *testing.T) {
	cluster := startNodes(t, 5)
	members, expected := stopWithDiskFormat2(cluster), cluster.Map.Sites[4]
	declarer, removed := members[0], members[9]
	restartNodes(members[:9]...)
	declarer.Do(func() { declarer.Membership.DeclareLost(removed.Self.Site, removed.Self.Name, nil) })
	cluster.RunFor(10 * time.Second)
	removed.Reconfigure(func(self *wire.Node) { self.FailureDomain = "zone-other" })
	restartNodes(removed)
	cluster.RunFor(10 * time.Second)
	requireAdmitted(t, members[:9], expected.Name, expected.FailureDomain)
}
