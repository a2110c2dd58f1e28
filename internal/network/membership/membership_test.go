package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

const clusterID = 0xb1

func checkEachNode(nodes []*overlaytest.Node, isSatisfied func(*overlaytest.Node) bool) func() error {
	return func() error {
		for _, node := range nodes {
			if !isSatisfied(node) {
				return fmt.Errorf("the condition is false at node %s", node)
			}
		}
		return nil
	}
}

func hasClusterID(node *overlaytest.Node) bool { return node.Membership.State().ClusterId == clusterID }

// startNodes starts siteCount sites of 2 nodes on a map that has one more site.
func startNodes(t *testing.T, siteCount int) *overlaytest.Cluster {
	sites, err := geography.LoadBuiltIn().SelectDevelopmentSites(siteCount + 1)
	require.NoError(t, err)
	cluster := overlaytest.NewCluster(sites, 1, overlay.Config{})
	cluster.StartSites(0, siteCount, 2)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	return cluster
}

func createCluster(t *testing.T, siteCount int) *overlaytest.Cluster {
	cluster := startNodes(t, siteCount)
	first := cluster.Sites[0][0]
	first.Do(func() { first.Membership.SetClusterID(clusterID) })
	require.NoError(t, cluster.WaitUntil(time.Second, checkEachNode(cluster.ListLiveNodes(), hasClusterID)))
	return cluster
}

func TestNewAndWipedNodesAdoptClusterID(t *testing.T) {
	cluster := createCluster(t, 60)
	cluster.Sites[0][0].Disk.Wipe()
	cluster.Sites[0][0].Start()
	cluster.StartNode(60)
	require.NoError(t, cluster.WaitUntil(2*time.Second, checkEachNode(cluster.ListLiveNodes(), hasClusterID)))
}

func TestNodeOfOtherClusterIsRefused(t *testing.T) {
	cluster := createCluster(t, 4)
	foreign := cluster.StartNode(4)
	foreign.Do(func() { foreign.Membership.SetClusterID(clusterID + 1) })
	cluster.RunFor(10 * time.Second)
	require.False(t, foreign.IsJoined())
	require.Nil(t, cluster.Sites[0][0].PeekSite(foreign.Self.Site))
}

func TestNodeIsLostOnlyAfterSync(t *testing.T) {
	cluster := createCluster(t, 4)
	declarer, lost := cluster.Sites[0][0], cluster.Sites[3][0]
	isDone := false
	declarer.Disk.SetHung(true)
	declarer.Do(func() { declarer.Membership.DeclareLost(lost.Self.Site, lost.Self.Name, func() { isDone = true }) })
	cluster.RunFor(5 * time.Second)
	require.False(t, isDone)
	for _, node := range cluster.ListLiveNodes() {
		require.False(t, node.Membership.IsLost(lost.Self))
	}

	declarer.Disk.SetHung(false)
	require.True(t, cluster.RunUntil(time.Second, func() bool { return isDone }))
	declarer.CutPower()
	declarer.Start()
	require.True(t, declarer.Membership.IsLost(lost.Self))
	require.False(t, declarer.Membership.IsLost(cluster.Sites[3][1].Self))
}

