package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

// followTimeout is 3.5 RTTs between west and east.
const followTimeout = 700 * time.Millisecond

func TestEveryHandoffIsFollowedBeforeTheFirstEdit(t *testing.T) {
	c := startCluster(t, placement.Config{})
	require.Equal(t, "created here", c.locateDocument().Reason)
	editor := c.openSession(east, true)
	c.waitForOwner(east, 3*followTimeout)
	for index := range 10 {
		c.RunFor(time.Duration(3+index*index) * time.Second)
		editor.closeSession()
		editor = c.openSession(east-editor.site, true)
		c.waitForOwner(editor.site, followTimeout)
	}
	require.Equal(t, "followed its editors from site0", c.locateDocument().Reason)
}

func TestTravellerIsFollowedWhileItsOldSessionLingers(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor := c.openSession(west, true)
	editor.typeFor(10 * time.Second)
	editor.connectAt(east, true)
	editor.typeFor(2 * time.Second)
	require.Equal(t, east, c.owner)
	editor.typeFor(time.Minute)
	require.Equal(t, 1, c.moveCount)
}

func TestViewersReadersAndSingleWritesDoNotPull(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.openSession(east, false)
	c.appendWithoutSession(east)
	for range 100 {
		c.submitRequest(east, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
	}
	require.Zero(t, c.moveCount)
}

func TestDistantEditorsMoveADocumentOnceBeforeTheFirstEdit(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editors := []*client{c.openSession(west, true), c.openSession(east, true)}
	c.RunFor(10 * time.Second)
	require.InDelta(t, middle+1.5, c.owner, 1.5)
	for _, editor := range editors {
		editor.typeFor(40 * time.Second)
	}
	editors[0].typeFor(time.Minute)
	require.Equal(t, 1, c.moveCount)
}

func TestEarlierEditorDoesNotDelayTheMoveForDistantEditors(t *testing.T) {
	c := startCluster(t, placement.Config{})
	author := c.openSession(west, true)
	author.typeFor(2 * time.Second)
	author.closeSession()
	c.openSession(west, true)
	c.openSession(east, true)
	c.RunFor(10 * time.Second)
	c.requireRegion(middle)
}

func TestFirstDistantEditOfAMeetingMovesTheDocument(t *testing.T) {
	c := startCluster(t, placement.Config{})
	local, distant := c.openSession(west, true), c.openSession(east, true)
	local.typeFor(time.Second)
	c.RunFor(10 * time.Second)
	require.Zero(t, c.moveCount)
	distant.startTyping(0, 0)
	c.RunFor(10 * time.Second)
	c.requireRegion(middle)
}

func TestTravellerIsFollowedBeforeTheFirstEditWhileItsOldSessionLingers(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor := c.openSession(west, true)
	editor.typeFor(10 * time.Second)
	editor.connectAt(east, true)
	c.RunFor(10 * time.Second)
	require.Equal(t, []int{east, 1}, []int{c.owner, c.moveCount})
}

func TestLargeDocumentWaitsForEdits(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for range 4 {
		edit := &wire.Append{ClientId: c.newClientID(), FirstClientSeq: 1, Edits: [][]byte{make([]byte, 4<<20)}}
		c.submitRequest(west, &wire.Request{Operation: &wire.Request_Append{Append: edit}})
	}
	c.openSession(west, true)
	c.openSession(east, true)
	c.RunFor(time.Minute)
	require.Zero(t, c.moveCount)
}

func TestReconnectIsNotADeparture(t *testing.T) {
	c := startCluster(t, placement.Config{})
	local := c.openSession(west, true)
	local.typeFor(time.Second)
	c.openSession(east, true)
	for range 3 {
		c.RunFor(10 * time.Second)
		local.closeSession()
		c.RunFor(2 * time.Second)
		local.connectAt(west, true)
	}
	require.Zero(t, c.moveCount)
	local.closeSession()
	c.waitForOwner(east, 7*time.Second)
}

// The two ends of the line score alike, so the seed decides a comparison in which both have writers.
func TestSessionlessWriterPulls(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			checkSessionlessWriterPulls(startSeededCluster(t, placement.Config{}, seed))
		})
	}
}

