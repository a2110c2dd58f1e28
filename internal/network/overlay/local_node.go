package overlay

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const refutationInterval = time.Second

// descriptorPublisher versions the descriptor of this node.
type descriptorPublisher struct {
	overlay *Overlay
	env     *host.Environment
	// nextRefutationAt limits the rate at which two processes with one name refute each other.
	nextRefutationAt time.Duration
}

// refuteDescriptor supersedes a descriptor of this node that an earlier boot published. Versions
// therefore need neither a correct clock nor an intact disk.
func (p *descriptorPublisher) refuteDescriptor(other *wire.NodeDescriptor) {
	own, now := p.overlay.self.descriptor, p.env.Clock.Now()
	if other.Version < own.Version || other.Version == own.Version && hasSameContent(own, other) || now < p.nextRefutationAt {
		return
	}
	p.nextRefutationAt = now + refutationInterval
	p.changeDescriptor(func(next *wire.NodeDescriptor) { next.Version = other.Version + 1 })
}

// continueDescriptor returns this boot's successor of previous. An unchanged descriptor keeps its
// version, so a restart does not invalidate the copies that other nodes have.
func (p *descriptorPublisher) continueDescriptor(previous *wire.NodeDescriptor, full bool) *wire.NodeDescriptor {
	if next := p.buildDescriptor(previous.Draining, full, previous.Version+1); !hasSameContent(next, previous) {
		return next
	}
	return previous
}

func hasSameContent(a, b *wire.NodeDescriptor) bool {
	a = proto.CloneOf(a)
	a.Version = b.Version
	return proto.Equal(a, b)
}

// changeDescriptor publishes the result of change, and reports whether that differs from the present descriptor.
func (p *descriptorPublisher) changeDescriptor(change func(next *wire.NodeDescriptor)) bool {
	own := p.overlay.self.descriptor
	next := proto.CloneOf(own)
	change(next)
	if proto.Equal(next, own) {
		return false
	}
	next.Version = p.chooseVersion(max(next.Version, own.Version+1))
	p.publishDescriptor(next)
	return true
}

func (p *descriptorPublisher) chooseVersion(minVersion uint64) uint64 {
	return max(minVersion, uint64(max(1, p.env.Clock.WallTime().Unix())))
}

// getMaxVersion bounds the descriptors that the node merges. It is far above the versions of any clock, and it rises, so a
// node can always refute one that a stolen node has forged.
func (p *descriptorPublisher) getMaxVersion() uint64 {
	return 1<<40 + uint64(max(0, p.env.Clock.WallTime().UnixMilli()))
}

func (p *descriptorPublisher) buildDescriptor(draining, full bool, minVersion uint64) *wire.NodeDescriptor {
	return &wire.NodeDescriptor{
		Name: p.env.Self.Name, Address: p.env.Self.Address, ClientUrl: p.overlay.config.ClientURL, AdminUrl: p.overlay.config.AdminURL,
		Draining: draining, Full: full, Version: p.chooseVersion(minVersion), Labels: p.env.Labels,
	}
}

func (p *descriptorPublisher) publishDescriptor(descriptor *wire.NodeDescriptor) {
	o := p.overlay
	o.self = o.sites.storeDescriptor(o.local, descriptor)
	o.sites.handleNodesChange(o.local)
}

// SetDraining publishes whether an operator drains this node, if that has changed. The flag is written
// in the current turn, so a restart does not interrupt the drain. LocalNode has the present flags.
func (o *Overlay) SetDraining(draining bool) {
	if o.publisher.changeDescriptor(func(next *wire.NodeDescriptor) { next.Draining = draining }) {
		o.store.saveState()
	}
}

// SetFull publishes whether this node refuses further replicas, if that has changed.
func (o *Overlay) SetFull(full bool) {
	if o.self.descriptor.Full != full { // It runs in each turn, and a change clones the descriptor.
		o.publisher.changeDescriptor(func(next *wire.NodeDescriptor) { next.Full = full })
	}
}
