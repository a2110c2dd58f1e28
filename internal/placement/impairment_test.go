package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

const uplinkDelay = 100 * time.Millisecond

// setSlowLinks delays the links from site to the sites from firstPeer on.
func (c *cluster) setSlowLinks(site, firstPeer int, isSlow bool) {
	for other := firstPeer; other < len(sitePositionsMs); other++ {
		pair := [2]int{min(site, other), max(site, other)}
		delete(c.extraRTTs, pair)
		if isSlow && other != site {
			c.extraRTTs[pair] = uplinkDelay
		}
	}
}

var faults = map[string]func(c *cluster, site int, isActive bool){
	"slow uplink":  func(c *cluster, site int, isActive bool) { c.setSlowLinks(site, 0, isActive) },
	"stalled disk": func(c *cluster, site int, isActive bool) { c.Nodes()[site].Disk.SetHung(isActive) },
	"slow disk": func(c *cluster, site int, isActive bool) {
		c.Nodes()[site].Disk.SetExtraDelay(map[bool]time.Duration{true: 100 * time.Millisecond}[isActive])
	},
}

func TestBadSiteCausesAtMostTwoChangesOfOwner(t *testing.T) {
	for name, setFault := range faults {
		for _, period := range []time.Duration{2 * time.Second, 20 * time.Second} {
			for role, sites := range map[string][]int{"editors' site": {west}, "site between editors": {west, east}} {
				t.Run(name+"/"+period.String()+"/"+role, func(t *testing.T) {
					c := startCluster(t, placement.Config{})
					c.allowsErrors = true
					var editor *client
					for _, site := range sites {
						editor = c.openSession(site, true)
						editor.startTyping(time.Hour, 300*time.Millisecond)
					}
					c.RunFor(20 * time.Second)
					home, changeCount, maxLatency := c.owner, c.changeCount, editor.lastLatency+20*time.Millisecond
					if name == "slow uplink" && home == west {
						maxLatency += uplinkDelay
					}
					for start := c.Now(); c.Now()-start < 100*time.Second; c.RunFor(period) {
						setFault(c, home, true)
						c.RunFor(period)
						if c.Now()-start > 15*time.Second {
							require.Less(t, max(editor.lastLatency, editor.PendingDuration()), maxLatency)
						}
						setFault(c, home, false)
					}
					c.RunFor(time.Minute - period)
					require.LessOrEqual(t, c.changeCount-changeCount, 2)
					if len(sites) == 1 {
						require.Equal(t, home, c.owner)
					}
					c.requireRegion(home / 4 * 4)
				})
			}
		}
	}
}

func TestFlappingUplinkOfAnEntrySiteMovesNothing(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for _, site := range []int{west, east} {
		c.openSession(site, true).startTyping(time.Hour, 300*time.Millisecond)
	}
	c.RunFor(20 * time.Second)
	replicaSites := c.listReplicaSites()
	for index := range 6 {
		c.setSlowLinks(east, 0, index%2 == 0)
		c.RunFor(30 * time.Second)
		require.Equal(t, replicaSites, c.listReplicaSites())
	}
	require.Equal(t, 1, c.moveCount)
}

func TestSlowUplinkKeepsItsFollowersAlsoOnceItIsPermanent(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor, replicaSites := c.openSession(west, true), c.listReplicaSites()
	c.setSlowLinks(west, 0, true)
	for range 70 {
		editor.typeFor(10 * time.Second)
		require.Less(t, editor.lastLatency, uplinkDelay+20*time.Millisecond)
	}
	require.Equal(t, replicaSites, c.listReplicaSites())
	c.runAt(west, func(f *fabric.Fabric) { require.False(t, f.Overlay().LocalSite().HasImpairedNode()) })
	c.RunFor(time.Second)
}

func TestSlowFollowerIsReplaced(t *testing.T) {
	for _, name := range []string{"slow uplink", "slow disk"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			editor, replicaSites := c.openSession(west, true), c.listReplicaSites()
			faults[name](c, west+1, true)
			editor.typeFor(20 * time.Second)
			require.Less(t, editor.lastLatency, 12*time.Millisecond)
			faults[name](c, west+1, false)
			editor.typeFor(time.Minute)
			require.Equal(t, replicaSites, c.listReplicaSites())
		})
	}
}

func TestRepairAvoidsASiteWithASlowUplink(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.allowsErrors = true
	c.openSession(west, true)
	c.setSlowLinks(west+3, 0, true)
	for site := middle; site < east; site++ {
		c.extraRTTs[[2]int{west, site}] = -70 * time.Millisecond
	}
	c.RunFor(30 * time.Second)
	c.Nodes()[west+2].Crash()
	c.RunFor(20 * time.Second)
	require.ElementsMatch(t, []string{getSiteName(west), getSiteName(west + 1), getSiteName(middle)}, c.listReplicaSites())
}

