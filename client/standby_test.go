package client_test

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/socket"
)

// standbyFixture is a listener in Paris that has a standby in London, and would ping only after an hour.
type standbyFixture struct {
	*testCluster
	client   *client.Client
	session  *client.Session
	connects <-chan string
	// watches receives whether London watches Paris.
	watches chan bool
	// reports receives the nodes that the client calls silent.
	reports chan string
}

func (f *standbyFixture) SetWatched(_, node string, isWatched bool) {
	if node == "paris-1" {
		f.watches <- isWatched
	}
}

func (f *standbyFixture) HandleClientReport(_, node string, _ time.Duration) { f.reports <- node }

func startStandby(t *testing.T) *standbyFixture {
	t.Parallel()
	f := &standbyFixture{watches: make(chan bool, 10), reports: make(chan string, 100)}
	f.testCluster = startCluster(t, gateway.Config{Watcher: f}, "paris", "london")
	f.client, f.connects = f.newClient(client.Config{KeepaliveInterval: time.Hour})
	waitForSite(t, f.connects, "paris")
	f.session = openSession(t, f.client, "notes", client.SessionOptions{})
	require.True(t, receiveValue(t, f.watches))
	return f
}

func (f *standbyFixture) countDials(site string) int {
	node := f.nodes[site]
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return len(node.connections)
}

func TestStandbyTakesOverWithoutAHandshake(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *standbyFixture){
		"pause": func(t *testing.T, f *standbyFixture) {
			f.nodes["paris"].pauseOutput(t)
			f.nodes["london"].WarnStandbys("paris", "paris-1", true)
		},
		"isolation": func(_ *testing.T, f *standbyFixture) {
			f.nodes["london"].WarnStandbys("paris", "paris-1", true)
			f.nodes["paris"].health.Store(wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "no other site answers"))
			f.nodes["paris"].healthChanges <- struct{}{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startStandby(t)
			dialCount := f.countDials("london")
			injectFault(t, f)
			require.Equal(t, "london", receiveValue(t, f.connects))
			require.False(t, receiveValue(t, f.watches), "the connection is no standby any more")
			require.Equal(t, "london", appendEdit(t, f.session, "x").EntrySite)
			require.Equal(t, dialCount, f.countDials("london"))
			sessions := f.ListSessions("notes")
			require.Equal(t, "paris", sessions[len(sessions)-1].SuspectedSite)
		})
	}
}

func startScriptedStandby(t *testing.T) (c *client.Client, primary, spare *scriptedConn, dials chan *scriptedConn) {
	c, dials = startScriptedClient(t)
	acceptDial := func(site string) *scriptedConn {
		conn, hello := <-dials, newHello(site)
		hello.GetHello().AcceptsStandby = new(true)
		sendFrame(conn, hello)
		return conn
	}
	primary = acceptDial("paris")
	_, err := c.Open("notes", client.SessionOptions{})
	require.NoError(t, err)
	sendFrame(primary, newOpened(primary.takeMessages()[0].Id, 0))
	go answerPings(t.Context(), primary)
	spare = acceptDial("london")
	require.NotNil(t, spare.takeOnlyMessage(t).GetStandby())
	return c, primary, spare, dials
}

func TestClientThatHasReturnedDialsItsStandbyAsEarlyAsANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		_, err := c.Open("notes", client.SessionOptions{})
		require.NoError(t, err)
		acceptDial := func(site string) *scriptedConn {
			conn := <-dials
			for ; conn.address != site+":80"; conn = <-dials {
				require.NoError(t, conn.Close())
			}
			hello := newHello(site)
			hello.GetHello().AcceptsStandby = new(true)
			sendFrame(conn, hello)
			go answerPings(t.Context(), conn)
			time.Sleep(time.Second)
			for len(dials) > 0 {
				require.NoError(t, (<-dials).Close())
			}
			return conn
		}
		require.NoError(t, acceptDial("paris").Close())
		acceptDial("london")
		acceptDial("paris")
		returnedAt := time.Now()
		acceptDial("london")
		require.Less(t, time.Since(returnedAt), 10*time.Second, "the clock is simulated")
	})
}

func TestClientWithARecentEditAsksToBeWarnedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, spare, _ := startScriptedStandby(t)
		require.NotNil(t, (<-spare.received).GetPing())
		sendFrame(spare, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: 1}}})
		time.Sleep(time.Second)
		c.ReportEdit()
		require.IsType(t, &protocol.ClientMessage_PrimarySilenceMs{}, (<-spare.received).Body)
	})
}

