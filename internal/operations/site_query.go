package operations

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement/repair"
)

const (
	// nodeQueryTimeout allows for a census of the largest node.
	nodeQueryTimeout = 30 * time.Second
	siteQueryTimeout = nodeQueryTimeout + 5*time.Second
	// censusTimeout lets a busy node answer within nodeQueryTimeout. It would otherwise count as unreachable, and its splits as unavailable.
	censusTimeout = nodeQueryTimeout - 5*time.Second
	// repeatedQueryTimeout is for a node that has missed a query over another path.
	repeatedQueryTimeout = 10 * time.Second
	// The timeouts of a status's steps add up, so it has two deadlines after its start, within the minute that a command waits.
	collectionTimeout, auditTimeout = 45 * time.Second, 55 * time.Second
)

// querySite asks one node of site to query all of its nodes. The result lists each node of the
// site, reachable or not.
func (m *Manager) querySite(site *overlay.Site, query *wire.StatusQuery, done func(*wire.SiteStatus)) {
	peer := m.Overlay.CounterpartPeer(site)
	if peer == nil {
		done(m.describeUnreachableNodes(site.Nodes()...))
		return
	}
	callPeer(peer, &wire.OperatorRequest{Status: query}, siteQueryTimeout, func(reply *wire.Message, _ error) {
		switch status := reply.GetSiteStatus(); {
		case status != nil:
			m.completeSiteStatus(site, peer, query, status, done)
		case peer.IsSuspected():
			m.querySite(site, query, done)
		default:
			done(m.describeUnreachableNodes(site.Nodes()...))
		}
	})
}

// querySiteUntil is querySite, but calls done with nil at deadline.
func (m *Manager) querySiteUntil(deadline time.Duration, site *overlay.Site, query *wire.StatusQuery, done func(*wire.SiteStatus)) {
	timer := m.Env.Clock.AfterFunc(max(0, deadline-m.Env.Clock.Now()), func() { done(nil) })
	m.querySite(site, query, func(status *wire.SiteStatus) {
		if timer.IsPending() {
			timer.Stop()
			done(status)
		}
	})
}

// completeSiteStatus queries, from outside site, the nodes that its node asked has not reached or does not know.
func (m *Manager) completeSiteStatus(
	site *overlay.Site, asked *link.Peer, query *wire.StatusQuery, status *wire.SiteStatus, done func(*wire.SiteStatus),
) {
	listsAllNodes := query.Audit == nil && query.DocumentPrefix == nil
	missing := slices.DeleteFunc(slices.Clone(site.Nodes()), func(node *overlay.Node) bool {
		listed := findNode(status, node.Node.Name)
		return listed.GetState() != StateUnreachable && (listed != nil || !listsAllNodes)
	})
	relay := m.Links.GetPeer(m.Env.Self)
	if sites := m.Overlay.NearestSites(); asked.IsSelf() && slices.ContainsFunc(sites, (*overlay.Site).IsLive) {
		relay = m.Overlay.CounterpartPeer(sites[slices.IndexFunc(sites, (*overlay.Site).IsLive)])
	}
	m.relayQuery(relay, missing, query, func(relayed *wire.SiteStatus) {
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node *wire.NodeStatus) bool {
			return slices.ContainsFunc(missing, func(other *overlay.Node) bool { return other.Node.Name == node.Name })
		})
		mergeSiteStatus(status, relayed)
		done(status)
	})
}

// relayQuery has relay, which may be nil, query nodes. The result lists those that it has not reached.
func (m *Manager) relayQuery(relay *link.Peer, nodes []*overlay.Node, query *wire.StatusQuery, done func(*wire.SiteStatus)) {
	if relay == nil || len(nodes) == 0 {
		done(m.describeUnreachableNodes(nodes...))
		return
	}
	relayed := newNodeQuery(query)
	relayed.RelayedNodes = listIdentities(nodes)
	callPeer(relay, &wire.OperatorRequest{Status: relayed}, repeatedQueryTimeout+commandTimeout, func(reply *wire.Message, _ error) {
		status := reply.GetSiteStatus()
		if status == nil {
			done(m.describeUnreachableNodes(nodes...))
			return
		}
		for _, node := range nodes {
			// The relay may not have the node's descriptor.
			if listed := findNode(status, node.Node.Name); listed.GetState() == StateUnreachable {
				listed.AdminUrl, listed.Draining = node.AdminURL, node.Draining
			}
		}
		done(status)
	})
}

