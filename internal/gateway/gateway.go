// Package gateway serves a node's client port: the HTTP API and the WebSocket protocols.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/native"
	"github.com/bivane/fabric/internal/gateway/origin"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/gateway/yjs/hocuspocus"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// turnTimeout is how long one turn of the event loop may take before connections are closed.
	turnTimeout = 10 * time.Second
)

// Paths of the client port. A percent-encoded document ID follows each prefix.
const (
	documentsPrefix = "/v1/docs/"
	yjsPrefix       = "/yjs/"
	socketPath      = "/v1/ws"
	sitesPath       = "/v1/sites"
	changesPath     = "/v1/changes"
	revocationsPath = "/v1/revocations"
)

// Config connects a Gateway to its node. Service, Gate and YjsQueue are required, and all parts are goroutine-safe.
type Config struct {
	Service    service.Service
	Gate       *capacity.Gate
	Site, Node string
	Sites      *discovery.Catalog
	// CheckAccess returns why the node cannot authorize any request, or nil. CheckHealth then fails as well.
	CheckAccess func() *wire.Error
	// CheckHealth returns why clients should use another node, or nil. It does not block.
	CheckHealth func() *wire.Error
	// IsSlowerThanSite reports that the site's other nodes would serve clients faster. It may be nil.
	IsSlowerThanSite func() bool
	// IsRecovering reports that some replicas have not recovered since the node's start. It may be nil.
	IsRecovering func() bool
	// HealthChanges receives a value after the result of CheckHealth or IsSlowerThanSite has changed.
	HealthChanges <-chan struct{}
	// IsSpilled reports whether the client that has drawn the random ticket should use another site.
	IsSpilled func(ticket uint64) bool
	// Watcher passes its findings to WarnStandbys. If it is nil, the gateway accepts no standby connection.
	Watcher native.Watcher
	// Turn tracks the event loop on which Service runs its callbacks.
	Turn *socket.Turn
	// Verifier is nil on a node that requires no tokens.
	Verifier       *auth.Verifier
	AllowedOrigins []string
	Limits         socket.Limits
	YjsLimits      room.Limits
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
	YjsQueue       *pending.Queue
	// ProxyNetwork is nil if there is no other node.
	ProxyNetwork proxy.Network
	// ClusterVersion is closed if it is nil.
	ClusterVersion *version.Gate
}

// Gateway is the http.Handler of the client port.
type Gateway struct {
	http.Handler

	config       Config
	hub          *socket.Hub
	documents    *httpapi.Handler
	yjs          *room.Handler
	hocuspocus   *hocuspocus.Handler
	compaction   *compaction.Handler
	native       *native.Handler
	shuttingDown atomic.Bool
	// isRedirecting is set while the clients that a slow node has disconnected choose their next node.
	isRedirecting atomic.Bool
}