func checkSessionlessWriterPulls(c *cluster) {
	for _, site := range []int{east, west} {
		for range 3 {
			c.appendWithoutSession(site)
		}
		c.waitForOwner(site, 4*time.Second)
		for range 3 {
			c.appendWithoutSession(site)
		}
	}
	// The document closes between these requests.
	for range 3 {
		c.RunFor(time.Minute)
		c.appendWithoutSession(middle)
	}
	c.waitForOwner(middle, 2*time.Second)
}

func TestAlternatingSessionlessWritersSettle(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for turn := range 40 {
		for range 20 {
			c.appendWithoutSession(east * (turn % 2))
			c.RunFor(time.Second)
		}
		if turn == 9 {
			require.LessOrEqual(t, c.moveCount, 3)
			c.moveCount = 0
		}
	}
	require.Zero(t, c.moveCount)
}

func TestClosedLoopEditorDoesNotCapturePlacement(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for _, site := range []int{west, east, east, east} {
		c.openSession(site, true).startTyping(20*time.Second, 0)
	}
	c.RunFor(20 * time.Second)
	require.Equal(t, []int{east, 1}, []int{c.owner, c.moveCount})
}

func TestThirdOfTheEditorsIsNotLeftWithALongWait(t *testing.T) {
	for minority, expectedRegion := range map[int]int{east: middle, middle: west} {
		t.Run(fmt.Sprint(minority), func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			for _, site := range []int{west, west, minority} {
				c.openSession(site, true).startTyping(20*time.Second, 200*time.Millisecond)
			}
			c.RunFor(20 * time.Second)
			c.requireRegion(expectedRegion)
		})
	}
}

func TestMeasurementOverridesCoordinates(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for site := middle; site < middle+3; site++ {
		c.extraRTTs[[2]int{site, east}] = 60 * time.Millisecond
	}
	c.RunFor(30 * time.Second)
	c.openSession(west, true).startTyping(2*time.Minute, time.Second)
	c.openSession(east, true).typeFor(2 * time.Minute)
	require.NotContains(t, []int{middle, middle + 1, middle + 2}, c.owner)
	require.LessOrEqual(t, c.moveCount, 1)
}

func TestFullSiteSpillsToTheNextBest(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.runAt(east, func(f *fabric.Fabric) { f.SetDiskLow(true) })
	editor := c.openSession(east, true)
	c.waitForOwner(east+1, 3*time.Second)
	c.runAt(east, func(f *fabric.Fabric) { f.SetDiskLow(false) })
	editor.typeFor(time.Minute)
	require.Equal(t, east, c.owner)
}

func TestSpilledDocumentFollowsAtItsNextEditOnceTheSiteCanHost(t *testing.T) {
	c := startCluster(t, placement.Config{})
	setEastFull := func(isFull bool) {
		for site := east; site < len(sitePositionsMs); site++ {
			c.runAt(site, func(f *fabric.Fabric) { f.SetDiskLow(isFull) })
		}
		c.RunFor(10 * time.Second)
	}
	setEastFull(true)
	editor := c.openSession(east, true)
	c.RunFor(5 * time.Second)
	require.InDelta(t, middle+1.5, c.owner, 1.5)
	setEastFull(false)
	editor.startTyping(0, 0)
	c.waitForOwner(east, 3*time.Second)
}

// keepEditsActive gives the node of site the edit events that a gateway would post for its typists.
func (c *cluster) keepEditsActive(site int) {
	c.Nodes()[site].Environment().Admission.Post(admission.Edit, func() {})
	c.AfterFunc(time.Second, func() { c.keepEditsActive(site) })
}

func TestSiteThatFillsInAStormSpillsItsQueue(t *testing.T) {
	const documentCount = 300
	c := startCluster(t, placement.Config{})
	c.openDocuments(east, c.createDocuments(documentCount))
	c.keepEditsActive(east)
	c.RunFor(time.Second)
	c.runAt(east, func(f *fabric.Fabric) { f.SetDiskLow(true) })
	c.RunFor(10 * time.Second)
	require.InDelta(t, 80, c.moveCounts[east], 40)
	require.Equal(t, documentCount, c.moveCounts[east]+c.moveCounts[east+1])
}