const crowdSpreadMs = 8000

// losePrimary returns the standby of a Client whose node has closed its connection. The Client has dialled its own site, and asked the standby.
func losePrimary(t *testing.T, spreadMs uint32) (spare *scriptedConn, dials chan *scriptedConn) {
	_, primary, spare, dials := startScriptedStandby(t)
	sendFrame(primary, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: 1, ReconnectSpreadMs: &spreadMs}}})
	primary.Close()
	redial := <-dials
	require.Equal(t, "paris:80", redial.address)
	redial.Close()
	require.IsType(t, &protocol.ClientMessage_PrimarySilenceMs{}, spare.takeMessages()[0].Body)
	return spare, dials
}

func TestClientThatHasLostItsNodeDialsNoOtherSiteWhileItsStandbyIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare, dials := losePrimary(t, crowdSpreadMs)
		time.Sleep(1500 * time.Millisecond)
		sendFrame(spare, &protocol.ServerMessage{Body: &protocol.ServerMessage_StandbyWarning{StandbyWarning: protocol.StandbyWarning_STANDBY_WARNING_FAILED}})
		require.True(t, slices.ContainsFunc(spare.takeMessages(), func(message *protocol.ClientMessage) bool { return message.GetOpen() != nil }))
		require.Empty(t, dials)
	})
}

func TestClientDialsOtherSitesIfItsStandbyHasNoWarning(t *testing.T) {
	for name, test := range map[string]struct {
		answer        func(*scriptedConn)
		spreadMs      uint32
		expectedDelay time.Duration
	}{
		"pong": {func(spare *scriptedConn) {
			sendFrame(spare, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: 1}}})
		}, crowdSpreadMs, 100 * time.Millisecond},
		"close":                   {func(spare *scriptedConn) { spare.Close() }, crowdSpreadMs, 100 * time.Millisecond},
		"silence in a crowd":      {func(*scriptedConn) {}, crowdSpreadMs, 2100 * time.Millisecond},
		"silence without a crowd": {func(*scriptedConn) {}, 0, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				spare, dials := losePrimary(t, test.spreadMs)
				askedAt := time.Now()
				test.answer(spare)
				for conn := <-dials; conn.address != "london:80"; conn = <-dials {
					conn.Close()
				}
				require.Equal(t, test.expectedDelay, time.Since(askedAt))
			})
		})
	}
}

func TestOnlyAQuietClientOfACrowdedNodeDelaysItsReconnect(t *testing.T) {
	const unreachedSpreadMs = math.MaxUint32
	for name, test := range map[string]struct {
		beforeLoss, afterLoss func(*client.Client, *client.Session)
		isDelayed             bool
	}{
		"quiet":       {isDelayed: true},
		"recent edit": {beforeLoss: func(c *client.Client, _ *client.Session) { c.ReportEdit() }},
		"edit during the delay": {afterLoss: func(_ *client.Client, session *client.Session) {
			_, _ = session.Submit([]byte("x"))
		}},
		"broadcast":          {afterLoss: func(_ *client.Client, session *client.Session) { _ = session.Broadcast(nil) }},
		"y-websocket update": {afterLoss: func(c *client.Client, _ *client.Session) { c.CheckNode() }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, dials := startScriptedClient(t)
				primary := <-dials
				sendFrame(primary, newHello("paris"))
				require.NotNil(t, primary.takeOnlyMessage(t).GetPing())
				session, err := c.Open("notes", client.SessionOptions{})
				require.NoError(t, err)
				pong := &protocol.Pong{Nonce: 1, ReconnectSpreadMs: new(uint32(unreachedSpreadMs))}
				sendFrame(primary, newOpened(primary.takeOnlyMessage(t).Id, 0), &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: pong}})
				synctest.Wait()
				if test.beforeLoss != nil {
					test.beforeLoss(c, session)
				}
				primary.Close()
				synctest.Wait()
				go func() { _, _, _ = c.WatchNode(t.Context()) }()
				synctest.Wait()
				if test.afterLoss != nil {
					test.afterLoss(c, session)
				}
				time.Sleep(500 * time.Millisecond)
				synctest.Wait()
				require.Equal(t, test.isDelayed, len(dials) == 0)
			})
		})
	}
}

func TestBusyNoticeDelaysTheStandbyOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		primary, hello := <-dials, newHello("paris")
		hello.GetHello().AcceptsStandby = new(true)
		sendFrame(primary, hello)
		_, err := c.Open("notes", client.SessionOptions{})
		require.NoError(t, err)
		busy := &protocol.ServerMessage{Body: &protocol.ServerMessage_Busy{Busy: &protocol.Busy{DurationMs: 1000}}}
		sendFrame(primary, newOpened(primary.takeMessages()[0].Id, 0), busy)
		go answerPings(t.Context(), primary)
		noticeAt := time.Now()
		require.Equal(t, "london:80", (<-dials).address)
		require.InDelta(t, 8, time.Since(noticeAt).Seconds(), 2)
	})
}

func answerPings(ctx context.Context, conn *scriptedConn) {
	for {
		select {
		case message := <-conn.received:
			sendFrame(conn, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: message.GetPing().GetNonce()}}})
		case <-ctx.Done():
			return
		}
	}
}

func TestFalseWarningLeavesTheClientAtItsNode(t *testing.T) {
	f := startStandby(t)
	f.nodes["london"].WarnStandbys("paris", "paris-1", true)
	time.Sleep(500 * time.Millisecond)
	require.Equal(t, "paris", appendEdit(t, f.session, "x").EntrySite)
}

func TestUnansweredPingIsReportedToTheStandby(t *testing.T) {
	f := startStandby(t)
	f.nodes["paris"].pauseOutput(t)
	require.Eventually(t, func() bool {
		f.client.CheckNode()
		return len(f.reports) > 0
	}, testTimeout, 10*time.Millisecond)
	require.Equal(t, "paris-1", <-f.reports)
}

func TestStandbyEndsWithItsClient(t *testing.T) {
	f := startStandby(t)
	f.client.Close()
	require.False(t, receiveValue(t, f.watches))
}

func TestWatchedNodeEndsAtAFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	baseURL, connected, err := c.WatchNode(newContext(t))
	require.NoError(t, err)
	require.Equal(t, cluster.nodes["paris"].URL, baseURL)
	require.NoError(t, connected.Err())

	cluster.nodes["paris"].setCrashed(true)
	receiveValue(t, connected.Done())
	baseURL, _, err = c.WatchNode(newContext(t))
	require.NoError(t, err)
	require.Equal(t, cluster.nodes["london"].URL, baseURL)
}

func TestClientLeavesANodeThatHasRefusedAnotherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	c.ReportRefusal(cluster.nodes["london"].URL)
	c.ReportRefusal(cluster.nodes["paris"].URL)
	waitForSite(t, connects, "london")
}

func TestClientLeavesASiteThatIsIsolatedForAnotherConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	c.ReportIsolation(cluster.nodes["paris"].URL)
	waitForSite(t, connects, "london")
}

func TestClientDoesNotReturnToANodeThatHasNoRoomForItsProviders(t *testing.T) {
	t.Parallel()
	const maxConnections = 10
	cluster := startCluster(t, gateway.Config{Limits: socket.Limits{MaxConnections: maxConnections}}, "paris", "london")
	for range maxConnections - 2 {
		_, connects := cluster.newClient(client.Config{})
		waitForSite(t, connects, "paris")
	}
	refusals := make(chan error, 1)
	c, connects := cluster.newClient(client.Config{ReturnInterval: 20 * time.Millisecond, OnDialError: func(err error) {
		select {
		case refusals <- err:
		default:
		}
	}})
	waitForSite(t, connects, "paris")
	c.ReportRefusal(cluster.nodes["paris"].URL)
	waitForSite(t, connects, "london")
	require.ErrorContains(t, receiveValue(t, refusals), "nearly full")
}

func TestClientReturnsOnlyToANodeThatHasRecovered(t *testing.T) {
	t.Parallel()
	var isRecovering atomic.Bool
	cluster := startCluster(t, gateway.Config{IsRecovering: isRecovering.Load}, "paris", "london")
	refusals := make(chan error, 1)
	c, connects := cluster.newClient(client.Config{ReturnInterval: 20 * time.Millisecond, OnDialError: func(err error) {
		select {
		case refusals <- err:
		default:
		}
	}})
	waitForSite(t, connects, "paris")
	isRecovering.Store(true)
	c.ReportRefusal(cluster.nodes["paris"].URL)
	waitForSite(t, connects, "london")
	require.ErrorContains(t, receiveValue(t, refusals), "recovering")
	isRecovering.Store(false)
	waitForSite(t, connects, "paris")
}
