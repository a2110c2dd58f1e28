// Package overlay is the Koala ring of sites: a lazily maintained routing table, latency-aware
// routing to a ring position, and the discovery of nearby sites. No node has the list of all sites.
// Everything that this package reports is a hint that may be stale (I1).
package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	defaultAlpha         = 0.9
	defaultSiteCacheSize = 1024
)

// Config configures an Overlay. Zero values select the defaults.
type Config struct {
	// Seeds are the peer addresses of a few nodes. They may include this node's own.
	Seeds []string
	// ClientURL and AdminURL are published in the node's descriptor.
	ClientURL, AdminURL string
	// Alpha, in (0, 1], is the weight of ring progress against RTT in the choice of a next hop.
	Alpha float64
	// SiteCacheSize bounds the sites that are kept beside the routing table. A negative value
	// turns the cache off.
	SiteCacheSize int
	// UpkeepPeriod, if set, replaces lazy upkeep with a round of exchanges in each period. That
	// tracks changed RTTs of idle links sooner. It is off because it multiplies idle traffic without
	// improving lookups; set it where routes change often. See journal/decisions/overlay-upkeep.md.
	UpkeepPeriod time.Duration
}

// Handler receives the events of an Overlay.
type Handler interface {
	// HandleRouted is called at the range node of the live site closest to the routed position.
	HandleRouted(payload *wire.Message, reply func(*wire.Message))
	// HandleTopologyChange reports that the ring neighbours, the local site's nodes, or the draining
	// flag or DiskSpace of any node changed.
	HandleTopologyChange()
}

// Overlay is one node's view of the ring. Each of its parts owns the state of one concern.
type Overlay struct {
	env     *host.Environment
	links   *link.Manager
	config  Config
	handler Handler
	self    *Node
	local   *Site

	estimator *coordinate.Estimator
	// filters outlive the eviction of a site, or a misplaced site would be probed repeatedly.
	filters    map[string]*coordinate.Filter
	statistics Statistics

	sites     siteRegistry
	table     table
	store     tableStore
	seeds     *seedDialler
	upkeep    upkeep
	exchanger exchanger
	announcer announcer
	publisher descriptorPublisher
	router    router
	search    siteSearch
}

// New loads the stored routing table, if there is one, and starts to join the ring through it. The seeds
// wait for ContactSeeds.
func New(env *host.Environment, links *link.Manager, config Config, handler Handler) *Overlay {
	config.Alpha = cmp.Or(config.Alpha, defaultAlpha)
	config.SiteCacheSize = max(0, cmp.Or(config.SiteCacheSize, defaultSiteCacheSize))
	o := &Overlay{env: env, links: links, config: config, handler: handler, filters: map[string]*coordinate.Filter{}}
	o.sites = siteRegistry{overlay: o, env: env, byName: map[string]*Site{}, isExcluded: func(*wire.Node) bool { return false }}
	o.table = table{overlay: o, env: env, timer: env.Clock.NewTimer(o.table.rebuildTable)}
	o.store = tableStore{overlay: o, env: env, saveTimer: env.Clock.NewTimer(o.store.saveState)}
	o.upkeep = upkeep{overlay: o, env: env, phase: phaseSearching, timer: env.Clock.NewTimer(o.upkeep.runRound)}
	o.exchanger = exchanger{overlay: o, env: env}
	o.announcer = announcer{overlay: o, env: env, peers: map[*link.Peer]*peerState{}}
	o.publisher = descriptorPublisher{overlay: o, env: env}
	o.router = router{overlay: o, env: env}
	o.search = siteSearch{overlay: o, resolving: map[string]bool{}}
	o.local = o.sites.addSite(env.Self.Site, env.Self.FailureDomain)
	o.table.idealIDs = drawIdealIDs(env.Random, o.local.ringID)
	o.store.loadState()
	o.estimator = coordinate.NewEstimator(env.Random, o.local.coordinate)
	o.seeds = newSeedDialler(o)
	o.Refresh()
	return o
}

// IsJoined reports whether the ring neighbours and the nearest sites are known and measured. The
// first node of a cluster, which has no seed but itself, is joined while it is alone. A cluster has
// several sites, so a member that is alone has yet to learn of them.
func (o *Overlay) IsJoined() bool {
	return o.upkeep.phase == phaseJoined || o.isOnlySite() && o.links.ClusterID() == 0
}

func (o *Overlay) isOnlySite() bool { return len(o.sites.ring) == 1 && o.seeds.haveAllAnswered() }

// LocalSite returns this node's site.
func (o *Overlay) LocalSite() *Site { return o.local }

// LocalNode returns this node's entry in its site.
func (o *Overlay) LocalNode() *Node { return o.self }

// KnownSites returns the sites of the routing table and the site cache, and the local site, sorted
// by ring ID.
func (o *Overlay) KnownSites() []*Site { return slices.Clone(o.sites.ring) }

// HandleMessage processes a message with an Overlay or a Routed body.
func (o *Overlay) HandleMessage(from *link.Peer, message *wire.Message) {
	if routed := message.GetRouted(); routed != nil {
		o.router.handleRouted(from, message, routed)
	} else if exchange := message.GetOverlay(); exchange != nil {
		o.exchanger.handleExchange(from, message, exchange)
	}
}

// Statistics describes an Overlay.
type Statistics struct {
	// KnownSiteCount includes the site cache and the local site; TableSiteCount includes neither.
	KnownSiteCount, TableSiteCount int
	// CoordinateError is the moving average of the relative error of predicted RTTs.
	CoordinateError float64
	// RouteCount and RouteFailureCount count the finished routes that started at this node.
	RouteCount, RouteFailureCount uint64
}

// Statistics returns the current statistics.
func (o *Overlay) Statistics() Statistics {
	statistics := o.statistics
	statistics.KnownSiteCount = len(o.sites.ring)
	statistics.CoordinateError = o.estimator.Coordinate().Error
	return statistics
}

func wrapMessage(message *wire.OverlayMessage) *wire.Message {
	return &wire.Message{Body: &wire.Message_Overlay{Overlay: message}}
}

// Coordinate returns this node's current coordinate.
func (o *Overlay) Coordinate() *wire.Coordinate { return o.estimator.Coordinate().Encode() }