func TestLostNamesLeaveEveryTableAndCannotReturn(t *testing.T) {
	cluster := createCluster(t, 20)
	lostNode, lostSite := cluster.Sites[5][0], cluster.Sites[6]
	removed := append([]*overlaytest.Node{lostNode}, lostSite...)
	for _, node := range removed {
		node.Crash()
	}
	remaining := cluster.ListLiveNodes()
	// Each side of a partition declares one name.
	first, second := cluster.Sites[0][0], cluster.Sites[10][0]
	partition := cluster.Isolate(second.Node)
	first.Do(func() { first.Membership.DeclareLost(lostNode.Self.Site, lostNode.Self.Name, nil) })
	second.Do(func() { second.Membership.DeclareLost(lostSite[0].Self.Site, "", nil) })
	cluster.RunFor(time.Minute)
	partition.Heal()
	hasRemovedBoth := checkEachNode(remaining, func(node *overlaytest.Node) bool {
		return node.Membership.IsLost(lostNode.Self) && node.Membership.IsLost(lostSite[1].Self) &&
			node.PeekSite(lostSite[0].Self.Site) == nil && node.PeekSite(lostNode.Self.Site).FindNode(lostNode.Self.Name) == nil
	})
	require.NoError(t, cluster.WaitUntil(5*time.Second, hasRemovedBoth))

	for _, node := range removed {
		node.Start()
	}
	for range 1000 {
		cluster.RunFor(10 * time.Millisecond)
		require.NoError(t, hasRemovedBoth())
		for _, node := range removed {
			for _, member := range remaining {
				peer := member.Links.FindPeer(node.Self.Name)
				require.False(t, peer != nil && peer.IsConnected(), "node %s accepts node %s", member, node)
			}
		}
	}
}

func TestNodeWithChangedFailureDomainIsRefused(t *testing.T) {
	cluster := createCluster(t, 5)
	expected := cluster.Map.Sites[4]
	members := cluster.ListLiveNodes()
	cluster.Map.Sites[4].FailureDomain = "other"
	misconfigured := cluster.StartNode(4)
	cluster.RunFor(10 * time.Second)
	require.False(t, misconfigured.IsJoined())
	for _, node := range members {
		require.Equal(t, expected.FailureDomain, node.PeekSite(expected.Name).FailureDomain())
		require.Len(t, node.PeekSite(expected.Name).Nodes(), 2)
	}
}

func TestRemovedNodeCannotExcludeAMember(t *testing.T) {
	cluster := createCluster(t, 4)
	removed, member := cluster.Sites[0][0], cluster.Sites[1][0]
	partition := cluster.Isolate(removed.Node)
	member.Do(func() { member.Membership.DeclareLost(removed.Self.Site, removed.Self.Name, nil) })
	removed.Do(func() { removed.Membership.DeclareLost(member.Self.Site, member.Self.Name, nil) })
	cluster.RunFor(10 * time.Second)
	partition.Heal()
	restartNodes(member)
	require.False(t, cluster.RunUntil(20*time.Second, func() bool { return member.Membership.CheckOwnAdmission() != nil }))
	require.ErrorContains(t, removed.Membership.CheckOwnAdmission(), "was removed")
}

func TestRecordOfDiskFormat2Loads(t *testing.T) {
	cluster := startNodes(t, 4)
	lostSite, lostNode := cluster.Sites[2][0].Self.Site, cluster.Sites[3][0].Self.Name
	stored := &wire.ClusterState{ClusterId: clusterID, LostSites: []string{lostSite}, LostNodes: []string{lostNode}}
	upgraded, other := cluster.Sites[0][0], cluster.Sites[1][0]
	upgraded.Do(func() {
		upgraded.Environment().Disk.Set(disk.TableNode.Key("cluster"), disk.Encode(stored))
		upgraded.Environment().Disk.AfterSync(func() {})
	})
	cluster.RunFor(time.Second)
	restartNodes(upgraded)
	require.True(t, proto.Equal(stored, upgraded.Membership.State()))
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return proto.Equal(stored, other.Membership.State()) }))
}

func TestNodeCannotMoveToAnotherSite(t *testing.T) {
	cluster := createCluster(t, 5)
	moved, other := cluster.Sites[4][0], cluster.Sites[3][0]
	moved.Reconfigure(func(self *wire.Node) { self.Site, self.FailureDomain = other.Self.Site, other.Self.FailureDomain })
	wipeNodes(moved)
	cluster.RunFor(10 * time.Second)
	require.False(t, moved.IsJoined())
	require.Contains(t, moved.Links.RecentRefusal(time.Minute), "changed its site")
	require.Len(t, other.LocalSite().Nodes(), 2)
}
