package routing

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

// followToken returns the target at the site that a client's token names. A token names no other replica, and a
// dial to a silent node takes over a second to fail, so a lookup runs in parallel unless the link is
// open and no node of the site is suspected.
func (t *route) followToken(site *overlay.Site) *link.Peer {
	target := t.router.overlay.RangePeer(site, location.Position(t.key))
	hasSuspect := slices.ContainsFunc(site.Nodes(), func(node *overlay.Node) bool {
		peer := t.router.links.FindPeer(node.Node.Name)
		return peer != nil && peer.IsSuspected()
	})
	if target != nil && !target.IsSelf() && (hasSuspect || !target.IsConnected()) {
		t.startLookup()
	}
	return target
}

// chooseTarget returns the expected owner, and after repeated failures each reachable voter in rank order.
func (t *route) chooseTarget() *link.Peer {
	if t.record == nil || t.record.Configuration.Deleted {
		return nil
	}
	links, avoided := t.router.links, t.failures.avoided
	if owner := links.GetPeer(location.FindExpectedOwner(t.record)); t.failures.stage < stageVoters && !owner.IsSuspected() && !owner.IsAvoided() && avoided == nil {
		return owner
	}
	reachable := t.listTargets()
	if len(reachable) == 0 {
		return nil
	}
	index := t.failures.voterIndex
	if avoided != nil {
		index = 1 + slices.IndexFunc(reachable, func(member *wire.Member) bool { return member.Node.Name == avoided.Node().Name })
	}
	return links.GetPeer(reachable[index%len(reachable)].Node)
}

// listTargets returns the reachable voters in rank order. It omits those that are avoided if the others are a
// quorum, because one of these then becomes the owner, unless that has already led to repeated failures.
func (t *route) listTargets() []*wire.Member {
	links := t.router.links
	reachable := slices.DeleteFunc(location.RankMembers(t.record), func(member *wire.Member) bool { return links.GetPeer(member.Node).IsSuspected() })
	serving := slices.DeleteFunc(slices.Clone(reachable), func(member *wire.Member) bool { return links.GetPeer(member.Node).IsAvoided() })
	if len(serving) > location.CountVoters(t.record.Configuration)/2 && t.failures.stage < stageSearch {
		return serving
	}
	return reachable
}
