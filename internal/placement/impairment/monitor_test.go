package impairment_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
)

var faults = map[string]fault{
	"no WAN":             newWANLoss(true, true),
	"no outbound WAN":    newWANLoss(true, false),
	"no inbound WAN":     newWANLoss(false, true),
	"links slow by 60ms": newLinkDelay(60 * time.Millisecond),
	"links slow by 0.4s": newLinkDelay(400 * time.Millisecond),
	"links slow by 1s":   newLinkDelay(time.Second),
	"disk slow by 60ms":  newSyncDelay(60 * time.Millisecond),
	"disk slow by 0.4s":  newSyncDelay(400 * time.Millisecond),
	"disk slow by 2s":    newSyncDelay(2 * time.Second),
}

func TestSiteServesInPlaceOfItsFaultyNode(t *testing.T) {
	for name, setFault := range faults {
		for _, halfPeriod := range []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second} {
			t.Run(fmt.Sprint(name, "/", halfPeriod), func(t *testing.T) {
				c := startCluster(t)
				faulty := c.Nodes()[1]
				ownedCount, stopFault := c.countOwned(faulty), c.startFault(setFault, []*world.Node{faulty}, halfPeriod)
				c.RunFor(reactionTime)
				if halfPeriod > 0 {
					c.isolationCount = 0 // Until the second failure, the node's links return one by one.
				}
				for range 10 {
					require.Equal(t, []string{faulty.Self.Name}, c.listFaultyNodes())
					require.Zero(t, c.countOwned(faulty))
					require.Less(t, c.measureLatency(1100*time.Millisecond), 2*normalLatency)
				}
				require.Zero(t, c.isolationCount)
				// A document may return once before the fault is confirmed. Each departure passes through another site.
				require.LessOrEqual(t, c.changeCount, 4*ownedCount)

				stopFault()
				require.True(t, c.RunUntil(2*time.Minute, func() bool { return c.countOwned(faulty) == ownedCount }))
				require.Empty(t, c.listFaultyNodes())
			})
		}
	}
}

func TestFaultOfAWholeSiteBypassesNoNode(t *testing.T) {
	for name, setFault := range faults {
		for _, halfPeriod := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(name, "/", halfPeriod), func(t *testing.T) {
				c := startCluster(t)
				stopFault := c.startFault(setFault, c.Nodes()[:nodesPerSite], halfPeriod)
				c.RunFor(reactionTime)
				require.Equal(t, []string{"site0-0", "site0-1", "site0-2"}, c.listFaultyNodes())
				stopFault()
				c.RunFor(15 * time.Second)
				require.Empty(t, c.listFaultyNodes())
				require.Empty(t, c.listNodes(func(health overlay.Health) bool { return health.IsBypassed }))
			})
		}
	}
}

func TestNodeWithoutWANServesItsClientsThroughItsSite(t *testing.T) {
	c := startCluster(t)
	faulty := c.Nodes()[1]
	for index := range documentCount {
		c.startEditing(index, faulty)
	}
	c.RunFor(time.Second)
	c.startFault(faults["no WAN"], []*world.Node{faulty}, 0)
	c.RunFor(reactionTime)
	require.Less(t, c.measureLatency(5*time.Second), 2*normalLatency)
	require.Zero(t, c.isolationCount)
}

func TestSlowNodeIsBypassedAgainAfterARestart(t *testing.T) {
	c := startCluster(t)
	faulty := c.Nodes()[1]
	c.startFault(faults["links slow by 0.4s"], []*world.Node{faulty}, 0)
	c.RunFor(reactionTime)
	faulty.Crash()
	c.RunFor(time.Second)
	faulty.Start()
	c.RunFor(3 * reactionTime)
	require.Equal(t, []string{faulty.Self.Name}, c.listFaultyNodes())
	require.Less(t, c.measureLatency(5*time.Second), normalLatency)
}

func TestBusyNodeKeepsItsRangeAndItsDocuments(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t)
			c.Nodes()[1].KeepBusy(delay)
			for range 40 {
				c.RunFor(500 * time.Millisecond)
				require.Empty(t, c.listFaultyNodes())
			}
			require.Zero(t, c.changeCount)
		})
	}
}

