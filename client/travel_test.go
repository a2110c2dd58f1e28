package client_test

import (
	"fmt"
	"maps"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/discovery"
)

const homeSite = "7-4"

var homePosition = position{7.2, 3.9}

// runAtHome calls test in simulated time, with an editor that has found homeSite.
func runAtHome(t *testing.T, accessRTTMs float64, nodeCount uint32, test func(*testing.T, *gridNetwork, *client.Client, *client.Session)) {
	synctest.Test(t, func(t *testing.T) {
		network := newGridNetwork(homePosition, accessRTTMs, nodeCount)
		c, session := network.startEditor(t, nil)
		time.Sleep(2 * time.Second)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, len(network.takeDialedSites()), 1+12)
		test(t, network, c, session)
	})
}

func TestReturnVisitSearchesOnlyOnAnotherNetwork(t *testing.T) {
	runAtHome(t, 80, 1, func(t *testing.T, network *gridNetwork, c *client.Client, _ *client.Session) {
		network.startEditor(t, c.SiteHint())
		time.Sleep(time.Minute)
		require.Equal(t, []string{homeSite}, network.takeDialedSites())

		network.applyChange(func() { network.user = position{6, 4} })
		_, session := network.startEditor(t, c.SiteHint())
		time.Sleep(2 * time.Second)
		require.Equal(t, "6-4", appendEdit(t, session, "x").EntrySite)
	})
}

func TestLaptopThatWakesElsewhereFindsItsNearestSite(t *testing.T) {
	for _, isNotified := range []bool{false, true} {
		runAtHome(t, 20, 1, func(t *testing.T, network *gridNetwork, c *client.Client, session *client.Session) {
			network.applyChange(func() { network.user, network.generation = position{1, 9}, 1 })
			if isNotified {
				c.HandleNetworkChange()
			} else {
				submitEdit(t, session, "x")
			}
			time.Sleep(2500 * time.Millisecond)
			require.Equal(t, "1-9", appendEdit(t, session, "x").EntrySite)
		})
	}
}

func TestJourneyToNeighbourIsNotTakenForFailover(t *testing.T) {
	for expectedSite, isReset := range map[string]bool{"6-4": false, "5-4": true} {
		runAtHome(t, 10, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
			network.applyChange(func() {
				if network.user, network.generation = network.positions[expectedSite], 1; isReset {
					network.nodeEnds[homeSite].Close()
				}
			})
			submitEdit(t, session, "x")
			time.Sleep(2 * time.Second)
			require.Equal(t, expectedSite, appendEdit(t, session, "x").EntrySite)
			network.takeDialedSites()
			time.Sleep(time.Minute)
			require.Empty(t, network.takeDialedSites())
		})
	}
}

func TestFirstAckAfterOutageComesFromSameSiteWithinOneSecond(t *testing.T) {
	for _, outcome := range []dialOutcome{ignored, reset} {
		for _, outageMs := range []time.Duration{0, 200, 450, 700, 1100, 2500, 10_000, 50_000} {
			t.Run(fmt.Sprint(outcome, outageMs*time.Millisecond), func(t *testing.T) {
				runAtHome(t, 80, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
					network.applyChange(func() { network.decideDial, network.generation = decideAlways(outcome), 1 })
					time.AfterFunc(outageMs*time.Millisecond, func() { network.applyChange(func() { network.decideDial = decideAlways(served) }) })
					returnsAt := time.Now().Add(outageMs * time.Millisecond)
					require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
					require.Less(t, time.Since(returnsAt), time.Second)
				})
			})
		}
	}
}

func TestClientOfFailedSiteReturnsWithoutSearch(t *testing.T) {
	runAtHome(t, 10, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
		network.applyChange(func() {
			network.generation = 1
			network.decideDial = func(site string) dialOutcome { return map[string]dialOutcome{homeSite: ignored}[site] }
		})
		failedAt := time.Now()
		neighbour := appendEdit(t, session, "x").EntrySite
		require.Less(t, time.Since(failedAt), 550*time.Millisecond)
		network.applyChange(func() { network.decideDial = decideAlways(served) })
		time.Sleep(time.Minute)
		require.ElementsMatch(t, []string{homeSite, neighbour, homeSite}, network.takeDialedSites())
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
	})
}

