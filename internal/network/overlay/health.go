package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Health is the state that says what a node can do. Each node determines its own, and publishes it in its
// descriptor. The ranges of its site, placement, /readyz and status follow it. The zero value is a healthy node.
type Health struct {
	Fault Fault
	// IsBypassed is set while the node has a Fault that another node of its site does not have.
	IsBypassed bool
	// Impairment is what placement charges for the node. It outlasts a Fault of the whole site.
	Impairment Impairment
	DiskSpace  DiskSpace
}

// Fault is what a running node cannot do. A node with several reports the highest. The values are sent to other nodes.
type Fault uint8

// The faults of a node.
const (
	FaultNone Fault = iota
	// FaultUnstable is a node whose links or disk work now, but have failed recently and may fail again.
	FaultUnstable
	// FaultSlowDisk and FaultSlowNetwork cannot keep up, for another reason than a shortage of CPU.
	FaultSlowDisk
	FaultSlowNetwork
	// FaultDiskStalled cannot write.
	FaultDiskStalled
	// FaultIsolated cannot reach other sites.
	FaultIsolated
)

var faultNames = [...]string{"none", "unstable", "slow_disk", "slow_network", "disk_stalled", "isolated"}

// String returns the name that status, the metrics and the log use.
func (f Fault) String() string { return faultNames[min(f, FaultIsolated)] }

// DiskSpace is how much more a node can store. Each value includes the restrictions of the lower ones. The values
// are sent to other nodes.
type DiskSpace uint8

// The levels of disk space.
const (
	SpaceAmple DiskSpace = iota
	// SpaceLow takes no new replicas, and its largest growing documents leave it.
	SpaceLow
	// SpaceExhausted has only its reserve left, so its documents must not grow.
	SpaceExhausted
)

func decodeHealth(descriptor *wire.NodeDescriptor) Health {
	return Health{
		Fault: Fault(descriptor.Fault), IsBypassed: descriptor.Bypassed, DiskSpace: DiskSpace(descriptor.DiskSpace),
		Impairment: Impairment{
			UplinkDelay: time.Duration(descriptor.UplinkDelayMs) * time.Millisecond,
			SyncDelay:   time.Duration(descriptor.SyncDelayMs) * time.Millisecond, IsUnstable: descriptor.Unstable,
		},
	}
}

// CanServe reports whether the node should route its range and own documents, if another can do so instead.
func (h Health) CanServe() bool { return !h.IsBypassed && h.Fault != FaultIsolated }

// SetHealth publishes all of health but its DiskSpace.
func (o *Overlay) SetHealth(health Health) {
	o.publisher.changeDescriptor(func(next *wire.NodeDescriptor) {
		impairment := health.Impairment
		next.Fault, next.Bypassed, next.Unstable = uint32(health.Fault), health.IsBypassed, impairment.IsUnstable
		next.UplinkDelayMs, next.SyncDelayMs = uint32(impairment.UplinkDelay.Milliseconds()), uint32(impairment.SyncDelay.Milliseconds())
	})
}

// SetDiskSpace publishes the disk space of this node, if that has changed.
func (o *Overlay) SetDiskSpace(space DiskSpace) {
	if o.self.DiskSpace != space {
		o.publisher.changeDescriptor(func(next *wire.NodeDescriptor) { next.DiskSpace = uint32(space) })
	}
}

// GetHealth returns what node has last published, or the zero value if its site is unknown.
func (o *Overlay) GetHealth(node *wire.Node) Health {
	if site := o.sites.byName[node.Site]; site != nil {
		if known := site.FindNode(node.Name); known != nil {
			return known.Health
		}
	}
	return Health{}
}

// attachPeer gives the packages that know only links the health of node. An isolation counts only for the other nodes
// of its site, which still reach it. Elsewhere a real one causes a suspicion, and congestion must cause no failover (I10).
func (o *Overlay) attachPeer(node *Node, peer *link.Peer) {
	node.peer = peer
	peer.SetAvoided(node.IsBypassed || !node.CanServe() && node.Node.Site == o.local.name && !peer.IsSelf())
}
