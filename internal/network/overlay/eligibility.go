package overlay

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Constraints is what one group requires of the nodes of its replicas. The zero value requires only what every group does.
type Constraints struct {
	// Residency, unless it is empty, is a label that the node must have.
	Residency string
	// Holders have a replica of the group already, so their nodes need no free capacity.
	Holders []*wire.Member
	// HasRefusedSize, unless it is nil, reports whether a node that is not full is too full for this group.
	HasRefusedSize func(*wire.Node) bool
	// NeedsNoSpace is set for a role other than a replica, which a full node can take.
	NeedsNoSpace bool
}

// IsEligible reports whether node may have a replica of a group with constraints. Every choice of a site or a node
// for a replica rests on it. Preferences among the eligible nodes, and the rule of one voter in each
// failure domain, belong to the callers.
func IsEligible(constraints Constraints, node *Node) bool {
	if !constraints.HasLabel(node) || node.Draining || node.peer != nil && !node.peer.IsAvailable() {
		return false
	}
	isOnNode := func(holder *wire.Member) bool { return holder.Node.Name == node.Node.Name }
	return constraints.NeedsNoSpace || !constraints.IsFull(node) || slices.ContainsFunc(constraints.Holders, isOnNode)
}

// HasLabel reports whether node satisfies Residency.
func (c Constraints) HasLabel(node *Node) bool {
	return c.Residency == "" || slices.Contains(node.Labels, c.Residency)
}

// IsFull reports whether node lacks the capacity for a new replica of the group.
func (c Constraints) IsFull(node *Node) bool {
	return node.Full || c.HasRefusedSize != nil && c.HasRefusedSize(node.Node)
}

// CanHost reports whether the site has an eligible node.
func (s *Site) CanHost(constraints Constraints) bool {
	return slices.ContainsFunc(s.nodes, func(node *Node) bool { return IsEligible(constraints, node) })
}

// HostPeer is RangePeer for a new replica: it skips the nodes that are not eligible, and if possible those that
// cannot serve or are stopping. It returns nil unless the site can host.
func (o *Overlay) HostPeer(site *Site, position uint64, constraints Constraints) *link.Peer {
	host := o.getPeer(site.selectHost(position, constraints))
	isSuspected := func(node *Node) bool { return node.isSuspected() && constraints.HasLabel(node) }
	if suspected := site.selectNode(position, isSuspected); host == nil && suspected != nil {
		// The caller needs the site, so a background redial would be too slow.
		o.getPeer(suspected).Probe()
	}
	return host
}

// IsHostStopping reports whether the site's usual host for position is about to stop.
func (s *Site) IsHostStopping(position uint64) bool {
	host := s.selectHost(position, Constraints{})
	return host != nil && host.isStopping()
}

// FindRangeHost returns the node whose own range holds position if it is eligible and not impaired, or nil.
func (o *Overlay) FindRangeHost(site *Site, position uint64, constraints Constraints) *link.Peer {
	if node := site.selectNode(position, func(*Node) bool { return true }); node != nil && IsEligible(constraints, node) && node.CanServe() && !node.isImpaired() {
		return o.getPeer(node)
	}
	return nil
}

// selectHost returns the node that takes a new replica of position, or nil.
func (s *Site) selectHost(position uint64, constraints Constraints) *Node {
	isEligible := func(node *Node) bool { return IsEligible(constraints, node) }
	isHealthy := func(node *Node) bool { return node.CanServe() && !node.isStopping() && isEligible(node) }
	if node := s.selectNode(position, isHealthy); node != nil {
		return node
	}
	return s.selectNode(position, isEligible)
}