func TestClientOfCrashedOrIsolatedSiteReturns(t *testing.T) {
	isolation := &protocol.ServerMessage{Body: &protocol.ServerMessage_GoAway{GoAway: protocol.NewError(protocol.CodeSiteIsolated, "no other site answers")}}
	for _, injectFault := range []func(net.Conn){func(conn net.Conn) { conn.Close() }, func(conn net.Conn) { sendFrame(conn, isolation) }} {
		runAtHome(t, 10, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
			var conn net.Conn
			network.applyChange(func() {
				conn = network.nodeEnds[homeSite]
				network.decideDial = func(site string) dialOutcome { return map[string]dialOutcome{homeSite: reset}[site] }
			})
			injectFault(conn)
			require.NotEqual(t, homeSite, appendEdit(t, session, "x").EntrySite)
			network.applyChange(func() { network.decideDial = decideAlways(served) })
			time.Sleep(31 * time.Second)
			require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
		})
	}
}

func TestSearchIsRepeatedWhileNearestSiteIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newGridNetwork(homePosition, 10, 1)
		network.decideDial = func(site string) dialOutcome { return map[string]dialOutcome{homeSite: reset}[site] }
		_, session := network.startEditor(t, nil)
		time.Sleep(3 * time.Second)
		network.applyChange(func() { network.decideDial = decideAlways(served) })
		time.Sleep(35 * time.Second)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
	})
}

func TestSearchIsRepeatedAfterProvisionalSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newGridNetwork(homePosition, 10, 1)
		completeCatalogs := maps.Clone(network.catalogs)
		for name, complete := range completeCatalogs {
			sites, _ := complete.GetNearbySites()
			network.catalogs[name] = &discovery.Catalog{}
			network.catalogs[name].SetNearbySites(sites[:1])
			network.catalogs[name].SetProvisional(true)
		}
		_, session := network.startEditor(t, nil)
		time.Sleep(3 * time.Second)
		require.NotEqual(t, homeSite, appendEdit(t, session, "x").EntrySite)
		network.applyChange(func() { network.catalogs = completeCatalogs })
		time.Sleep(time.Minute)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
	})
}

func TestClientStaysWhileLoadBalancerChoosesFaultyNodes(t *testing.T) {
	runAtHome(t, 10, 3, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
		outcomes := []dialOutcome{refusedByStoppingNode, ignored, refusedByStoppingNode}
		var conn net.Conn
		network.applyChange(func() {
			conn = network.nodeEnds[homeSite]
			network.decideDial = func(site string) (outcome dialOutcome) {
				if site == homeSite && len(outcomes) > 0 {
					outcome, outcomes = outcomes[0], outcomes[1:]
				}
				return outcome
			}
		})
		sendFrame(conn, shutdownNotice)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
		network.applyChange(func() { require.Empty(t, outcomes) })
	})
}

func TestClientAvoidsBusySiteForTheTimeThatItAsks(t *testing.T) {
	runAtHome(t, 10, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
		sendFrame(network.nodeEnds[homeSite], &protocol.ServerMessage{Body: &protocol.ServerMessage_AvoidSiteMs{AvoidSiteMs: 900_000}})
		for _, delay := range []time.Duration{time.Second, 898 * time.Second} {
			time.Sleep(delay)
			require.EqualValues(t, gridSpacingMs, network.positions[homeSite].computeRTTMs(network.positions[appendEdit(t, session, "x").EntrySite]))
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
	})
}

func TestClientThatANeighbourHasSentAwayStillReturnsToItsOwnSite(t *testing.T) {
	runAtHome(t, 10, 1, func(t *testing.T, network *gridNetwork, _ *client.Client, session *client.Session) {
		network.applyChange(func() {
			network.generation = 1
			network.decideDial = func(site string) dialOutcome { return map[string]dialOutcome{homeSite: reset}[site] }
		})
		neighbour := appendEdit(t, session, "x").EntrySite
		sendFrame(network.nodeEnds[neighbour], &protocol.ServerMessage{Body: &protocol.ServerMessage_AvoidSiteMs{AvoidSiteMs: 900_000}})
		time.Sleep(time.Second)
		require.NotContains(t, []string{homeSite, neighbour}, appendEdit(t, session, "x").EntrySite)
		network.applyChange(func() { network.decideDial = decideAlways(served) })
		time.Sleep(time.Minute)
		require.Equal(t, homeSite, appendEdit(t, session, "x").EntrySite)
	})
}

func TestFindNearestURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, err := client.FindNearestURL(t.Context(), client.Config{URLs: []string{"http://0-0"}, Dial: newGridNetwork(homePosition, 40, 1).dialSite})
		require.NoError(t, err)
		require.Equal(t, "http://"+homeSite, url)
		time.Sleep(time.Second)
	})
}
