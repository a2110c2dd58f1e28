// Package routing takes a request to the owner of its key.
//
// Routing is lazy and may be wrong: a router follows the newest location record that it has, learns
// from every reply, and looks the key up only when that fails. Whether a node is the owner is
// decided by its replica alone.
package routing

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

// MaxForwardCount bounds the forwards of one attempt (I5).
const MaxForwardCount = 3

// Handler connects the router to the owner's and the directory's side of the node.
type Handler interface {
	// HandleEditorOpen precedes a request that subscribes this site's editors at target.
	HandleEditorOpen(key string, target *link.Peer)
	// ServeContent answers a read with a KnownSeq from this node's replica, or returns false if that lacks the content.
	ServeContent(from *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) bool
	// ServeGatewayRequest runs a request that a gateway of this site has sent to the node that routes key.
	ServeGatewayRequest(gateway *link.Peer, key string, request *wire.Request, reply func(*wire.Response))
	// ServeRequest runs a request at the owner.
	ServeRequest(replica *replication.Replica, from *link.Peer, request *wire.Request, reply func(*wire.Response))
	// FindRegistered returns the record of a document in this node's replica of its home shard, or nil.
	FindRegistered(key string) *wire.Record
	// ReadHomeShard reads the record of a document from its home shard, linearizably.
	ReadHomeShard(key string, done func(*wire.Record, *wire.Error))
	// PublishTombstone registers a committed deletion, and then reads the home shard.
	PublishTombstone(key string, tombstone *wire.Record, done func(*wire.Record, *wire.Error))
	// HasRevivedHomeShard reports whether the home shard of a document is known to have been revived.
	HasRevivedHomeShard(key string) bool
	// CreateDocument creates the document unless it exists, and returns its record.
	CreateDocument(creation Creation, done func(*wire.Record, *wire.Error))
	// ResolveLoss returns known, which is not older than registered, a newer record, or the error of a lost
	// document. It replaces a lost document if replacer is not nil, or returns the refusal of replacer's history ID or residency.
	ResolveLoss(key string, known, registered *wire.Record, replacer *wire.Request, done func(*wire.Record, *wire.Error))
	// DescribeBlockedRecovery returns the error that names what the recovery of key's group waits for, or nil.
	DescribeBlockedRecovery(key string) *wire.Error
	// HandlePartition reports that other sites reach a quorum of record, which this node does not.
	HandlePartition(record *wire.Record)
	// HandleRoute reports a newer record of a key that this node routes to.
	HandleRoute(key string, record *wire.Record)
}

// Statistics counts the requests that entered at a router.
type Statistics struct {
	// RequestsByForwards counts the answered requests by the forwards of their last attempt.
	RequestsByForwards           [MaxForwardCount + 1]uint64
	Redirects, Lookups, Timeouts uint64
	PendingRequests              int
}

// Router routes the requests that enter at a node, and forwards those of other nodes.
type Router struct {
	env          *host.Environment
	links        *link.Manager
	overlay      *overlay.Overlay
	engine       *replication.Engine
	handler      Handler
	cache        *cache
	local        *localRequests
	shardRecords *shardRecords
	// earlyReads holds the first copy of each recent early read.
	earlyReads map[uint64]*arrival
	// routes holds the keys with unanswered requests.
	routes map[string]*route
	// deletionChecks holds the keys whose tombstones are being compared with their home shards.
	deletionChecks map[string]*deletionCheck
	// isUnregistered holds the histories for whose key the home shard has returned another one.
	isUnregistered map[history]bool
	// isCheckingRegistration holds the keys for which checkRegistration is running.
	isCheckingRegistration map[string]bool
	// admitted holds the arrivals that have bytes of the memory budget. sweepTimer runs while there are any.
	admitted   map[*arrival]struct{}
	sweepTimer *host.Timer
	// nextSearchAt is when the wide searches so far have used up their budget.
	nextSearchAt time.Duration
	// blockingVoters names the overdue nodes that have left a route without a quorum. While it is empty, a
	// new request needs no check of its own quorum.
	blockingVoters map[string]bool
	statistics     Statistics
	// Windows is also for the calls of this node's gateway.
	Windows Windows
}

