package session

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// HandOverRoutes prepares the nodes that route this site's open documents once this node has stopped.
func (m *Manager) HandOverRoutes() {
	for _, key := range m.listRoutedKeys() {
		if successor := m.overlay.SuccessorPeer(location.Position(key)); successor != nil {
			m.router.ShareRoute(key, successor)
		}
	}
}

// HandleRestart returns the routes of its range to a node of this site.
func (m *Manager) HandleRestart(peer *link.Peer) {
	if peer.Node().Site != m.env.Self.Site {
		return
	}
	for _, key := range m.listRoutedKeys() {
		if m.overlay.RangePeer(m.overlay.LocalSite(), location.Position(key)) == peer {
			m.router.ShareRoute(key, peer)
		}
	}
}

// LeaveRouter moves this gateway's subscriptions from a bypassed node of its site to those that have taken its range.
func (m *Manager) LeaveRouter(router *link.Peer) {
	for _, key := range m.listRoutedKeys() {
		if subscribed := m.feeds[feedID{key, wire.Tier_TIER_GATEWAY}]; subscribed != nil && subscribed.upstream == router && m.hasRouterFailedAlone(key, router) {
			subscribed.setUpstream(nil)
			subscribed.scheduleAttach()
		}
	}
}

// listRoutedKeys returns the sorted keys that this node subscribes to for its site or its clients.
func (m *Manager) listRoutedKeys() (keys []string) {
	for id := range m.feeds {
		if id.tier != wire.Tier_TIER_OWNER {
			keys = append(keys, id.key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
