package transport_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/transport"
	"github.com/bivane/fabric/internal/security/pki"
)

const severalHostsName, silentRoute, refusingRoute = "nodes.test", "silent", "refusing"

// endpoint is a transport whose event loop is the test's goroutine.
type endpoint struct {
	*transport.Transport
	address     string
	credentials *pki.Credentials
	admission   *admission.Controller
	wakeups     chan struct{}
	// loopTime is the time of admission, and events holds the effects of its last turn.
	loopTime    atomic.Int64
	events      []func()
	hidesSocket bool
	// hosts is what severalHostsName resolves to, and routes replaces the addresses that it has.
	hosts  []string
	routes map[string]string
	// Each reading of the clock adds clockStep to elapsed.
	clockStep, elapsed atomic.Int64

	lastID        host.ConnectionID
	closedID      host.ConnectionID
	handshake     host.Handshake
	frame         *wire.Frame
	cause         error
	progressCount int
}

func (e *endpoint) HandleOpen(id host.ConnectionID, handshake host.Handshake) {
	e.events = append(e.events, func() { e.lastID, e.handshake = id, handshake })
}

func (e *endpoint) HandleFrame(_ host.ConnectionID, frame *wire.Frame) {
	e.events = append(e.events, func() { e.frame = frame })
}

func (e *endpoint) HandleProgress(host.ConnectionID) { e.progressCount++ }

func (e *endpoint) HandleClose(id host.ConnectionID, cause error) {
	e.events = append(e.events, func() { e.closedID, e.cause = id, cause })
}

func (e *endpoint) runEvent() {
	for len(e.events) == 0 {
		<-e.wakeups
		for e.admission.RunTurn(func() {}) {
			continue
		}
	}
	e.events[0]()
	e.events = e.events[1:]
}

func (e *endpoint) waitForClose() error {
	for e.cause = nil; e.cause == nil; {
		e.runEvent()
	}
	return e.cause
}

func createAuthority(t testing.TB) (directory string) {
	directory = t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	return directory
}

func startEndpoint(t testing.TB, directory, name string) *endpoint {
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "site", name, nil))
	prefix := filepath.Join(directory, name)
	credentials, err := pki.LoadCredentials(filepath.Join(directory, "ca.crt"), prefix+".crt", prefix+".key")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	e := &endpoint{address: listener.Addr().String(), credentials: credentials, wakeups: make(chan struct{}, 1)}
	e.admission = admission.New(admission.Config{
		Clock: host.NewClock(time.Time{}), Wake: func() { e.wakeups <- struct{}{} },
		Now: func() time.Duration { return time.Duration(e.loopTime.Load()) },
	})
	e.Transport = transport.New(transport.Config{
		Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		MaxInboundHandshakes: 2048, MaxConnections: maxConnections,
		Now: func() time.Duration { return time.Second + time.Duration(e.elapsed.Add(e.clockStep.Load())) },
		LookupHost: func(ctx context.Context, name string) ([]string, error) {
			if name == severalHostsName {
				return slices.Clone(e.hosts), nil
			}
			return net.DefaultResolver.LookupHost(ctx, name)
		},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			switch address = cmp.Or(e.routes[address], address); address {
			case silentRoute:
				<-ctx.Done()
				return nil, ctx.Err()
			case refusingRoute:
				return nil, net.ErrClosed
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if e.hidesSocket {
				conn = struct{ net.Conn }{conn}
			}
			return conn, err
		},
		Admission: e.admission,
	})
	e.Start(nonblocking.Listener{Listener: listener}, e)
	t.Cleanup(e.Shutdown)
	return e
}

func startPair(t testing.TB) (a, b *endpoint) {
	directory := createAuthority(t)
	return startEndpoint(t, directory, "a"), startEndpoint(t, directory, "b")
}

func connectEndpoints(a, b *endpoint) {
	a.Dial(b.address)
	a.runEvent()
	b.runEvent()
}

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	for _, hidesSocket := range []bool{false, true} {
		a, b := startPair(t)
		a.hidesSocket = hidesSocket
		id := a.Dial(b.address)
		a.Send(id, &wire.Frame{Ping: true})
		a.runEvent()
		b.runEvent()
		require.NotZero(t, b.handshake.Certificate)
		require.Equal(t, host.Handshake{Site: "site", Node: "a", Certificate: b.handshake.Certificate, StartedAt: time.Second}, b.handshake)
		b.runEvent()
		require.True(t, b.frame.Ping)

		// Each burst exceeds the socket buffers before the receiver reads, so writes are partial.
		random, text := rand.New(rand.NewPCG(1, 1)), strings.Repeat("0123456789", 300_000)
		for _, maxSize := range []int{16_000, len(text), 40_000} {
			var sizes []int
			for total := 0; total < 20<<20; total += sizes[len(sizes)-1] {
				sizes = append(sizes, random.IntN(maxSize))
				a.Send(id, &wire.Frame{Refusal: text[:sizes[len(sizes)-1]]})
			}
			for _, size := range sizes {
				b.runEvent()
				require.True(t, text[:size] == b.frame.Refusal)
			}
		}
		a.Close(id)
		require.Error(t, b.waitForClose())
	}
}