func TestDisksThatAreAllSlowMoveNothing(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor, replicaSites := c.openSession(west, true), c.listReplicaSites()
	for index, node := range c.Nodes() {
		node.Disk.SetExtraDelay(time.Duration(90-index%4*20) * time.Millisecond)
	}
	editor.typeFor(time.Minute)
	require.Equal(t, replicaSites, c.listReplicaSites())
	require.Zero(t, c.changeCount)
}

// The spike spares the links to the site's neighbours, so the site publishes no impairment.
func TestMeasurementsFromASpikeAreRepeated(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for site := middle; site < east; site++ {
		c.extraRTTs[[2]int{site, east}] = 150 * time.Millisecond
	}
	for _, site := range []int{west, east} {
		c.openSession(site, true).startTyping(time.Hour, 300*time.Millisecond)
	}
	c.RunFor(30 * time.Second)
	require.NotEqual(t, middle, c.owner/4*4)
	clear(c.extraRTTs)
	c.RunFor(time.Minute)
	c.requireRegion(middle)
}

func TestSpillingSiteGetsNeitherOwnerNorFollower(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.runAt(east, func(f *fabric.Fabric) { f.Overlay().SetSpillShare(1) })
	c.RunFor(2 * time.Second)
	editor := c.openSession(east, true)
	editor.typeFor(10 * time.Second)
	require.Equal(t, east+1, c.owner)
	require.NotContains(t, c.listReplicaSites(), getSiteName(east))
	c.runAt(east, func(f *fabric.Fabric) { f.Overlay().SetSpillShare(0) })
	editor.typeFor(10 * time.Second)
	require.Equal(t, east, c.owner)
}

// The links to the site's neighbours stay fast, so the site publishes no impairment.
func TestShortSpikesDoNotMoveASettledDocument(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for _, site := range []int{west, east} {
		c.openSession(site, true).startTyping(time.Hour, 300*time.Millisecond)
	}
	for range 4 {
		c.RunFor(25 * time.Second)
		for site := middle; site < east; site++ {
			c.extraRTTs[[2]int{site, east}] = 90 * time.Millisecond
		}
		c.RunFor(25 * time.Second)
		clear(c.extraRTTs)
	}
	require.Equal(t, 1, c.moveCount)
}

func TestSpikeDoesNotMoveADocumentWhosePeopleHaveJustChanged(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for _, site := range []int{west, east} {
		c.openSession(site, true).startTyping(time.Hour, 300*time.Millisecond)
	}
	c.RunFor(25 * time.Second)
	for site := middle; site < east; site++ {
		c.extraRTTs[[2]int{site, east}] = 150 * time.Millisecond
	}
	c.RunFor(10 * time.Second)
	for _, site := range []int{west, east} {
		c.openSession(site, true).startTyping(time.Hour, 300*time.Millisecond)
	}
	c.RunFor(15 * time.Second)
	clear(c.extraRTTs)
	c.RunFor(time.Minute)
	require.Equal(t, 1, c.moveCount)
}

func TestSiteThatIsIsolatedRepeatedlyGetsItsDocumentBackOnlyAfterwards(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.allowsErrors = true
	c.openSession(west, true).startTyping(time.Hour, 300*time.Millisecond)
	for range 6 {
		c.RunFor(15 * time.Second)
		partition := c.Isolate(c.Nodes()[west])
		c.RunFor(5 * time.Second)
		c.appendWithoutSession(west + 1)
		partition.Heal()
	}
	c.waitForOwner(west, time.Minute)
	require.LessOrEqual(t, c.moveCount, 2)
}

// The one fast link keeps the site from publishing an impairment, and leads to a site that is full.
func TestFollowersDoNotMoveToASiteWhoseRTTIsStale(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor, replicaSites := c.openSession(west, true), c.listReplicaSites()
	c.runAt(west+3, func(f *fabric.Fabric) { f.SetDiskLow(true) })
	for other := range sitePositionsMs {
		c.extraRTTs[[2]int{west, other}] = 140 * time.Millisecond
	}
	delete(c.extraRTTs, [2]int{west, west + 3})
	for range 15 {
		editor.typeFor(2 * time.Second)
		require.Equal(t, replicaSites, c.listReplicaSites())
	}
}

func TestBusyOwnerReviewsADocumentWithSeveralEntrySitesRarely(t *testing.T) {
	c := startCluster(t, placement.Config{})
	first := c.openSession(west, true)
	first.typeFor(2 * time.Second)
	for _, node := range c.Nodes() {
		if c.GetSiteIndex(node) == west {
			node.Environment().Admission.SetClientDelay(admission.Read, admission.BusyDelay)
		}
	}
	editor := c.openSession(east, true)
	c.openSession(east+1, true)
	first.closeSession()
	editor.typeFor(5 * time.Second)
	require.Equal(t, west, c.owner)
	editor.typeFor(25 * time.Second)
	c.requireRegion(east)
}
