package emulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests assert only lower bounds on time, which hold on a loaded machine too.
const testRTT = 20 * time.Millisecond

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serveEcho(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}()
	}
}

// testNetwork has the node a-1, which dials, and the node b-1, which echoes.
type testNetwork struct {
	dialler, acceptor *Emulator
	listener          net.Listener
}

func startNetwork(t testing.TB, rtt time.Duration, config Config) *testNetwork {
	n := &testNetwork{listener: listenOnLoopback(t)}
	config.FaultsFile = filepath.Join(t.TempDir(), "faults.json")
	config.Sites = []Site{{"a", rtt, []Node{{Name: "a-1", Address: "unused"}}}, {"b", rtt, []Node{{Name: "b-1", Address: n.listener.Addr().String()}}}}
	require.NoError(t, os.WriteFile(config.FaultsFile, []byte("[]"), 0o600))
	var err error
	n.dialler, err = New(config, "a-1")
	require.NoError(t, err)
	n.acceptor, err = New(config, "b-1")
	require.NoError(t, err)
	go serveEcho(n.acceptor.WrapListener(n.listener))
	return n
}

func (n *testNetwork) setFaults(t *testing.T, faults ...Fault) {
	data, _ := json.Marshal(faults)
	require.NoError(t, os.WriteFile(n.dialler.FaultsFile, data, 0o600))
	require.NoError(t, n.dialler.ReloadFaults())
	require.NoError(t, n.acceptor.ReloadFaults())
}

func (n *testNetwork) dial(t testing.TB) net.Conn {
	conn, err := n.dialler.Dial(t.Context(), n.listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

var connectionKinds = map[string]func(testing.TB, time.Duration) net.Conn{
	"peer": func(t testing.TB, rtt time.Duration) net.Conn { return startNetwork(t, rtt, Config{}).dial(t) },
	"client": func(t testing.TB, rtt time.Duration) net.Conn {
		listener := listenOnLoopback(t)
		go serveEcho(listener)
		conn, err := DialClient(t.Context(), listener.Addr().String(), Path{RTT: rtt})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	},
}

func measureEcho(t testing.TB, conn net.Conn, byteCount int) time.Duration {
	sent, received := make([]byte, byteCount), make([]byte, byteCount)
	rand.Read(sent)
	startedAt := time.Now()
	go func() { _, _ = conn.Write(sent) }()
	_, err := io.ReadFull(conn, received)
	duration := time.Since(startedAt)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	return duration
}

func TestConnectionIsOrderedAndNeverEarly(t *testing.T) {
	for kind, dial := range connectionKinds {
		t.Run(kind, func(t *testing.T) {
			startedAt := time.Now()
			conn := dial(t, testRTT)
			require.GreaterOrEqual(t, time.Since(startedAt), testRTT)
			for _, byteCount := range []int{1, 100, 3 * windowBytes, 1} {
				require.GreaterOrEqual(t, measureEcho(t, conn, byteCount), testRTT)
			}
		})
	}
}

func TestDeadlineAndCloseInterruptRead(t *testing.T) {
	for kind, dial := range connectionKinds {
		t.Run(kind, func(t *testing.T) {
			conn := dial(t, testRTT)
			time.AfterFunc(testRTT, func() { _ = conn.SetDeadline(time.Now().Add(testRTT)) })
			_, err := conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.NoError(t, conn.SetDeadline(time.Time{}))
			measureEcho(t, conn, 1)

			time.AfterFunc(testRTT, func() { conn.Close() })
			_, err = conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, net.ErrClosed)
		})
	}
}

func TestClientCloseFollowsItsBytes(t *testing.T) {
	listener := listenOnLoopback(t)
	conn, err := DialClient(t.Context(), listener.Addr().String(), Path{RTT: testRTT, Jitter: 1})
	require.NoError(t, err)
	for _, letter := range []byte("in order") {
		_, err = conn.Write([]byte{letter})
		require.NoError(t, err)
	}
	conn.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Equal(t, "in order", string(received))
}

func TestRefusalTakesOneRTT(t *testing.T) {
	network := startNetwork(t, testRTT, Config{})
	network.listener.Close()
	startedAt := time.Now()
	_, err := network.dialler.Dial(t.Context(), network.listener.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.GreaterOrEqual(t, time.Since(startedAt), testRTT)
}

func TestIsolationIsSilentAndHeals(t *testing.T) {
	for _, target := range []string{"a-1", "b-1"} {
		network := startNetwork(t, testRTT, Config{})
		conn, buffer := network.dial(t), []byte{7}
		network.setFaults(t, Fault{Nodes: []string{target}, Isolate: true, OneWay: true})
		_, err := conn.Write(buffer)
		require.NoError(t, err)
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(5*testRTT)))
		_, err = conn.Read(buffer)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), 5*testRTT)
		_, err = network.dialler.Dial(ctx, network.listener.Addr().String())
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)

		network.setFaults(t)
		require.NoError(t, conn.SetReadDeadline(time.Time{}))
		_, err = conn.Read(buffer)
		require.NoError(t, err)
	}
}

