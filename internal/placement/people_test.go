package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/placement"
)

// typeSlowly is typeFor with few enough edits to simulate hours.
func (e *client) typeSlowly(duration time.Duration) {
	e.startTyping(duration-300*time.Millisecond, 2*time.Second)
	e.cluster.RunFor(duration)
}

func TestHandoffFromAnOpenTab(t *testing.T) {
	for name, test := range map[string]struct {
		isHidden         bool
		silence, timeout time.Duration
	}{
		"hidden":       {true, time.Second, 3 * followTimeout},
		"silent":       {false, 10 * time.Minute, 3 * followTimeout},
		"just stopped": {false, 0, 50 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			first := c.openSession(west, true)
			first.typeFor(10 * time.Second)
			first.setHidden(test.isHidden)
			c.RunFor(test.silence)
			c.openSession(east, true).startTyping(time.Minute, 200*time.Millisecond)
			c.waitForOwner(east, test.timeout)
			// The new owner does not take the first tab for a newcomer.
			c.RunFor(time.Minute)
			require.Equal(t, 1, c.moveCount)
		})
	}
}

func TestAlternationSurvivesAMoveAndEndsAfterFifteenMinutes(t *testing.T) {
	c := startCluster(t, placement.Config{})
	first := c.openSession(west, true)
	first.typeFor(10 * time.Second)
	second := c.openSession(east, true)
	second.typeFor(10 * time.Second)
	first.typeFor(10 * time.Second)
	second.typeSlowly(14*time.Minute + 50*time.Second)
	c.requireRegion(middle)
	second.typeSlowly(20 * time.Second)
	require.Equal(t, []int{east, 2}, []int{c.owner, c.moveCount})
}

func TestTurnsSettle(t *testing.T) {
	for _, sites := range [][]int{{west, east}, {west, east, middle + 3}} {
		for turn, maxMoveCount := range map[time.Duration]int{time.Second: 1, 44 * time.Second: 1, 50 * time.Second: 5, 5 * time.Minute: 5} {
			t.Run(fmt.Sprint(sites, turn), func(t *testing.T) {
				c := startCluster(t, placement.Config{})
				var editors []*client
				for _, site := range sites {
					editors = append(editors, c.openSession(site, true))
				}
				c.RunFor(10 * time.Second)
				takeTurns := func() {
					for index := range 2 * len(editors) {
						editors[index%len(editors)].typeSlowly(turn)
					}
				}
				takeTurns()
				settledCount := c.moveCount
				require.LessOrEqual(t, settledCount, maxMoveCount)
				takeTurns()
				require.Equal(t, settledCount, c.moveCount)
				c.requireRegion(middle)
			})
		}
	}
}

func TestTabsThatAreHiddenBetweenTurnsSettle(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editors := []*client{c.openSession(west, true), c.openSession(east, true)}
	for index := range 12 {
		editors[index%2].setHidden(false)
		editors[index%2].typeFor(10 * time.Second)
		editors[index%2].setHidden(true)
	}
	require.LessOrEqual(t, c.moveCount, 4)
	c.requireRegion(middle)
	editors[0].setHidden(false)
	editors[0].typeFor(time.Minute)
	require.Equal(t, west, c.owner)
}

func TestTypistsOutweighTabsAndBots(t *testing.T) {
	for name, test := range map[string]struct {
		subject     string
		isBot       bool
		typingCount int
	}{"idle tabs": {}, "one typing tab": {typingCount: 1}, "one subject": {"ada", false, 10}, "bots": {"", true, 10}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			for index := range 10 {
				if tab := c.openAs(west, test.subject, test.isBot); index < test.typingCount {
					tab.startTyping(time.Minute, time.Second)
				}
			}
			c.RunFor(5 * time.Second)
			for range 3 {
				c.openSession(east, true).startTyping(time.Minute, 200*time.Millisecond)
			}
			c.waitForOwner(east, 10*time.Second)
			c.RunFor(20 * time.Second)
			require.Equal(t, 1, c.moveCount)
		})
	}
}

func TestBotDoesNotPull(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.openAs(east, "", true).typeFor(time.Minute)
	require.Zero(t, c.moveCount)
}

func TestProvisionalSessionPullsOnlyIfItStays(t *testing.T) {
	c := startCluster(t, placement.Config{})
	visitor := c.newClient(documentID, c.newClientID())
	visitor.Options.IsProvisional = true
	visitor.connectAt(east, true)
	visitor.startTyping(time.Minute, 200*time.Millisecond)
	c.RunFor(3 * time.Second)
	require.Zero(t, c.moveCount)
	c.waitForOwner(east, 2*time.Second)
}

func TestSubjectIsFollowedAfterEachSilentLoss(t *testing.T) {
	c := startCluster(t, placement.Config{})
	for _, site := range []int{west, east, west, middle, east} {
		c.openAs(site, "ada", false).typeFor(3 * time.Second)
		require.Equal(t, site, c.owner)
		c.RunFor(10 * time.Second)
	}
}

func TestSubjectThatTypesAtTwoSitesSettles(t *testing.T) {
	c := startCluster(t, placement.Config{})
	editors := []*client{c.openAs(west, "team", false), c.openAs(east, "team", false)}
	for index := range 12 {
		editors[index%2].typeFor(10 * time.Second)
	}
	require.LessOrEqual(t, c.moveCount, 3)
	c.requireRegion(middle)
}

func TestTurnsSettleWhileLinksFlap(t *testing.T) {
	for name, chooseSite := range map[string]func(c *cluster, round int) int{
		"an entry site": func(*cluster, int) int { return east },
		"both":          func(_ *cluster, round int) int { return round % 2 * east },
		"the owner":     func(c *cluster, round int) int { return []int{c.owner, east, west}[round%3] },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, placement.Config{})
			c.allowsErrors = true
			editors := []*client{c.openSession(west, true), c.openSession(east, true)}
			takeTurns := func() {
				for index := range 4 {
					editors[index%2].typeFor(4 * time.Second)
				}
			}
			for round := range 6 {
				takeTurns()
				partition := c.Isolate(c.Nodes()[chooseSite(c, round)])
				takeTurns()
				c.requireRegion(middle)
				partition.Heal()
			}
			require.LessOrEqual(t, c.moveCount, 4)
		})
	}
}

func TestIdleEditorsDoNotTakeADocument(t *testing.T) {
	c := startCluster(t, placement.Config{})
	typist := c.openSession(west, true)
	for range 3 {
		c.openSession(east, true)
	}
	typist.typeFor(time.Minute)
	require.Zero(t, c.moveCount)
}

func TestTravellerDoesNotWaitForSomebodyWhoHasJustLeft(t *testing.T) {
	c := startCluster(t, placement.Config{})
	traveller, other := c.openSession(west, true), c.openSession(west, true)
	other.typeFor(10 * time.Second)
	other.closeSession()
	traveller.closeSession()
	traveller.connectAt(east, true)
	c.waitForOwner(east, 3*followTimeout)
}
