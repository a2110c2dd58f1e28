package overlay

import (
	"math/bits"

	"github.com/bivane/fabric/internal/network/link"
)

// selectNode returns the first accepted node, starting at the one whose range holds position. The
// n nodes of a site cut the key space into n equal ranges, so ranges line up between sites.
func (s *Site) selectNode(position uint64, accept func(*Node) bool) *Node {
	first, _ := bits.Mul64(position, uint64(len(s.nodes)))
	for offset := range s.nodes {
		if node := s.nodes[(int(first)+offset)%len(s.nodes)]; accept(node) {
			return node
		}
	}
	return nil
}

// RangePeer returns the site's node for position, or the next one if it is suspected or cannot serve. It returns
// nil if all are suspected.
func (o *Overlay) RangePeer(site *Site, position uint64) *link.Peer {
	if node := site.selectNode(position, (*Node).isServing); node != nil {
		return o.getPeer(node)
	}
	return o.getPeer(site.selectNode(position, func(node *Node) bool { return !node.isSuspected() }))
}

// RouterPeer returns the node that routes position for the local site. It avoids one that is still
// recovering from a restart, which has neither routes nor connections yet.
func (o *Overlay) RouterPeer(position uint64) *link.Peer {
	isReady := func(node *Node) bool { return node.isServing() && !o.getPeer(node).IsRecovering() }
	if node := o.local.selectNode(position, isReady); node != nil {
		return o.getPeer(node)
	}
	return o.RangePeer(o.local, position)
}

// SuccessorPeer returns the node of the local site that has position without this node, or nil.
func (o *Overlay) SuccessorPeer(position uint64) *link.Peer {
	return o.getPeer(o.local.selectNode(position, func(node *Node) bool { return node.isServing() && node != o.self }))
}

// IsSiteIsolated reports that neither this node nor another one of its site that it reaches has links to other sites.
func (o *Overlay) IsSiteIsolated() bool {
	return o.links.IsIsolated() && o.SuccessorPeer(0) == nil
}

// CounterpartPeer is RangePeer for the middle of this node's own range.
func (o *Overlay) CounterpartPeer(site *Site) *link.Peer {
	return o.RangePeer(site, o.computeRangeMiddle())
}

func (o *Overlay) computeRangeMiddle() uint64 {
	index, _ := o.local.searchNode(o.env.Self.Name)
	middle, _ := bits.Div64(uint64(2*index+1), 0, uint64(2*len(o.local.nodes)))
	return middle
}

func (o *Overlay) getPeer(node *Node) *link.Peer {
	if node == nil {
		return nil
	}
	if node.peer == nil {
		o.attachPeer(node, o.links.GetPeer(node.Node))
		// The descriptor may be newer than the cluster state, which arrives only over links that work.
		node.peer.NoteAddress(node.Node.Address)
	}
	return node.peer
}