func TestSlowLinkAndBandwidthCapDelayTraffic(t *testing.T) {
	network := startNetwork(t, testRTT, Config{NodeMbit: 80})
	conn := network.dial(t)
	require.GreaterOrEqual(t, measureEcho(t, conn, 2_000_000), 200*time.Millisecond)
	network.setFaults(t, Fault{Nodes: []string{"b-1"}, LinkDelay: 3 * testRTT})
	require.GreaterOrEqual(t, measureEcho(t, conn, 1), 4*testRTT)
}

func TestBandwidthIsSharedEqually(t *testing.T) {
	limit := &bandwidthCap{bytesPerSecond: 30e6}
	flows := []*flow{limit.newFlow(), limit.newFlow(), limit.newFlow()}
	passTimes := make([]time.Duration, 3)
	byteCounts := make([]int, 3)
	sizes := []int{segmentBytes, segmentBytes, 1000}
	for now := time.Duration(0); now < time.Second; now = slices.Min(passTimes) {
		index := slices.Index(passTimes, now)
		passTimes[index] = flows[index].reserveBytes(now, sizes[index])
		byteCounts[index] += sizes[index]
	}
	require.InEpsilonSlice(t, []int{10e6, 10e6, 10e6}, byteCounts, 0.01)
	require.True(t, limit.newFlow().tryReserve(time.Second, 1000), "a small message does not wait behind transfers")
}

func TestIsolationSelectsLinks(t *testing.T) {
	nodes := map[string]*endpoint{}
	for _, site := range []*Site{{Name: "a"}, {Name: "b"}, {Name: "c"}} {
		for _, ordinal := range []string{"1", "2"} {
			nodes[site.Name+ordinal] = &endpoint{Node: &Node{Name: site.Name + ordinal}, site: site}
		}
	}
	for name, test := range map[string]struct {
		fault    Fault
		expected []string
	}{
		"site":       {Fault{Nodes: []string{"a1", "a2"}}, []string{"a1>b1", "b1>a1", "a1>c1"}},
		"node":       {Fault{Nodes: []string{"a2"}}, []string{"a1>a2"}},
		"one way":    {Fault{Nodes: []string{"a1", "a2"}, OneWay: true}, []string{"a1>b1", "a1>c1"}},
		"peer sites": {Fault{Nodes: []string{"a1", "a2"}, PeerSites: []string{"b"}}, []string{"a1>b1", "b1>a1"}},
		"no peers":   {Fault{Nodes: []string{"a1", "a2"}, PeerSites: []string{}}, nil},
		"two sites":  {Fault{Nodes: []string{"a1", "a2", "b1", "b2"}}, []string{"a1>c1", "b1>c1"}},
	} {
		test.fault.Isolate = true
		faults := newFaultSet([]Fault{test.fault}, "a1")
		var blocked []string
		for _, link := range []string{"a1>a2", "a1>b1", "b1>a1", "a1>c1", "b1>c1"} {
			if faults.isBlocked(nodes[link[:2]], nodes[link[3:]]) {
				blocked = append(blocked, link)
			}
		}
		require.Equal(t, test.expected, blocked, name)
	}
}

// BenchmarkDelay reports how late the delay of one direction is.
func BenchmarkDelay(b *testing.B) {
	for kind, dial := range connectionKinds {
		for _, rtt := range []time.Duration{time.Millisecond, 7300 * time.Microsecond} {
			b.Run(kind+"/rtt="+rtt.String(), func(b *testing.B) {
				conn := dial(b, rtt)
				var lateness []time.Duration
				for b.Loop() {
					lateness = append(lateness, (measureEcho(b, conn, 200)-rtt)/2)
				}
				slices.Sort(lateness)
				for unit, quantile := range map[string]float64{"min-late-µs": 0, "p50-late-µs": 0.5, "p99-late-µs": 0.99} {
					b.ReportMetric(float64(lateness[int(quantile*float64(len(lateness)))].Microseconds()), unit)
				}
			})
		}
	}
}
