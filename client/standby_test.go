package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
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

func TestClientThatHasLostItsNodeAsksItsStandbyForTheWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		acceptDial := func(site string) *scriptedConn {
			conn, hello := <-dials, newHello(site)
			hello.GetHello().AcceptsStandby = new(true)
			sendFrame(conn, hello)
			return conn
		}
		primary := acceptDial("paris")
		_, err := c.Open("notes", client.SessionOptions{})
		require.NoError(t, err)
		sendFrame(primary, newOpened(primary.takeMessages()[0].Id, 0))
		go answerPings(t.Context(), primary)
		spare := acceptDial("london")
		require.NotNil(t, spare.takeOnlyMessage(t).GetStandby())

		primary.Close()
		<-dials
		require.IsType(t, &protocol.ClientMessage_PrimarySilenceMs{}, spare.takeOnlyMessage(t).Body)
	})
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
