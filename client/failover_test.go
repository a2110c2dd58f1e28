package client_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/socket"
)

// holdAppends withholds the answers to appends, and returns the functions that apply and answer them.
func holdAppends(cluster *testCluster) <-chan func() {
	held := make(chan func(), 1000)
	cluster.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		held <- func() { done(execute()) }
	})
	return held
}

func TestFailoverResendsOnceAndReturnsToNearestSite(t *testing.T) {
	faults := map[string]func(*testing.T, *testNode) (heal func()){
		"crash": func(_ *testing.T, node *testNode) func() {
			node.setCrashed(true)
			return func() { node.setCrashed(false) }
		},
		"pause": func(t *testing.T, node *testNode) func() { return node.pauseOutput(t) },
		"isolation": func(_ *testing.T, node *testNode) func() {
			node.health.Store(wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "no other site answers"))
			return func() { node.health.Store(nil) }
		},
	}
	for name, injectFault := range faults {
		t.Run(name+"/sites", func(t *testing.T) { checkFailoverAndReturn(t, false, injectFault) })
		t.Run(name+"/seed", func(t *testing.T) { checkFailoverAndReturn(t, true, injectFault) })
	}
}

func checkFailoverAndReturn(t *testing.T, hasSeed bool, injectFault func(*testing.T, *testNode) (heal func())) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	var config client.Config
	if hasSeed {
		config.URLs = cluster.sites[0].URLs
	}
	c, connects := cluster.newClient(config)
	waitForSite(t, connects, "paris")
	onAck, acks := sendTo[client.Ack](10)
	session := openSession(t, c, "notes", client.SessionOptions{OnAck: onAck})
	submitEdit(t, session, "before")
	require.False(t, receiveValue(t, acks).Resent)
	require.Eventually(t, func() bool { return !hasSeed || c.SiteHint() != nil }, testTimeout, time.Millisecond)

	held := holdAppends(cluster)
	submitEdit(t, session, "during")
	applyOriginal := receiveValue(t, held)
	cluster.SetInterceptor(nil)
	heal := injectFault(t, cluster.nodes["paris"])

	ack := receiveValue(t, acks)
	require.Equal(t, client.Ack{
		ClientSeq: 2, Seq: 2, Epoch: 1, HistoryID: 1, Owner: "paris", StoredAt: []string{"paris", "london"}, Resent: true, EntrySite: "london",
	}, ack)
	sessions := cluster.ListSessions("notes")
	reopened := sessions[len(sessions)-1]
	require.Equal(t, "paris", reopened.SuspectedSite)
	require.Equal(t, []byte("paris"), reopened.RouteToken)
	require.EqualValues(t, 1, reopened.After)

	cluster.Run(applyOriginal)
	heal()
	// Both sites are on loopback, so after a change of the RTT by 3 ms, a search may rightly find London nearer. A client
	// without a seed never searches, and TestClientOfFailedSiteReturnsWithoutSearch has constant RTTs.
	expectedSite := "paris"
	require.Eventually(t, func() bool {
		if hasSeed && bytes.Contains(c.SiteHint(), []byte("london")) {
			expectedSite = "london"
			return true
		}
		return len(connects) > 0 && <-connects == "paris"
	}, testTimeout, time.Millisecond)
	require.Equal(t, expectedSite, appendEdit(t, session, "after").EntrySite)
	require.Equal(t, []string{"before", "during", "after"}, cluster.readEdits("notes"))
}

func TestFailoverSkipsSilentCandidates(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c", "d", "e", "f"}
	cluster := startCluster(t, gateway.Config{}, names...)
	for _, name := range names[:5] {
		cluster.nodes[name].pauseOutput(t)
	}
	c, _ := cluster.newClient(client.Config{})
	require.Equal(t, "f", appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), "x").EntrySite)
}

func TestShutdownMovesIdleViewer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	_, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	require.NoError(t, cluster.nodes["paris"].Shutdown(newContext(t)))
	require.Equal(t, "london", receiveValue(t, connects))
}

func TestIdleViewerLeavesSilentSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	_, err := c.Create(newContext(t), "notes")
	require.NoError(t, err)
	cluster.nodes["paris"].pauseOutput(t)
	pausedAt := time.Now()
	require.Equal(t, "london", receiveValue(t, connects))
	require.Less(t, time.Since(pausedAt), 5*time.Second, "1.7 s on an idle machine, and 10 s without Pong.keepalive_ms")
}

