package overlay

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/link"
)

// Node is one node of a site. Callers do not modify it.
type Node struct {
	Node                *wire.Node
	ClientURL, AdminURL string
	Draining, Full      bool
	Labels              []string
	Health

	descriptor *wire.NodeDescriptor
	// peer is nil until the node is contacted.
	peer *link.Peer
}

func (n *Node) isSuspected() bool { return n.peer != nil && n.peer.IsSuspected() }

func (n *Node) isServing() bool { return !n.isSuspected() && n.CanServe() }

func (n *Node) isConnected() bool { return n.peer != nil && n.peer.IsConnected() && !n.isSuspected() }

func (n *Node) isStopping() bool { return n.peer != nil && n.peer.IsStopping() }

// Site is what this node knows about a site. The overlay updates it in place.
type Site struct {
	name, failureDomain string
	ringID              uint64
	// nodes is in range order. A change replaces the slice.
	nodes []*Node
	// nodeList is the wire form of nodes, and digest its hash.
	nodeList []byte
	digest   uint32
	// hasImpairedNode saves the scan of a healthy site.
	hasImpairedNode bool

	coordinate coordinate.Coordinate
	replicaRTT time.Duration
	// announcedAt is the local time at which coordinate and replicaRTT left the site.
	announcedAt time.Duration
	// observedAt is when the estimator last received the coordinate.
	observedAt time.Duration
	// filter is nil before the first RTT sample.
	filter *coordinate.Filter
	// rtt is the measured RTT, or a cautious estimate, as of the last rebuild of the table.
	rtt time.Duration

	usedAt    time.Duration
	isInTable bool
	// isSuggested is set when a near site has reported the site as near itself.
	isSuggested bool
	// isExchanging is set while an exchange is in flight, and nextExchangeAt limits their rate.
	isExchanging   bool
	nextExchangeAt time.Duration
	// answered holds the queries that the site has answered in its present role.
	answered queryKind
}

// ComputeRingID returns the ring position of the site with the given name.
func ComputeRingID(siteName string) uint64 { return xxhash.Sum64String(siteName) }

// Name returns the site's name.
func (s *Site) Name() string { return s.name }

// FailureDomain returns the site's failure domain.
func (s *Site) FailureDomain() string { return s.failureDomain }

// RingID returns the site's position on the ring.
func (s *Site) RingID() uint64 { return s.ringID }

// Nodes returns the site's nodes, reachable or not, in the order of their ranges.
func (s *Site) Nodes() []*Node { return s.nodes }

// ReplicaRTT returns the RTT that the site has measured to its nearest site in another failure
// domain, or 0 if it has reported none.
func (s *Site) ReplicaRTT() time.Duration { return s.replicaRTT }

// Coordinate returns the last coordinate that a node of the site announced.
func (s *Site) Coordinate() *wire.Coordinate { return s.coordinate.Encode() }

// FindNode returns the site's node with the given name, or nil.
func (s *Site) FindNode(name string) *Node {
	if index, found := s.searchNode(name); found {
		return s.nodes[index]
	}
	return nil
}

// IsLive reports whether the site has a node that is not suspected.
func (s *Site) IsLive() bool {
	return slices.ContainsFunc(s.nodes, func(node *Node) bool { return !node.isSuspected() })
}

// GetMeasuredRTT returns the RTT from this node to the site, or false before the first sample.
func (s *Site) GetMeasuredRTT() (time.Duration, bool) {
	if s.filter == nil {
		return 0, false
	}
	return s.filter.RTT()
}

// HasRisenRTT reports whether the RTT from this node to the site has risen sharply within the last minute.
func (s *Site) HasRisenRTT() bool {
	rtt, isMeasured := s.GetMeasuredRTT()
	return isMeasured && IsLate(rtt, s.filter.Floor())
}

func (s *Site) isMeasured() bool { return s.filter != nil }

func (s *Site) isUnmeasured() bool { return s.filter == nil }

func (s *Site) searchNode(name string) (int, bool) {
	return slices.BinarySearchFunc(s.nodes, name, func(node *Node, name string) int {
		return strings.Compare(node.Node.Name, name)
	})
}
