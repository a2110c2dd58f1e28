package session

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/cache"
)

// upstream is the cache.Upstream of the reads that do not subscribe. That of the others is their feed.
type upstream struct {
	manager *Manager
	tier    wire.Tier
}

// GetTier implements cache.Upstream.
func (u upstream) GetTier() wire.Tier { return u.tier }

// SubmitRead implements cache.Upstream.
func (u upstream) SubmitRead(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if u.tier == wire.Tier_TIER_GATEWAY {
		u.manager.submitToSite(key, request, done)
	} else {
		u.manager.router.Submit(key, request, done)
	}
}

// chooseUpstream skips the gateway's tier at the node that routes key, unless that tier has to refuse the read.
func (m *Manager) chooseUpstream(key string, tier wire.Tier) cache.Upstream {
	if m.handler.CheckReady() == nil && m.findRouterPeer(key).IsSelf() {
		tier = wire.Tier_TIER_SITE
	}
	return upstream{m, tier}
}

// Cache returns the node's cache.
func (m *Manager) Cache() *cache.Cache { return m.cache }

// serveGatewayRead answers a read from a gateway of this site.
func (m *Manager) serveGatewayRead(gateway *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) {
	var confirmer cache.Upstream = upstream{m, wire.Tier_TIER_SITE}
	if interest := request.GetRead().Subscribe; interest != nil {
		siteFeed := m.getFeed(feedID{key, wire.Tier_TIER_SITE})
		confirmer, reply = siteFeed, siteFeed.addSubscriber(gateway, interest, reply)
	}
	m.cache.ServeGateway(gateway, key, request, confirmer, reply)
}
