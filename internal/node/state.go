package node

import (
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	siteListMaxAge    = 500 * time.Millisecond
	siteMapMaxAge     = 2 * time.Second
	peerRefusalMaxAge = 30 * time.Second
	// provisionalSitesPeriod is how long the coordinates may take to converge after a start of the whole cluster.
	provisionalSitesPeriod = 30 * time.Second
)

// The reasons for which a node is not ready.
var (
	refusalStarting = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is starting")
	refusalDiskFull = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the disk of data_dir is full; the node starts when space is free")
	refusalNotJoined = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node has not joined the other nodes: check its seeds and its log")
	refusalStopping       = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
	refusalNotInitialized = wire.NewError(wire.ErrorCode_ERROR_CODE_NOT_INITIALIZED,
		"the node belongs to no cluster yet: run bivane init, or check its seeds")
	refusalRecovering = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "some replicas have not recovered since the node started")
	refusalCatchingUp = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "some replicas have not received what they missed before the node started")
	refusalExcluded   = wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "the other nodes refuse this one")
	refusalIsolated   = wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "the node cannot reach other sites")
)

// faultRefusals holds the reason for each fault of the node.
var faultRefusals = map[overlay.Fault]*wire.Error{
	overlay.FaultUnstable:    wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is unstable: its links to other sites or its disk have failed recently"),
	overlay.FaultSlowDisk:    wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the disk of data_dir is slow: its syncs take much longer than those of nearby sites"),
	overlay.FaultSlowNetwork: wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node's network is slow: round trips to all nearby sites take much longer than usual"),
	overlay.FaultDiskStalled: wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the disk of data_dir does not complete syncs"),
	overlay.FaultIsolated:    refusalIsolated,
}

// publishedState is the part of the fabric's state that other goroutines read without waiting for
// the event loop. A refusal is nil while the node is ready.
type publishedState struct {
	clientRefusal, readinessRefusal atomic.Pointer[wire.Error]
	sites                           discovery.Catalog
	sitesReliableAt                 time.Duration
	// peerRefusal is why this node and its peers do not connect, or "".
	peerRefusal atomic.Value
	// siteFault is the reason for the node's fault, or nil. While readinessRefusal is nil, the node shares that fault with its site.
	siteFault atomic.Pointer[wire.Error]
	// isSlowerThanSite is set while clients get faster acks from the site's other nodes.
	isSlowerThanSite atomic.Bool
	// recoveryProgress holds the details of refusalRecovering.
	recoveryProgress atomic.Pointer[wire.Error]
	// healthChanges has capacity 1, and receives a value after clientRefusal or isSlowerThanSite has changed.
	healthChanges chan struct{}
	// health and the expiry times belong to the event loop.
	health                          overlay.Health
	sitesExpireAt, siteMapExpiresAt time.Duration
}

func (s *publishedState) setClientRefusal(refusal *wire.Error) {
	if s.clientRefusal.Swap(refusal) != refusal {
		s.reportHealthChange()
	}
}

func (s *publishedState) setHealth(health overlay.Health) {
	s.health = health
	s.siteFault.Store(faultRefusals[health.Fault])
	if isSlower := health.IsBypassed && health.Impairment.UplinkDelay > 0; s.isSlowerThanSite.Swap(isSlower) != isSlower {
		s.reportHealthChange()
	}
}

func (s *publishedState) reportHealthChange() {
	select {
	case s.healthChanges <- struct{}{}:
	default:
	}
}

// hasStarted reports whether the event loop runs.
func (s *publishedState) hasStarted() bool { return s.clientRefusal.Load() != refusalStarting }

func (n *node) publishState() {
	n.publishAccess()
	health := n.fabric.Overlay().LocalNode().Health
	// The clients of the site's last running node must stay.
	health.IsBypassed = health.IsBypassed && n.fabric.Overlay().SuccessorPeer(0) != nil
	if health != n.state.health {
		n.state.setHealth(health)
	}
	clientRefusal, readinessRefusal := n.findRefusals()
	now := n.env.Clock.Now()
	if readinessRefusal == n.state.readinessRefusal.Load() && clientRefusal == n.state.clientRefusal.Load() && now < n.state.sitesExpireAt {
		return
	}
	n.publishSites(now)
	n.state.sitesExpireAt = now + siteListMaxAge
	n.state.peerRefusal.Store(n.describePeerRefusal())
	if readinessRefusal == refusalRecovering && n.fabric.Links().Self().IsRecovering() {
		n.state.recoveryProgress.Store(n.fabric.Recovery().DescribeProgress())
	} else if readinessRefusal == refusalRecovering {
		n.state.recoveryProgress.Store(refusalCatchingUp)
	}
	n.state.setClientRefusal(clientRefusal)
	if n.state.readinessRefusal.Swap(readinessRefusal) != readinessRefusal {
		n.logger.Info("readiness changed", "ready", readinessRefusal == nil, "reason", readinessRefusal.GetMessage())
	}
}

func (n *node) describePeerRefusal() string {
	if err := n.fabric.Membership().CheckOwnAdmission(); err != nil {
		return err.Error()
	}
	if reason := n.fabric.Links().RecentRefusal(peerRefusalMaxAge); reason != "" {
		return "another node refuses this one: " + reason
	}
	return ""
}

// findRefusals lets clients stay on a node that is rejoining or recovering, or that has a fault: it or its site still routes.
func (n *node) findRefusals() (client, readiness *wire.Error) {
	health := n.state.health
	switch links, accessRefusal := n.fabric.Links(), n.access.clientRefusal.Load(); {
	case n.fabric.Membership().ClusterID() == 0:
		return refusalNotInitialized, refusalNotInitialized
	case n.fabric.Membership().CheckOwnAdmission() != nil:
		return refusalExcluded, refusalExcluded
	case n.fabric.Overlay().IsSiteIsolated():
		return refusalIsolated, refusalIsolated
	case accessRefusal != nil:
		return accessRefusal, accessRefusal
	case !n.fabric.IsReady():
		return nil, refusalNotJoined
	case !health.CanServe() || health.Fault == overlay.FaultDiskStalled:
		return nil, faultRefusals[health.Fault]
	case links.Self().IsRecovering() || n.fabric.Engine().CountReplicasBehind() > 0:
		return nil, refusalRecovering
	default:
		return nil, nil
	}
}

// publishSites withholds the list of a node that knows only itself because it is still joining. Its
// clients would have no site to fail over to.
func (n *node) publishSites(now time.Duration) {
	sites := discovery.ListNearbySites(n.fabric.Overlay())
	if len(sites) <= 1 && !n.fabric.IsReady() {
		return
	}
	if n.state.siteMapExpiresAt == 0 {
		n.state.sitesReliableAt = now + provisionalSitesPeriod
	}
	n.state.sites.SetProvisional(now < n.state.sitesReliableAt)
	if now >= n.state.siteMapExpiresAt {
		n.state.sites.SetKnownSites(discovery.ListKnownSites(n.fabric.Overlay()))
		n.state.siteMapExpiresAt = now + siteMapMaxAge
	}
	n.state.sites.SetNearbySites(sites)
}