func TestProbeIsAnsweredWhileTheLoopIsBehind(t *testing.T) {
	a, b := startPair(t)
	connectEndpoints(a, b)
	b.admission.Post(admission.Control, func() {})
	b.loopTime.Store(int64(timeouts.ProbeStep))
	a.Send(a.lastID, &wire.Frame{Ping: true})
	a.runEvent()
	require.NotNil(t, a.frame.BusyNotice)
	require.EqualValues(t, timeouts.ProbeStep.Milliseconds(), a.frame.BusyDelayMs)
}

func TestOnlyUnreadInputGetsANotice(t *testing.T) {
	a, b := startPair(t)
	connectEndpoints(a, b)
	b.AnswerUnread(&wire.Frame{BusyDelayMs: 1})
	// The reader stops at the second frame, because the event loop has not handled the first.
	for range 3 {
		a.Send(a.lastID, &wire.Frame{Refusal: strings.Repeat(".", 1<<20)})
	}
	require.Eventually(t, func() bool {
		b.AnswerUnread(&wire.Frame{BusyDelayMs: 2})
		return len(a.wakeups) > 0
	}, time.Minute, time.Millisecond)
	a.runEvent()
	require.EqualValues(t, 2, a.frame.BusyDelayMs)
}

func TestSlowFrameReportsProgress(t *testing.T) {
	a, b := startPair(t)
	connectEndpoints(a, b)
	b.clockStep.Store(int64(host.ProgressInterval / 4))
	a.Send(a.lastID, &wire.Frame{Refusal: strings.Repeat(".", 1<<20)})
	for b.frame == nil {
		b.runEvent()
	}
	require.Greater(t, b.progressCount, 5)
}

func TestFullWriteQueueFailsTheConnection(t *testing.T) {
	a, b := startPair(t)
	connectEndpoints(a, b)
	frame := &wire.Frame{Refusal: strings.Repeat(".", 1<<20)}
	for range 200 {
		a.Send(a.lastID, frame)
	}
	require.ErrorContains(t, a.waitForClose(), "write queue exceeds")
}

func TestDialFailures(t *testing.T) {
	a, foreign := startEndpoint(t, createAuthority(t), "a"), startEndpoint(t, createAuthority(t), "b")
	a.Dial(foreign.address)
	require.ErrorContains(t, a.waitForClose(), "unknown authority")
	require.ErrorIs(t, a.cause, host.ErrTLSRejected)
	foreign.Shutdown()
	a.Dial(foreign.address)
	require.ErrorContains(t, a.waitForClose(), "connection refused")
	require.NotErrorIs(t, a.cause, host.ErrTLSRejected)
	require.Zero(t, a.lastID)
}

func TestClientNeedsACertificateOfTheCluster(t *testing.T) {
	a, foreign := startEndpoint(t, createAuthority(t), "a"), startEndpoint(t, createAuthority(t), "b")
	for _, certificates := range [][]tls.Certificate{nil, foreign.credentials.PeerConfig().Certificates} {
		conn, err := tls.Dial("tcp", a.address, &tls.Config{InsecureSkipVerify: true, Certificates: certificates})
		require.NoError(t, err)
		require.ErrorContains(t, a.waitForClose(), "certificate")
		require.Zero(t, a.lastID)
		conn.Close()
	}
}

func TestMalformedFramesEndTheConnection(t *testing.T) {
	a, b := startPair(t)
	for expected, data := range map[string]string{"exceeds the limit": "\xff\xff\xff\xff", "decode a frame": "\x00\x00\x00\x01\xff"} {
		conn, err := tls.Dial("tcp", b.address, a.credentials.PeerConfig())
		require.NoError(t, err)
		_, err = conn.Write([]byte(data))
		require.NoError(t, err)
		require.ErrorContains(t, b.waitForClose(), expected)
		conn.Close()
	}
}

func BenchmarkRoundTrip(benchmark *testing.B) {
	for _, name := range []string{"inline", "goroutine"} {
		benchmark.Run(name, func(benchmark *testing.B) {
			a, b := startPair(benchmark)
			a.hidesSocket = name == "goroutine"
			connectEndpoints(a, b)
			frame := &wire.Frame{Messages: []*wire.Message{{Key: strings.Repeat(".", 150)}}}
			benchmark.ReportAllocs()
			for benchmark.Loop() {
				a.Send(a.lastID, frame)
				b.runEvent()
				b.Send(b.lastID, frame)
				a.runEvent()
			}
		})
	}
}

func BenchmarkHandshake(benchmark *testing.B) {
	a, b := startPair(benchmark)
	before := measureMemory()
	for benchmark.Loop() {
		connectEndpoints(a, b)
	}
	benchmark.ReportMetric((measureMemory()-before)/float64(2*benchmark.N), "B/idle-connection")
}

func measureMemory() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}