func TestBacklogOfMovesSpillsToTheNextSite(t *testing.T) {
	const documentCount = 4000
	c := startCluster(t, placement.Config{})
	c.openDocuments(east, c.createDocuments(documentCount))
	c.keepEditsActive(east)
	c.RunFor(4 * time.Second)
	require.Greater(t, c.moveCounts[east+1], c.moveCounts[east])
}

func TestStormIsPacedAtASiteThatHoldsItsReplicas(t *testing.T) {
	const holder = west + 2
	c := startCluster(t, placement.Config{})
	c.openDocuments(holder, c.createDocuments(300))
	c.keepEditsActive(holder)
	// Each move ends one commit of the home shard after its admission, so the rate shows in a later second.
	c.RunFor(time.Second)
	firstCount := c.moveCounts[holder]
	require.LessOrEqual(t, firstCount, 143)
	c.RunFor(time.Second)
	require.InDelta(t, 133, c.moveCounts[holder]-firstCount, 10)
	c.RunFor(2 * time.Second)
	require.Equal(t, 300, c.moveCounts[holder])
}

func TestReplicasReturnAfterAFault(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor, original := c.openSession(west, true), c.listReplicaSites()
	c.Nodes()[west+1].Crash()
	editor.typeFor(15 * time.Second)
	require.NotEqual(t, original, c.listReplicaSites())
	c.Nodes()[west+1].Start()
	editor.typeFor(20 * time.Second)
	require.Equal(t, original, c.listReplicaSites())
}

func TestReplicasDoNotReturnWhileTheirNodeCatchesUp(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor, original := c.openSession(west, true), c.listReplicaSites()
	c.Nodes()[west+1].Pause()
	editor.typeFor(15 * time.Second)
	c.Nodes()[west+1].Resume()
	editor.typeFor(timeouts.Recovery + time.Second)
	require.NotEqual(t, original, c.listReplicaSites())
	editor.typeFor(time.Minute)
	require.Equal(t, original, c.listReplicaSites())
}

func TestIdleDocumentReturnsWithItsEditorsAfterAFailover(t *testing.T) {
	const home = west + 3
	c := startCluster(t, placement.Config{})
	for site := range home + 1 {
		for other := range site {
			c.extraRTTs[[2]int{other, site}] = 15 * time.Millisecond
		}
	}
	c.RunFor(time.Minute)
	editor := c.openSession(home, true)
	c.waitForOwner(home, 3*time.Second)
	c.RunFor(3 * time.Second)
	c.Nodes()[home].Crash()
	editor.connectAt(west, true)
	c.RunFor(4 * time.Second)
	require.NotEqual(t, home, c.owner)
	c.Nodes()[home].Start()
	c.RunFor(5 * time.Second)
	editor.closeSession()
	editor.connectAt(home, true)
	c.waitForOwner(home, 3*time.Second)
}

func TestOperatorMoveHoldsForAMinute(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editor := c.openSession(west, true)
	editor.typeFor(time.Second)
	c.submitRequest(west, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(east)}}})
	editor.typeFor(55 * time.Second)
	require.Equal(t, "an operator moved it from site0", c.locateDocument().Reason)
	c.waitForOwner(west, 10*time.Second)
}

func TestOnlyANewEditorEndsTheHoldOfAnOperatorMove(t *testing.T) {
	for name, idleSites := range map[string][]int{"an editor at the target": {east}, "editors at many sites": {1, 2, 3, 4, 5, 6, 7}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			editor := c.openSession(west, true)
			editor.typeFor(time.Second)
			for _, site := range idleSites {
				c.openSession(site, true)
			}
			c.RunFor(time.Second)
			c.submitRequest(west, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(east)}}})
			editor.typeFor(30 * time.Second)
			require.Equal(t, east, c.owner)
			c.openSession(west, true).typeFor(10 * time.Second)
			require.NotEqual(t, east, c.owner)
		})
	}
}

func TestBaselinesIgnoreEditors(t *testing.T) {
	for name, expected := range map[string]int{"static": west, "central": middle} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{Policy: baseline.FindPolicy(name, getSiteName(middle))})
			c.openSession(east, true).typeFor(time.Minute)
			require.Equal(t, []int{expected, 0}, []int{c.owner, c.moveCount})
		})
	}
}