func TestNodeThatLosesTheLinksToItsFollowersIsBypassed(t *testing.T) {
	c := startCluster(t)
	faulty := c.Nodes()[1]
	followers := c.listFollowers(faulty)
	isCut := func(node, peer *world.Node) bool {
		return node == faulty && slices.ContainsFunc(followers, func(follower *world.Node) bool { return follower.Self.Site == peer.Self.Site })
	}
	c.Block(func(from, to *world.Node) bool { return isCut(from, to) || isCut(to, from) })
	c.RunFor(reactionTime)
	require.Equal(t, []string{faulty.Self.Name}, c.listFaultyNodes())
	require.Less(t, c.measureLatency(time.Minute), 2*normalLatency)
	require.Equal(t, []string{faulty.Self.Name}, c.listFaultyNodes())
}

func TestFlappingPeerDoesNotHideTheLostLinksOfANode(t *testing.T) {
	for _, halfPeriod := range []time.Duration{400 * time.Millisecond, time.Second} {
		t.Run(halfPeriod.String(), func(t *testing.T) {
			// With fewer sites, the flapping would make the node unstable by its repeated isolation.
			c := startClusterWithSites(t, 10)
			faulty := c.Nodes()[1]
			followers := c.listFollowers(faulty)
			isAtFollowerSite := func(peer *world.Node) bool {
				return slices.ContainsFunc(followers, func(follower *world.Node) bool { return follower.Self.Site == peer.Self.Site })
			}
			remote := c.Nodes()[nodesPerSite:]
			flapping := remote[slices.IndexFunc(remote, func(peer *world.Node) bool { return !isAtFollowerSite(peer) })+2]
			c.startFault(faults["no WAN"], []*world.Node{flapping}, halfPeriod)
			var probeFlapping func()
			probeFlapping = func() {
				faulty.Do(func() { testbed.GetFabric(faulty).Links().GetPeer(flapping.Self).Probe() })
				c.AfterFunc(100*time.Millisecond, probeFlapping)
			}
			probeFlapping()
			c.RunFor(3 * time.Second)

			c.Block(func(from, to *world.Node) bool {
				return from == faulty && isAtFollowerSite(to) || to == faulty && isAtFollowerSite(from)
			})
			c.RunFor(reactionTime)
			require.True(t, getHealth(faulty).IsBypassed)
			require.Less(t, c.measureLatency(10*time.Second), 2*normalLatency)
		})
	}
}

func TestFlappingNodeStaysBypassedBeyondItsHoldPeriod(t *testing.T) {
	for _, name := range []string{"no outbound WAN", "links slow by 0.4s", "disk slow by 0.4s"} {
		for _, halfPeriod := range []time.Duration{600 * time.Millisecond, time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(name, "/", halfPeriod), func(t *testing.T) {
				c := startCluster(t)
				faulty := c.Nodes()[1]
				c.startFault(faults[name], []*world.Node{faulty}, halfPeriod)
				c.RunFor(2*halfPeriod + reactionTime)
				require.False(t, c.RunUntil(time.Minute, func() bool { return !getHealth(faulty).IsBypassed }))
			})
		}
	}
}

func TestSlowOwnerHandsOverAlthoughAFollowerIsBypassedToo(t *testing.T) {
	c := startCluster(t)
	faulty := c.Nodes()[1]
	follower := c.listFollowers(faulty)[0]
	// The disk's first stall makes the follower unstable, which is no reason to replace it.
	follower.Disk.SetHung(true)
	c.RunFor(time.Second)
	follower.Disk.SetHung(false)
	c.RunFor(2 * time.Second)
	require.True(t, getHealth(follower).IsBypassed)

	c.startFault(faults["links slow by 60ms"], []*world.Node{faulty}, 0)
	c.RunFor(reactionTime)
	require.Zero(t, c.countOwned(faulty))
	require.Less(t, c.measureLatency(5*time.Second), 2*normalLatency)
}

