package overlay

import (
	"math"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// lateMargin is the least excess of a late round trip.
	lateMargin = 20 * time.Millisecond
	// spillStepCount is the denominator of a spill share.
	spillStepCount = 8
)

// IsLate reports whether rtt exceeds usualRTT by more than jitter explains.
func IsLate(rtt, usualRTT time.Duration) bool { return rtt > usualRTT+usualRTT/4+lateMargin }

// Impairment is a temporary condition that makes a node a worse host. It is zero for a healthy node.
type Impairment struct {
	// UplinkDelay is added to each of the node's RTTs, whose estimates omit it.
	UplinkDelay time.Duration
	// SyncDelay is how long a sync takes, if that is unusually long.
	SyncDelay time.Duration
	// IsUnstable is set for a while after a disk stall or repeated isolations.
	IsUnstable bool
}

// GetFollowerDelay returns what the impairment adds to the acknowledgement of a follower.
func (i Impairment) GetFollowerDelay() time.Duration { return i.UplinkDelay + i.SyncDelay }

// SetSpillShare publishes the share, from 0 to 1, of new replicas that this node leaves to other sites.
func (o *Overlay) SetSpillShare(share float64) {
	o.publisher.changeDescriptor(func(next *wire.NodeDescriptor) { next.SpillEighths = uint32(math.Round(share * spillStepCount)) })
}

// IsSpilling reports whether the site's host for position leaves that key to other sites. The low bits
// of a position are independent of the high ones, which select the host.
func (s *Site) IsSpilling(position uint64) bool {
	host := s.selectHost(position, Constraints{})
	return host != nil && position%spillStepCount < uint64(host.descriptor.SpillEighths)
}

// GetImpairment returns the impairment that a new replica would meet at the site. The nodes that serve share
// their uplink. A site whose only eligible nodes are bypassed is unstable, because those keep no ownership.
func (s *Site) GetImpairment() (result Impairment) {
	if !s.hasImpairedNode {
		return result
	}
	if host := s.selectHost(0, Constraints{}); host != nil {
		result = host.Impairment
		result.IsUnstable = result.IsUnstable || host.IsBypassed
	}
	for _, node := range s.nodes {
		if node.isServing() {
			result.UplinkDelay = max(result.UplinkDelay, node.Impairment.UplinkDelay)
		}
	}
	return result
}

// HasImpairedNode reports whether any node of the site, reachable or not, has published an impairment.
func (s *Site) HasImpairedNode() bool { return s.hasImpairedNode }

func (n *Node) isImpaired() bool { return n.Impairment != Impairment{} }

// HasUplinkDelay reports whether an impairment at either end inflates the round trips to node.
func (o *Overlay) HasUplinkDelay(node *wire.Node) bool {
	hasDelay := func(node *wire.Node) bool {
		site := o.sites.byName[node.Site]
		return site != nil && site.hasImpairedNode && max(o.GetHealth(node).Impairment.UplinkDelay, site.GetImpairment().UplinkDelay) > 0
	}
	return hasDelay(o.env.Self) || hasDelay(node)
}
