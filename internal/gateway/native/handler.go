// Package native serves the native WebSocket protocol, which proto/bivane/client/v1 defines.
package native

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxSessions bounds the open sessions of one connection.
const maxSessions = 1 << 16

// partBytes takes 66 ms at 1 Mbit/s. A browser shows a WebSocket's progress only as whole messages.
const partBytes = 8 << 10

// Parameters are those of the handshake's URL.
var Parameters = []string{"sites", "map", "parts"}

var limits = &protocol.Limits{
	MaxEditBytes:           protocol.MaxEditBytes,
	MaxMessageBytes:        protocol.MaxMessageBytes,
	MaxPresenceBytes:       protocol.MaxPresenceBytes,
	MaxSessions:            maxSessions,
	MaxRequests:            maxRequests,
	MaxUnacknowledgedEdits: protocol.MaxUnacknowledgedEdits,
}

var heartbeat = protocol.AppendToFrame(nil, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{}}})

// Config holds the dependencies of a Handler.
type Config struct {
	Downloads  download.Source
	Service    service.Service
	Verifier   *auth.Verifier
	Hub        *socket.Hub
	Gate       *capacity.Gate
	Site, Node string
	Sites      *discovery.Catalog
	// IsSlow, unless it is nil, sets protocol.Hello.IsSlow.
	IsSlow func() bool
	// IsRecovering, unless it is nil, reports that some of the node's replicas have not recovered since its start.
	IsRecovering func() bool
	// CheckHealth returns why clients should use another node, or nil.
	CheckHealth func() *protocol.Error
	// IsSpilled, unless it is nil, reports whether the client that has drawn ticket should use another site.
	IsSpilled func(ticket uint64) bool
	// Watcher is nil if the node accepts no standby connection.
	Watcher Watcher
	// CountError counts an error that is sent to a client, and ignores nil.
	CountError func(*protocol.Error)
	Yjs        httpapi.Yjs
	YjsMerger  YjsMerger
	// ClusterVersion decides whether clients are offered the sync by state vector.
	ClusterVersion *version.Gate
	// OpenYjsSession replaces Service.Open for a Yjs client.
	OpenYjsSession func(service.OpenOptions, service.Listener) service.Session
}

// Handler serves /v1/ws.
type Handler struct {
	config     Config
	keepalives *capacity.KeepaliveBudget
	standbys   standbySet
	pages      pageEncoder
	runs       pagememo.Memo[parts]
	// notifiedCount counts the connections that get Busy notices, and multiplexedCount those of them with many requests.
	notifiedCount, multiplexedCount atomic.Int64
	startedAt                       time.Time
}

// New returns a Handler.
func New(config Config) *Handler {
	return &Handler{
		config: config, keepalives: capacity.NewKeepaliveBudget(), startedAt: time.Now(),
		standbys: standbySet{byPrimary: map[primaryNode]*standbyGroup{}},
	}
}

func checkHandshake(r *http.Request) *protocol.Error {
	offered := strings.FieldsFunc(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), func(r rune) bool {
		return r == ',' || r == ' '
	})
	if len(offered) > 0 && !slices.Contains(offered, protocol.Subprotocol) {
		return protocol.NewError(protocol.CodeInvalidRequest, "this node supports only the subprotocol %q", protocol.Subprotocol)
	}
	for name, values := range r.URL.Query() {
		if values[0] != "0" && values[0] != "1" {
			return protocol.NewError(protocol.CodeInvalidRequest, "the parameter %s is %.32q; it must be 0 or 1", name, values[0])
		}
	}
	return nil
}

// ServeHTTP upgrades the request and returns, which frees net/http's buffers and its grown stack.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if failure := checkHandshake(r); failure != nil {
		problem.Write(w, failure)
		return
	}
	c := &connection{Handler: h, spill: spillState{ticket: rand.Uint64(), connectedAt: time.Now()}}
	// OnShutdown may run as soon as Upgrade has registered the connection.
	c.handshake.Add(1)
	defer c.handshake.Done()
	options := socket.Options{
		Subprotocol: protocol.Subprotocol, Coalesce: true, Heartbeat: heartbeat, OnDrain: c.resumeSessions,
		OnShutdown: func() {
			c.handshake.Wait()
			c.closeIfUnhealthy()
		},
	}
	if r.URL.Query().Get("parts") == "1" {
		options.PartBytes = partBytes
	}
	var err error
	c.socket, err = h.config.Hub.Upgrade(w, r, options)
	if err != nil {
		return
	}
	// The first frame, and any frame of a standby, may bring the edits of a typist that has failed over. An Open without
	// edits then waits in the mailbox, where a later edit can take it along.
	c.socket.RecordClass(admission.Edit)
	defer c.socket.Serve(c)
	if c.closeIfUnhealthy() {
		return
	}
	hello := &protocol.Hello{Site: h.config.Site, Node: h.config.Node, Limits: limits, HasFragments: new(true)}
	if h.config.ClusterVersion.IsFinalized() {
		hello.HasYjsSync, hello.HasBroadcast = new(true), new(true)
	}
	if h.config.IsSlow != nil && h.config.IsSlow() {
		hello.IsSlow = new(true)
	}
	if h.isLoaded() {
		hello.IsLoaded = new(true)
	}
	if h.config.Watcher != nil {
		hello.AcceptsStandby = new(h.hasStandbyCapacity())
	}
	if failure := h.config.Sites.FillHello(hello, r); failure != nil {
		c.goAway(failure)
		return
	}
	c.enqueueMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_Hello{Hello: hello}})
	c.socket.FlushUnlessHung()
}
