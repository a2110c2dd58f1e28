// Package socket provides the server side of WebSocket connections with bounded memory.
//
// An idle connection has no goroutine and no buffer. Senders never block: they add to a queue, which the
// event loop writes at the end of its turn. A writer goroutine exists only for large output or a full socket.
package socket

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/admission"
)

// Defaults of Limits.
const (
	DefaultMaxConnections    = 100_000
	DefaultMessagesPerSecond = 50_000
	defaultWriteTimeout      = 10 * time.Second
)

// Limits bounds what clients may use. A zero field takes its default.
type Limits struct {
	// MaxConnections is per node.
	MaxConnections int
	// MaxSockets is the limit of the listener, which HTTP connections count toward too. The default is no limit.
	MaxSockets int
	// MessagesPerSecond is the rate above which a connection's messages are read with a delay. Each
	// 4 KiB counts as a message, and each session adds a fiftieth.
	MessagesPerSecond int
	// WriteTimeout is how long a client may read nothing.
	WriteTimeout time.Duration
}

// Options describes one connection. Every field is optional.
type Options struct {
	// Subprotocol is accepted if the client offers it.
	Subprotocol string
	// AcceptsAnySubprotocol selects the first that the client offers. A browser fails a handshake that selects none of its offers.
	AcceptsAnySubprotocol bool
	// Coalesce lets consecutive Sends share one WebSocket message.
	Coalesce bool
	// PartBytes, unless it is 0, is the size at which a binary message ends and continues in the next one.
	PartBytes int
	// Heartbeat is sent every 100 ms while the reader is delayed by a limit or by a large message.
	Heartbeat []byte
	// OnDrain runs, on its own goroutine, when the queue has drained after Send returned false.
	OnDrain func()
	// OnShutdown runs before Hub.Shutdown or Hub.CloseAll closes the connection.
	OnShutdown func()
	// DrainsInput makes them first end InputContext, and wait for a reader that is not idle. It also leaves the
	// answer to the client's close frame to Receiver.HandleEnd, and lets the reader continue after a failed write.
	DrainsInput bool
}

// Hub holds the connections of one node.
type Hub struct {
	startedAt time.Time
	limits    Limits
	turn      *Turn
	gate      *capacity.Gate

	queuedBytes       atomic.Int64
	slowConsumerCount atomic.Uint64

	// upgradeMutex is read-locked from a handshake's last check until its connection is registered. Shutdown thus
	// finds every connection whose client may have sent a message.
	upgradeMutex sync.RWMutex

	mutex       sync.Mutex
	connections map[*Conn]admission.Tenant
	// tenantCounts has the connections and the HTTP requests of each tenant, and requestCount those requests. Both omit admission.NoTenant.
	tenantCounts map[admission.Tenant]int
	requestCount int
	shuttingDown bool
}

// Statistics describes a Hub.
type Statistics struct {
	ConnectionCount int
	QueuedBytes     int64
	// SlowConsumerCount counts the connections that were closed because their client did not read.
	SlowConsumerCount uint64
}

// NewHub returns a Hub whose writes wait for the end of turn, which may be nil.
func NewHub(limits Limits, gate *capacity.Gate, turn *Turn) *Hub {
	limits.MaxConnections = cmp.Or(limits.MaxConnections, DefaultMaxConnections)
	limits.MaxSockets = cmp.Or(limits.MaxSockets, math.MaxInt32)
	limits.MessagesPerSecond = cmp.Or(limits.MessagesPerSecond, DefaultMessagesPerSecond)
	limits.WriteTimeout = cmp.Or(limits.WriteTimeout, defaultWriteTimeout)
	return &Hub{
		startedAt:    time.Now(),
		limits:       limits,
		turn:         cmp.Or(turn, &Turn{}),
		gate:         gate,
		connections:  map[*Conn]admission.Tenant{},
		tenantCounts: map[admission.Tenant]int{},
	}
}

// Upgrade performs the WebSocket handshake on a connection from WrapStream. After an error it has
// already written the response.
// Otherwise the caller calls Serve, and may do so after its handler has returned.
func (h *Hub) Upgrade(w http.ResponseWriter, r *http.Request, options Options) (*Conn, error) {
	failure := h.checkUpgrade(r)
	if failure == nil {
		failure = h.gate.WaitForAdmission(r.Context(), TakeArrival(r), admission.Read, 0)
	}
	if failure == nil {
		h.upgradeMutex.RLock()
		defer h.upgradeMutex.RUnlock()
		failure = h.checkUpgrade(r)
	}
	if failure != nil {
		problem.Write(w, failure)
		return nil, failure
	}
	upgrader := ws.HTTPUpgrader{
		Timeout: h.limits.WriteTimeout, Protocol: func(offered string) bool { return options.AcceptsAnySubprotocol || offered == options.Subprotocol },
	}
	stream, buffers, _, err := upgrader.Upgrade(r, w)
	if err != nil {
		if stream != nil {
			stream.Close()
		}
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The buffers refer to the whole state of the HTTP connection.
	early, _ := buffers.Peek(buffers.Reader.Buffered())
	conn, err := newConn(h, stream, append([]byte(nil), early...), options)
	if err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	h.connections[conn] = admission.NoTenant
	return conn, nil
}

func (h *Hub) getTime() time.Duration { return time.Since(h.startedAt) }

func (h *Hub) checkUpgrade(r *http.Request) *protocol.Error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case !strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		return protocol.NewError(protocol.CodeInvalidRequest, "this endpoint requires a WebSocket handshake")
	case h.shuttingDown:
		return protocol.NewError(protocol.CodeShuttingDown, "the node is shutting down")
	case len(h.connections) >= h.limits.MaxConnections:
		return protocol.NewError(protocol.CodeOverloaded, "the node has reached its limit of %d connections", h.limits.MaxConnections)
	}
	return nil
}

// Shutdown refuses new connections and closes the open ones. When ctx ends it stops waiting for
// their queues to be written.
func (h *Hub) Shutdown(ctx context.Context) error {
	h.upgradeMutex.Lock()
	h.mutex.Lock()
	h.shuttingDown = true
	h.mutex.Unlock()
	h.upgradeMutex.Unlock()
	return h.CloseAll(ctx)
}

// CloseAll closes the open connections as Shutdown does, and keeps accepting new ones.
func (h *Hub) CloseAll(ctx context.Context) error {
	var closing sync.WaitGroup
	h.mutex.Lock()
	for conn := range h.connections {
		closing.Go(func() { conn.shutDown(ctx) })
	}
	h.mutex.Unlock()
	closing.Wait()
	return ctx.Err()
}

// GetOccupancy returns the open connections as a fraction of their limit.
func (h *Hub) GetOccupancy() float64 {
	return float64(h.Statistics().ConnectionCount) / float64(h.limits.MaxConnections)
}

// Statistics returns the current figures.
func (h *Hub) Statistics() Statistics {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return Statistics{len(h.connections), h.queuedBytes.Load(), h.slowConsumerCount.Load()}
}
