package overlay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

func TestHostPeerSkipsDrainingAndFullNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 5, 2, overlay.Config{})
	first := cluster.Sites[4][0]
	second := cluster.Sites[4][1]
	observer := cluster.Sites[0][0]
	site := observer.FindSite(first.Self.Site)
	changeCount := observer.TopologyChangeCount

	first.Do(func() { first.SetDraining(true) })
	cluster.RunFor(time.Second)
	require.Greater(t, observer.TopologyChangeCount, changeCount)
	require.Equal(t, first.Self.Name, observer.RangePeer(site, 0).Node().Name)
	require.Equal(t, second.Self.Name, observer.HostPeer(site, 0, overlay.Constraints{}).Node().Name)

	second.Do(func() { second.SetFull(true) })
	cluster.RunFor(time.Second)
	require.Nil(t, observer.HostPeer(site, 0, overlay.Constraints{}))
}

func TestDrainingFlagSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, 1, overlay.Config{})
	node := cluster.Sites[3][0]
	for _, draining := range []bool{true, false} {
		node.Do(func() {
			node.SetFull(true)
			node.SetDraining(draining)
		})
		cluster.RunFor(5 * time.Millisecond)
		node.CutPower()
		node.Start()
		require.Equal(t, draining, node.LocalNode().Draining)
		require.False(t, node.LocalNode().Full)
	}
}

func TestWipedNodeWithSlowClockReplacesItsDescriptor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 5, 2, overlay.Config{})
	node := cluster.Sites[4][0]
	node.Do(func() { node.SetDraining(true) })
	cluster.RunFor(time.Second)
	node.Disk.Wipe()
	node.SetClockOffset(-time.Hour)
	node.Start()
	cluster.RunFor(5 * time.Second)
	for _, observer := range cluster.ListLiveNodes() {
		require.False(t, observer.FindSite(node.Self.Site).FindNode(node.Self.Name).Draining, "at node %s", observer)
	}
}

func TestFirstMessageCarriesSenderSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 1, withoutCache)
	cluster.RunFor(10 * time.Second)
	receiver := cluster.Sites[50][0]
	receivedCount := 0
	for _, nodes := range cluster.Sites {
		sender := nodes[0]
		if receiver.PeekSite(sender.Self.Site) != nil {
			continue
		}
		receiver.OnMessage = func(message *wire.Message) {
			if message.Key == "probe" {
				site := receiver.FindSite(sender.Self.Site)
				require.NotNil(t, site.FindNode(sender.Self.Name))
				require.Equal(t, sender.Self.FailureDomain, site.FailureDomain())
				receivedCount++
			}
		}
		sender.Do(func() { sender.Links.GetPeer(receiver.Self).Send(&wire.Message{Key: "probe"}) })
		cluster.RunFor(time.Second)
	}
	require.Greater(t, receivedCount, 10)
}

func TestReplicaRTTFollowsLossOfNearestSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 30, 1, overlay.Config{})
	cluster.RunFor(2 * time.Minute)
	sender := cluster.Sites[10][0]
	nearest := sender.NearestSites()
	receiver := cluster.Sites[cluster.Map.FindSite(nearest[20].Name())][0]
	for _, site := range nearest[:3] {
		cluster.Sites[cluster.Map.FindSite(site.Name())][0].Crash()
		sender.Do(sender.CounterpartPeer(site).Probe)
	}
	for range 2 {
		cluster.RunFor(time.Second)
		sender.Do(func() { sender.Links.GetPeer(receiver.Self).Send(&wire.Message{}) })
	}
	cluster.RunFor(time.Second)
	expected := cluster.Map.RTT(10, cluster.Map.FindSite(nearest[3].Name()))
	require.InEpsilon(t, expected, receiver.FindSite(sender.Self.Site).ReplicaRTT(), 0.06)
}