// NewRouter returns a router with an empty cache.
func NewRouter(env *host.Environment, links *link.Manager, ring *overlay.Overlay, engine *replication.Engine, handler Handler) *Router {
	r := &Router{
		env: env, links: links, overlay: ring, engine: engine, handler: handler, cache: newCache(),
		earlyReads: map[uint64]*arrival{}, deletionChecks: map[string]*deletionCheck{},
		routes: map[string]*route{}, blockingVoters: map[string]bool{},
		isUnregistered: map[history]bool{}, isCheckingRegistration: map[string]bool{},
	}
	r.admitted, r.sweepTimer = map[*arrival]struct{}{}, env.Clock.NewTimer(r.releaseExpiredArrivals)
	r.Windows = Windows{clock: env.Clock, windows: map[windowKey]*Window{}}
	r.local, r.shardRecords = newLocalRequests(r), loadShardRecords(r)
	return r
}

// Submit takes the operation of request to the owner of key, retrying until request.ElapsedMs reaches
// GetTimeout. Requests for one key are first sent in order. done is called once and never from Submit;
// responder is the peer that answered, or nil. The caller has admitted the request, or bounds its own.
func (r *Router) Submit(key string, request *wire.Request, done func(response *wire.Response, responder *link.Peer)) {
	r.AssignRequestID(request)
	sizeBytes, receivedAt := request.SizeVT(), r.env.Clock.Now()-request.GetElapsed()
	pending := pendingRequest{request: request, done: done, sizeBytes: sizeBytes, receivedAt: receivedAt, deadline: receivedAt + GetTimeout(sizeBytes)}
	pending.submittedAt = r.env.Clock.Now()
	r.statistics.PendingRequests++
	if !r.local.serveIfOwned(key, &pending) {
		r.routeRequest(key, new(pending))
	}
}

// AssignRequestID gives a creation or a deletion its request_id, before its first attempt.
func (r *Router) AssignRequestID(request *wire.Request) {
	if request.RequestId == 0 && (request.GetCreate() != nil || request.GetDelete() != nil) {
		request.RequestId = r.env.NewID()
	}
}

func (r *Router) routeRequest(key string, pending *pendingRequest) {
	active := r.routes[key]
	if active == nil {
		active = r.openRoute(key, pending.request.RouteToken)
		if len(r.blockingVoters) > 0 {
			r.env.Clock.AfterFunc(0, active.checkQuorum)
		}
	}
	if site := pending.request.GetRead().GetSubscribe().GetSuspectedSite(); site != "" {
		active.suspectSite(site)
	}
	active.addRequest(pending)
}

// Statistics returns the current counts.
func (r *Router) Statistics() Statistics { return r.statistics }

// HandleLocalRecord takes a record from this node's own replica or forwarding pointer.
func (r *Router) HandleLocalRecord(key string, record *wire.Record) {
	r.shardRecords.coverKey(key)
	isRouted := r.routes[key] != nil || r.cache.hasRoute(key)
	if isRouted {
		r.learnRecord(key, record)
	}
	if !isRouted || r.isOwnRecord(key, record) {
		r.handler.HandleRoute(key, record)
	}
}

// isOwnRecord reports whether record is that of a document's loaded replica, and no older one is cached. Caching it would
// only displace a record that is costly to find again.
func (r *Router) isOwnRecord(key string, record *wire.Record) bool {
	replica := r.engine.Find(key)
	return replica != nil && replica.Record() == record && !location.IsShardKey(key) && !r.cache.hasRoute(key)
}

func (r *Router) learnRecord(key string, record *wire.Record) {
	if r.omitUnregistered(record) == nil {
		return
	}
	isNew := !r.isOwnRecord(key, record) && r.cache.addRoute(key, record)
	if active := r.routes[key]; active != nil && location.IsNewer(record, active.record) {
		active.followRecord(record)
	}
	if isNew {
		r.shardRecords.storeRecord(key, record)
		r.handler.HandleRoute(key, record)
	}
}

// FindConfiguration returns some configuration of a document that this node has without a call, or nil. It may be
// outdated, so it is only good for the fields that never change. After a revival, it could be of an unregistered history.
func (r *Router) FindConfiguration(key string) *wire.Configuration {
	if r.handler.HasRevivedHomeShard(key) {
		return nil
	}
	return cmp.Or(r.findRecord(key), r.handler.FindRegistered(key)).GetConfiguration()
}

// findRecord returns the newest record that this node has for key, or nil.
func (r *Router) findRecord(key string) *wire.Record {
	// Each lookup needs a shard's record at both ends. HandleLocalRecord keeps it current, which saves two reads of the store.
	if cached := r.cache.shards[key]; cached != nil && r.engine.Find(key) == nil {
		return cached
	}
	return location.Newest(location.Newest(r.omitUnregistered(r.engine.Catalog().FindRecord(key)), r.cache.findRoute(key)), r.cache.findHint(key))
}
