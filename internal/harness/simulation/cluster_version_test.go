package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/link"
)

func newUnfinalizedScript(t *testing.T) *script {
	return newScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = true })
}

func (s *script) installBuild(site string, maxVersion version.Cluster) {
	s.getNode(site).MaxClusterVersion = maxVersion
	s.restartNodes(s.getNode(site))
}

func (s *script) finalizeAt(site string) (err error) {
	node, isDone := s.getNode(site), false
	node.Do(func() {
		testbed.GetFabric(node).Operations().FinalizeUpgrade(func(result error) { err, isDone = result, true })
	})
	s.runUntil(func() bool { return isDone })
	return err
}

func (s *script) countFinalizedNodes() (count int) {
	for _, node := range s.Nodes() {
		if node.IsRunning() && node.Environment().ClusterVersion.IsAtLeast(version.MaxCluster) {
			count++
		}
	}
	return count
}

func TestNewClusterHasTheNewestVersion(t *testing.T) {
	s := newScript(t)
	require.Equal(t, len(s.Nodes()), s.countFinalizedNodes())
	s.restartOnEmptyDisk(s.getNode("B"))
	s.healAndVerify()
	require.Equal(t, len(s.Nodes()), s.countFinalizedNodes())
}

func TestFinalizationNeedsEveryReachableNodeToBeNew(t *testing.T) {
	s := newUnfinalizedScript(t)
	s.installBuild("B", version.MinCluster)
	s.healAndVerify()
	require.ErrorContains(t, s.finalizeAt("A"), "upgrade "+s.getNode("B").Self.Name)
	require.Zero(t, s.countFinalizedNodes())

	s.installBuild("B", version.MaxCluster)
	s.healAndVerify()
	require.NoError(t, s.finalizeAt("A"))
	require.Equal(t, len(s.Nodes()), s.countFinalizedNodes())
	require.NoError(t, s.finalizeAt("B"), "the command is safe to repeat")
}

func TestClusterOfEachVersionIsFinalizedOnlyWithNewNodes(t *testing.T) {
	s := newUnfinalizedScript(t)
	s.installBuild("B", version.Cluster5)
	s.healAndVerify()
	node := s.getNode("A")
	node.Do(func() {
		membership := testbed.GetFabric(node).Membership()
		membership.RaiseClusterVersion(membership.ClusterID(), version.Cluster5)
	})
	s.healAndVerify()
	for _, other := range s.Nodes() {
		require.Equal(t, version.Cluster5, other.Environment().ClusterVersion.GetCluster(), other.Self.Name)
	}
	require.ErrorContains(t, s.finalizeAt("A"), "upgrade "+s.getNode("B").Self.Name)

	s.installBuild("B", version.MaxCluster)
	s.healAndVerify()
	require.NoError(t, s.finalizeAt("A"))
	require.Equal(t, len(s.Nodes()), s.countFinalizedNodes())
}

func TestAbsentOldNodeIsRefusedAfterFinalization(t *testing.T) {
	s := newUnfinalizedScript(t)
	s.stopSiteCleanly("B")
	require.ErrorContains(t, s.finalizeAt("A"), "under-replicated")
	s.runFor(time.Minute)
	require.NoError(t, s.finalizeAt("A"))

	old := s.getNode("B")
	old.MaxClusterVersion = version.MinCluster
	old.Start()
	s.runUntil(func() bool { return testbed.GetFabric(old).Membership().CheckOwnAdmission() != nil })
	require.ErrorContains(t, testbed.GetFabric(old).Membership().CheckOwnAdmission(), "supports at most 4")
	s.writeAt("A")

	s.installBuild("B", version.MaxCluster)
	s.healAndVerify()
	require.Equal(t, len(s.Nodes()), s.countFinalizedNodes())
}

// A node may go back to the older build between the checks of the command and its effect.
func TestFinalizationEndsTheConnectionsOfAnOldNode(t *testing.T) {
	s := newUnfinalizedScript(t)
	s.installBuild("B", version.MinCluster)
	s.healAndVerify()
	node := s.getNode("A")
	node.Do(func() {
		membership := testbed.GetFabric(node).Membership()
		membership.RaiseClusterVersion(membership.ClusterID(), version.MaxCluster)
	})
	s.runFor(10 * time.Second)
	require.Equal(t, len(s.Nodes())-1, s.countFinalizedNodes())
	for _, peer := range testbed.GetFabric(s.getNode("B")).Links().Peers() {
		// The old node takes a new connection for established during the round trip that brings its refusal.
		require.True(t, peer.IsSelf() || s.RunUntil(300*time.Millisecond, func() bool { return !peer.IsConnected() }), peer.Node().Name)
	}
	isOldNode := func(peer *link.Peer) bool { return peer.IsConnected() && peer.Node().Name == s.getNode("B").Self.Name }
	require.False(t, s.RunUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(s.Nodes(), func(other *world.Node) bool {
			return other != s.getNode("B") && slices.ContainsFunc(testbed.GetFabric(other).Links().Peers(), isOldNode)
		})
	}), "a finalized node has accepted a connection of the old node")
	s.writeAt("A")
}

// A revival needs the finalization, so the splits that wait for a revival must not prevent it.
func TestFinalizationSucceedsAfterTheNodesOfALostQuorumAreRemoved(t *testing.T) {
	s := newUnfinalizedScript(t)
	lostNodes, node := s.getNodes("BC"), s.getNode("A")
	for _, lost := range lostNodes {
		lost.Crash()
	}
	s.runFor(time.Minute)
	require.ErrorContains(t, s.finalizeAt("A"), "under-replicated")

	for _, lost := range lostNodes {
		node.Do(func() { testbed.GetFabric(node).Membership().DeclareLost("", lost.Self.Name, func() {}) })
	}
	s.runFor(time.Minute)
	require.NoError(t, s.finalizeAt("A"))
	require.Equal(t, len(s.Nodes())-len(lostNodes), s.countFinalizedNodes())
}