// New returns a Gateway. It fails if config.AllowedOrigins is malformed.
func New(config Config) (*Gateway, error) {
	policy, err := origin.NewPolicy(config.AllowedOrigins, config.Verifier == nil)
	if err != nil {
		return nil, err
	}
	config.ClusterVersion = cmp.Or(config.ClusterVersion, &version.Gate{})
	config.Turn = cmp.Or(config.Turn, &socket.Turn{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	g := &Gateway{config: config, hub: socket.NewHub(config.Limits, config.Gate, config.Turn)}
	policy.DelayRefusal = g.delayOriginRefusal
	g.Handler = policy.Wrap(http.HandlerFunc(g.routeRequest))
	countError := registerMetrics(config.Registerer, g.hub)
	g.compaction = compaction.New(compaction.Config{
		Service: config.Service, Gate: config.Gate, CheckHealth: g.checkHealth, Logger: config.Logger, Registerer: config.Registerer,
		RetryTimeout: config.YjsLimits.WithDefaults().RetryTimeout,
	})
	dialer := &proxy.Dialer{Network: config.ProxyNetwork, Gate: config.Gate}
	g.yjs = room.New(room.Config{
		Service: config.Service, Verifier: config.Verifier, Gate: config.Gate, Hub: g.hub, CheckHealth: g.checkHealth,
		CountError: countError, Logger: config.Logger, Registerer: config.Registerer, Limits: config.YjsLimits,
		MaxConnections: cmp.Or(config.Limits.MaxConnections, socket.DefaultMaxConnections),
		Queue:          config.YjsQueue, Compaction: g.compaction, Proxy: dialer, ClusterVersion: config.ClusterVersion,
	})
	g.yjs.StartReleaser()
	g.hocuspocus = hocuspocus.New(hocuspocus.Config{Rooms: g.yjs, Proxy: dialer, Hub: g.hub, Gate: config.Gate, CheckHealth: g.checkHealth, CountError: countError})
	downloads := download.Source{Service: config.Service, Gate: config.Gate, ClusterVersion: config.ClusterVersion}
	g.documents = httpapi.New(httpapi.Config{
		Yjs: g.compaction, Service: g.compaction.ClientService(), Verifier: config.Verifier, Gate: config.Gate, CountError: countError,
		IsStopping: g.shuttingDown.Load, Downloads: downloads, Hub: g.hub,
	})
	g.native = native.New(native.Config{
		Service: g.compaction.ClientService(), Verifier: config.Verifier, Hub: g.hub, Site: config.Site, Node: config.Node,
		Gate: config.Gate, Sites: config.Sites, CheckHealth: g.checkHealth, CountError: countError,
		Yjs: g.compaction, YjsMerger: g.compaction, OpenYjsSession: g.yjs.OpenSession, IsSpilled: config.IsSpilled, IsSlow: config.IsSlowerThanSite,
		Watcher:        config.Watcher,
		Downloads:      downloads,
		IsRecovering:   config.IsRecovering,
		ClusterVersion: config.ClusterVersion,
	})
	registerStandbyMetric(config.Registerer, g.native.CountStandbys)
	if config.HealthChanges != nil {
		go g.watchHealth()
	}
	return g, nil
}

// Shutdown tells WebSocket clients to use another node, and closes their connections. HTTP requests
// are served until the http.Server stops.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.shuttingDown.Store(true)
	defer g.compaction.Shutdown(ctx, g.yjs.Shutdown)
	return g.hub.Shutdown(ctx)
}

// ServeTunnel serves a Yjs WebSocket that another node proxies, and does not block. That node has checked the client's origin.
func (g *Gateway) ServeTunnel(tunnel net.Conn) {
	proxy.ServeTunnel(tunnel, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case isYjsHandshake(r) || r.URL.Path == hocuspocus.Path:
			g.routeRequest(w, r)
		case r.URL.Path == proxy.EntryCopyPath:
			g.yjs.ServeEntryCopy(w, r)
		default:
			problem.Write(w, protocol.NewError(protocol.CodeUnknownEndpoint, "a tunnel carries only Yjs WebSockets and their queued updates"))
		}
	}))
}

// WaitForHandovers follows Shutdown. It returns when Config.YjsQueue has every unstored y-websocket update, or when ctx ends.
func (g *Gateway) WaitForHandovers(ctx context.Context) { g.yjs.WaitForHandovers(ctx) }

// CountUnstoredConnections counts the y-websocket connections, open or closed, whose updates wait at this node. It does not block.
func (g *Gateway) CountUnstoredConnections() int { return g.yjs.CountUnstoredConnections() }

// WarnStandbys tells the clients of another node that it is silent, or has failed. It does not block.
func (g *Gateway) WarnStandbys(site, node string, hasFailed bool) {
	go g.native.WarnStandbys(site, node, hasFailed)
}