func TestNodeWhoseLinksReturnLastAfterAPartitionIsNotBypassed(t *testing.T) {
	c := startCluster(t)
	late := c.Nodes()[1]
	followers := c.listFollowers(late)
	// The followers are the last in the order of return.
	remote := append(slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		isAtSite := func(follower *world.Node) bool { return follower.Self.Site == node.Self.Site }
		return !slices.ContainsFunc(followers, isAtSite) || slices.Contains(followers, node)
	}), followers...)
	blockLinks := func(nodes, peers []*world.Node) *world.Partition {
		return c.Block(func(from, to *world.Node) bool {
			return slices.Contains(nodes, from) && slices.Contains(peers, to) || slices.Contains(nodes, to) && slices.Contains(peers, from)
		})
	}
	probeRemoteNodes := func() {
		late.Do(func() {
			for _, node := range remote {
				testbed.GetFabric(late).Links().GetPeer(node.Self).Probe()
			}
		})
	}
	ofSite := blockLinks(c.Nodes()[:nodesPerSite], remote)
	var ofLateNode []*world.Partition
	for _, node := range remote {
		ofLateNode = append(ofLateNode, blockLinks([]*world.Node{late}, []*world.Node{node}))
	}
	probeRemoteNodes()
	c.RunFor(time.Minute)
	ofSite.Heal()
	for _, partition := range ofLateNode {
		partition.Heal()
		probeRemoteNodes()
		c.RunFor(time.Second)
	}
	c.RunFor(reactionTime)
	require.False(t, getHealth(late).IsBypassed)
}

func TestSingleOutageLeavesNoImpairment(t *testing.T) {
	for _, nodeCount := range []int{1, nodesPerSite} {
		for _, duration := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1300 * time.Millisecond, 2500 * time.Millisecond, 6 * time.Second} {
			t.Run(fmt.Sprint(nodeCount, "/", duration), func(t *testing.T) {
				c := startCluster(t)
				stopFault := c.startFault(faults["no WAN"], c.Nodes()[:nodeCount], 0)
				c.RunFor(duration)
				stopFault()
				c.RunFor(reactionTime)
				require.Empty(t, c.listNodes(func(health overlay.Health) bool { return health != overlay.Health{} }))
			})
		}
	}
}

func TestBypassedNodeIsElectedIfOnlyItCanBe(t *testing.T) {
	c := startCluster(t)
	owner := c.Nodes()[1]
	followers := c.listFollowers(owner)
	slow, lagging := followers[0], followers[1]
	c.startFault(faults["disk slow by 60ms"], []*world.Node{slow}, 0)
	require.True(t, c.RunUntil(reactionTime, func() bool { return getHealth(slow).IsBypassed }))
	partition := c.Isolate(lagging)
	c.RunFor(time.Second)
	// The owner's node answers at once, but has no replicas any more.
	owner.Disk.Wipe()
	owner.Start()
	lagging.Crash()
	partition.Heal()
	lagging.Start()
	c.RunFor(10 * time.Second)
	require.Less(t, c.measureLatency(time.Second), time.Second)
}

func TestIsolatedNodeNoticesThatItsSiblingsHaveStopped(t *testing.T) {
	c := startCluster(t)
	faulty := c.Nodes()[1]
	stopFlapping := c.startFault(faults["no WAN"], []*world.Node{faulty}, time.Second)
	require.True(t, c.RunUntil(2*reactionTime, func() bool { return getHealth(faulty).IsBypassed }))
	stopFlapping()
	c.startFault(faults["no WAN"], []*world.Node{faulty}, 0)
	c.RunFor(3 * reactionTime)
	isSiteIsolated := testbed.GetFabric(faulty).Overlay().IsSiteIsolated
	for range 4 {
		require.False(t, isSiteIsolated())
		c.Nodes()[0].Pause()
		c.Nodes()[2].Pause()
		require.True(t, c.RunUntil(1500*time.Millisecond, isSiteIsolated))
		c.Nodes()[0].Resume()
		c.Nodes()[2].Resume()
		c.RunFor(3300 * time.Millisecond)
	}
}

// journal/decisions/node-health.md
func TestNodeThatIsSlowOnlyInsideItsSiteIsFound(t *testing.T) {
	c := startCluster(t)
	c.localDelays = map[*world.Node]time.Duration{c.Nodes()[1]: 400 * time.Millisecond}
	c.RunFor(6 * reactionTime)
	var symptom error
	if latency := c.measureLatency(reactionTime); latency > 2*normalLatency && len(c.listFaultyNodes()) == 0 {
		symptom = fmt.Errorf("edits take %v, and no node reports a fault", latency)
	}
	knownbug.ExpectFailure(t, symptom)
}
