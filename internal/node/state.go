package node

import (
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	siteListMaxAge    = 500 * time.Millisecond
	maxNearbySites    = 15
	peerRefusalMaxAge = 30 * time.Second
)

// The reasons for which a node is not ready.
var (
	refusalStarting = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is starting")
	refusalDiskFull = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the disk of data_dir is full; the node starts when space is free")
	refusalDiskStalled = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the disk of data_dir does not complete syncs")
	refusalNotJoined   = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node has not joined the other nodes: check its seeds and its log")
	refusalStopping       = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
	refusalNotInitialized = wire.NewError(wire.ErrorCode_ERROR_CODE_NOT_INITIALIZED,
		"the node belongs to no cluster yet: run bivane init, or check its seeds")
	refusalRecovering = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "some replicas have not recovered since the node started")
	refusalExcluded   = wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "the other nodes refuse this one")
	refusalIsolated   = wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "the node cannot reach other sites")
)

// publishedState is the part of the fabric's state that other goroutines read without waiting for
// the event loop. A refusal is nil while the node is ready.
type publishedState struct {
	clientRefusal, readinessRefusal atomic.Pointer[wire.Error]
	sites                           atomic.Pointer[[]gateway.SiteInfo]
	// peerRefusal is why this node and its peers do not connect, or "".
	peerRefusal atomic.Value
	// recoveryProgress holds the details of refusalRecovering.
	recoveryProgress atomic.Pointer[wire.Error]
	// healthChanges has capacity 1, and receives a value after clientRefusal has changed.
	healthChanges chan struct{}
	// sitesExpireAt belongs to the event loop.
	sitesExpireAt time.Duration
}

func (s *publishedState) listSites() []gateway.SiteInfo {
	if sites := s.sites.Load(); sites != nil {
		return *sites
	}
	return nil
}

func (s *publishedState) setClientRefusal(refusal *wire.Error) {
	if s.clientRefusal.Swap(refusal) == refusal {
		return
	}
	select {
	case s.healthChanges <- struct{}{}:
	default:
	}
}

// hasStarted reports whether the event loop runs.
func (s *publishedState) hasStarted() bool { return s.sites.Load() != nil }

func (n *node) publishState() {
	clientRefusal, readinessRefusal := n.findRefusals()
	now := n.env.Clock.Now()
	if readinessRefusal == n.state.readinessRefusal.Load() && now < n.state.sitesExpireAt {
		return
	}
	sites := n.describeNearbySites()
	n.state.sites.Store(&sites)
	n.state.sitesExpireAt = now + siteListMaxAge
	n.state.peerRefusal.Store(n.describePeerRefusal())
	if readinessRefusal == refusalRecovering {
		n.state.recoveryProgress.Store(n.fabric.Recovery().DescribeProgress())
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

// findRefusals lets clients stay on a node that is rejoining or recovering, or whose disk is stalled: it still routes.
func (n *node) findRefusals() (client, readiness *wire.Error) {
	switch links := n.fabric.Links(); {
	case n.fabric.Membership().ClusterID() == 0:
		return refusalNotInitialized, refusalNotInitialized
	case n.fabric.Membership().CheckOwnAdmission() != nil:
		return refusalExcluded, refusalExcluded
	case links.IsIsolated():
		return refusalIsolated, refusalIsolated
	case !n.fabric.IsReady():
		return nil, refusalNotJoined
	case links.IsDiskStalled():
		return nil, refusalDiskStalled
	case links.Self().IsRecovering():
		return nil, refusalRecovering
	default:
		return nil, nil
	}
}

func (n *node) describeNearbySites() []gateway.SiteInfo {
	sites := []gateway.SiteInfo{n.describeSite(n.fabric.Overlay().LocalSite())}
	for _, site := range n.fabric.Overlay().NearestSites() {
		if len(sites) > maxNearbySites {
			break
		}
		if description := n.describeSite(site); len(description.URLs) > 0 {
			sites = append(sites, description)
		}
	}
	return sites
}

func (n *node) describeSite(site *overlay.Site) gateway.SiteInfo {
	ring := n.fabric.Overlay()
	description := gateway.SiteInfo{Name: site.Name(), FailureDomain: site.FailureDomain(), RTT: ring.EstimateRTT(ring.LocalSite(), site)}
	for _, member := range site.Nodes() {
		if !member.Draining {
			description.URLs = append(description.URLs, member.ClientURL)
		}
	}
	return description
}