// routeRequest does not use http.ServeMux, which would clean the "." and ".." segments of a
// document ID and redirect to another document.
func (g *Gateway) routeRequest(w http.ResponseWriter, r *http.Request) {
	socket.RecordProtocol(r)
	defer socket.TakeArrival(r) // The next request must not inherit it.
	// EscapedPath alone turns %2F into a slash if the path also has an unescaped non-ASCII byte.
	path := cmp.Or(r.URL.RawPath, r.URL.EscapedPath())
	switch refusal := g.checkAccess(r, path); {
	case refusal != nil:
		problem.Write(w, refusal)
	case g.shouldRedirect(r):
		problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "the network of node %s is slow: use another node of site %s", g.config.Node, g.config.Site))
	case path+"/" == documentsPrefix:
		g.documents.ServeCollection(w, r)
	case path == revocationsPath:
		g.documents.ServeRevocations(w, r)
	case path == changesPath:
		g.documents.ServeChanges(w, r)
	case strings.HasPrefix(path, documentsPrefix):
		g.documents.ServeDocument(w, r, path[len(documentsPrefix):])
	case strings.HasPrefix(path, yjsPrefix):
		g.serveYjsDocument(w, r, path[len(yjsPrefix):])
	case strings.TrimSuffix(path, "/") == hocuspocus.Path:
		g.native.EvictStandby()
		g.hocuspocus.ServeHTTP(w, r)
	case path != socketPath && path != sitesPath:
		problem.Write(w, protocol.NewError(protocol.CodeUnknownEndpoint, "no endpoint matches %.16s %.100q", r.Method, path))
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		problem.Write(w, problem.RefuseMethod(w, r, http.MethodGet, http.MethodHead))
	case path == socketPath:
		g.serveSocket(w, r)
	default:
		g.serveSites(w, r)
	}
}

// checkAccess passes WebSockets, which report the failure of checkHealth in their own protocols.
func (g *Gateway) checkAccess(r *http.Request, path string) *protocol.Error {
	if g.config.CheckAccess == nil || path == socketPath || path == sitesPath || isYjsHandshake(r) && strings.HasPrefix(path, yjsPrefix) {
		return nil
	}
	if refusal := g.config.CheckAccess(); refusal != nil {
		return cmp.Or(g.checkHealth(), problem.FromWire(refusal))
	}
	return nil
}

func (g *Gateway) serveSocket(w http.ResponseWriter, r *http.Request) {
	if failure := httpapi.CheckPlainRequest(w, r, native.Parameters...); failure != nil {
		problem.Write(w, failure)
		return
	}
	g.native.EvictStandby()
	g.native.ServeHTTP(w, r)
}

func (g *Gateway) serveSites(w http.ResponseWriter, r *http.Request) {
	if failure := httpapi.CheckPlainRequest(w, r); failure != nil {
		problem.Write(w, failure)
		return
	}
	sites, failure := g.config.Sites.GetNearbySites()
	if failure != nil {
		problem.Write(w, failure)
		return
	}
	httpapi.WriteSites(w, g.config.Site, g.config.Node, sites)
}

func isYjsHandshake(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, yjsPrefix) && strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
}

func (g *Gateway) delayOriginRefusal(r *http.Request) {
	if isYjsHandshake(r) {
		g.yjs.DelayHandshakeRefusal(r)
	}
}

func (g *Gateway) serveYjsDocument(w http.ResponseWriter, r *http.Request, escapedID string) {
	if isYjsHandshake(r) {
		g.native.EvictStandby()
		g.yjs.ServeSocket(w, r, escapedID)
	} else {
		g.documents.ServeYjsDocument(w, r, escapedID)
	}
}

func (g *Gateway) checkHealth() *protocol.Error {
	if g.shuttingDown.Load() {
		return protocol.NewError(protocol.CodeShuttingDown, "node %s is shutting down", g.config.Node)
	}
	if duration := g.config.Turn.Duration(); duration > turnTimeout {
		return protocol.NewError(protocol.CodeUnavailable,
			"the event loop of node %s has made no progress for %v: it is blocked, or the process was not running",
			g.config.Node, duration.Round(time.Millisecond))
	}
	if g.config.CheckHealth == nil {
		return nil
	}
	return problem.FromWire(g.config.CheckHealth())
}
