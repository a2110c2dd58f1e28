package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const refutationInterval = time.Second

// refuteDescriptor supersedes a descriptor of this node that an earlier boot published. Versions
// therefore need neither a correct clock nor an intact disk.
func (o *Overlay) refuteDescriptor(other *wire.NodeDescriptor) {
	own, now := o.self.descriptor, o.env.Clock.Now()
	if other.Version < own.Version || other.Version == own.Version && hasSameContent(own, other) || now < o.nextRefutationAt {
		return
	}
	o.nextRefutationAt = now + refutationInterval
	o.publishDescriptor(o.buildDescriptor(own.Draining, own.Full, other.Version+1))
}

// continueDescriptor returns this boot's successor of previous. An unchanged descriptor keeps its
// version, so a restart does not invalidate the copies that other nodes have.
func (o *Overlay) continueDescriptor(previous *wire.NodeDescriptor, full bool) *wire.NodeDescriptor {
	if next := o.buildDescriptor(previous.Draining, full, previous.Version+1); !hasSameContent(next, previous) {
		return next
	}
	return previous
}

func hasSameContent(a, b *wire.NodeDescriptor) bool {
	return a.Address == b.Address && a.ClientUrl == b.ClientUrl && a.AdminUrl == b.AdminUrl &&
		a.Draining == b.Draining && a.Full == b.Full
}

func (o *Overlay) buildDescriptor(draining, full bool, minVersion uint64) *wire.NodeDescriptor {
	return &wire.NodeDescriptor{
		Name: o.env.Self.Name, Address: o.env.Self.Address, ClientUrl: o.config.ClientURL, AdminUrl: o.config.AdminURL,
		Draining: draining, Full: full, Version: max(minVersion, uint64(max(1, o.env.Clock.WallTime().Unix()))),
	}
}

func (o *Overlay) publishDescriptor(descriptor *wire.NodeDescriptor) {
	o.self = o.storeDescriptor(o.local, descriptor)
	o.handleNodesChange(o.local)
}

// SetDraining publishes whether an operator drains this node, if that has changed. The flag is written
// in the current turn, so a restart does not interrupt the drain. LocalNode has the present flags.
func (o *Overlay) SetDraining(draining bool) {
	if draining != o.self.Draining {
		o.publishDescriptor(o.buildDescriptor(draining, o.self.Full, o.self.descriptor.Version+1))
		o.saveState()
	}
}

// SetFull publishes whether this node refuses further replicas, if that has changed.
func (o *Overlay) SetFull(full bool) {
	if full != o.self.Full {
		o.publishDescriptor(o.buildDescriptor(o.self.Draining, full, o.self.descriptor.Version+1))
	}
}