func TestIsolationMovesIdleViewer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{KeepaliveInterval: time.Hour})
	waitForSite(t, connects, "paris")
	_, err := c.Create(newContext(t), "notes")
	require.NoError(t, err)
	cluster.nodes["paris"].health.Store(wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "no other site answers"))
	cluster.nodes["paris"].healthChanges <- struct{}{}
	require.Equal(t, "london", receiveValue(t, connects))
}

func TestSlowOwnerCausesNoFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	cluster.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		time.AfterFunc(time.Second, func() { cluster.Run(func() { done(execute()) }) })
	})
	require.False(t, appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), "x").Resent)
	require.Empty(t, connects)
}

func TestRateLimitCausesNoFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{Limits: socket.Limits{MessagesPerSecond: 100}}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	startedAt := time.Now()
	appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), string(make([]byte, 200*4096)))
	require.Greater(t, time.Since(startedAt), 900*time.Millisecond, "200 units at 100 a second, with a burst of 100")
	require.Empty(t, connects)
}

func TestOfflineEditsAreSentAfterTravel(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "tokyo")
	c, _ := cluster.newClient(client.Config{Sites: cluster.sites[:1]})
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdit(t, session, "a")
	c.SetSites(nil)
	submitEdit(t, session, "b")
	require.Equal(t, 1, session.PendingCount())
	c.SetSites(cluster.sites[1:])
	require.Equal(t, "tokyo", appendEdit(t, session, "c").EntrySite)
	require.Equal(t, []string{"a", "b", "c"}, cluster.readEdits("notes"))
}

func TestRequestReportsDialErrorWhenContextEnds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris")
	cluster.nodes["paris"].setCrashed(true)
	ctx, cancel := context.WithCancel(t.Context())
	c, _ := cluster.newClient(client.Config{OnDialError: func(error) { cancel() }})
	for range 2 { // The second request starts after the end of ctx.
		_, err := c.Locate(ctx, "notes")
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorContains(t, err, "connection refused")
	}
}

// Appends fail before or after they are applied, or are answered out of order, while connections drop.
func TestEditsApplyOnceAndInOrderUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const editCount = 3000
	cluster := startCluster(t, gateway.Config{}, "paris", "london", "berlin")
	random := rand.New(rand.NewPCG(1, 2))
	cluster.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch random.IntN(20) {
		case 0:
			execute()
			fallthrough
		case 1:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
		case 2, 3:
			time.AfterFunc(time.Millisecond, func() { cluster.Run(func() { done(execute()) }) })
		case 4, 5:
			response := execute()
			time.AfterFunc(time.Millisecond, func() { cluster.Run(func() { done(response) }) })
		default:
			done(execute())
		}
	})
	c, _ := cluster.newClient(client.Config{})
	onAck, acks := sendTo[client.Ack](editCount)
	onPage, pages := sendTo[*client.Page](editCount)
	session := openSession(t, c, "notes", client.SessionOptions{OnAck: onAck, OnPage: onPage})

	var expected, delivered []string
	for seq := 1; seq <= editCount; seq++ {
		for len(expected) < min(seq+seq%400, editCount) {
			expected = append(expected, strconv.Itoa(len(expected)))
			submitEdit(t, session, expected[len(expected)-1])
		}
		ack := receiveValue(t, acks)
		require.EqualValues(t, []uint64{uint64(seq), uint64(seq)}, []uint64{ack.ClientSeq, ack.Seq})
		if seq%700 == 0 {
			cluster.nodes[ack.EntrySite].setCrashed(false)
		}
	}
	for len(delivered) < editCount {
		for _, edit := range receiveValue(t, pages).Edits {
			delivered = append(delivered, string(edit.Data))
		}
	}
	require.Equal(t, expected, delivered)
	require.Equal(t, expected, cluster.readEdits("notes"))
}

func TestNewConnectionMeasuresItsRTTAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris")
	writes := make(chan struct{}, 10)
	c, err := client.New(client.Config{
		Sites: cluster.sites, KeepaliveInterval: time.Hour,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := cluster.dialNode(ctx, network, address)
			return reportingConn{conn, writes}, err
		},
	})
	require.NoError(t, err)
	defer c.Close()
	for range 3 { // The upgrade request and two pings.
		receiveValue(t, writes)
	}
}

type reportingConn struct {
	net.Conn
	writes chan<- struct{}
}

func (c reportingConn) Write(data []byte) (int, error) {
	c.writes <- struct{}{}
	return c.Conn.Write(data)
}