// queryThroughSites has each of sites query nodes. The result lists a node once for each site.
func (m *Manager) queryThroughSites(sites []*overlay.Site, nodes []*overlay.Node, done func(*wire.SiteStatus)) {
	merged := &wire.SiteStatus{}
	host.RunForEach(sites, func(site *overlay.Site, finish func()) {
		m.relayQuery(m.Overlay.CounterpartPeer(site), nodes, &wire.StatusQuery{}, func(relayed *wire.SiteStatus) {
			merged.Nodes = append(merged.Nodes, relayed.Nodes...)
			finish()
		})
	}, func() { done(merged) })
}

func (m *Manager) queryNodes(nodes []*overlay.Node, query *wire.StatusQuery, timeout time.Duration, done func(*wire.SiteStatus)) {
	merged, request := &wire.SiteStatus{}, &wire.OperatorRequest{Status: newNodeQuery(query)}
	host.RunForEach(nodes, func(node *overlay.Node, finish func()) {
		callPeer(m.Links.GetPeer(node.Node), request, timeout, func(reply *wire.Message, _ error) {
			status := reply.GetSiteStatus()
			if status == nil {
				status = m.describeUnreachableNodes(node)
			}
			mergeSiteStatus(merged, status)
			finish()
		})
	}, func() { done(merged) })
}

func (m *Manager) answerRelayedQuery(query *wire.StatusQuery, done func(*wire.SiteStatus)) {
	var nodes []*overlay.Node
	for _, identity := range query.RelayedNodes {
		nodes = append(nodes, &overlay.Node{Node: identity})
	}
	m.queryNodes(nodes, query, repeatedQueryTimeout, done)
}

// newNodeQuery returns what query asks of each node.
func newNodeQuery(query *wire.StatusQuery) *wire.StatusQuery {
	return &wire.StatusQuery{
		Fresh: query.Fresh, DocumentPrefix: query.DocumentPrefix, Audit: query.Audit, IsFromConnectedNode: query.IsFromConnectedNode,
		AcceptsLateCensus: query.AcceptsLateCensus,
	}
}

func listIdentities(nodes []*overlay.Node) (identities []*wire.Node) {
	for _, node := range nodes {
		identities = append(identities, node.Node)
	}
	return identities
}

func findNode(status *wire.SiteStatus, name string) *wire.NodeStatus {
	if index := slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Name == name }); index >= 0 {
		return status.Nodes[index]
	}
	return nil
}

func mergeSiteStatus(merged, status *wire.SiteStatus) {
	merged.Nodes = append(merged.Nodes, status.Nodes...)
	merged.RecentMoves = selectNewest(append(merged.RecentMoves, status.RecentMoves...), maxSiteMoves)
	merged.DocumentIds = mergeDocumentIDs(merged.DocumentIds, status.DocumentIds)
	merged.ShardReplicas = append(merged.ShardReplicas, status.ShardReplicas...)
	merged.Stores = append(merged.Stores, status.Stores...)
	merged.Quarantined = append(merged.Quarantined, status.Quarantined...)
	merged.Settings = append(merged.Settings, status.Settings...)
	merged.StopDependencies = append(merged.StopDependencies, status.StopDependencies...)
	merged.Audits = append(merged.Audits, status.Audits...)
	merged.Unavailable = repair.SelectWorst(append(merged.Unavailable, status.Unavailable...))
	merged.UnavailableHomeShards += status.UnavailableHomeShards
}
