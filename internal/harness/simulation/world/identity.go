package world

import "github.com/bivane/fabric/internal/format/wire"

// Clone adds a stopped machine at address, with the node's name, its program and a copy of its synced
// disk. The node itself is not affected, so both may run at once.
func (n *Node) Clone(address string) *Node {
	self := n.Self.CloneVT()
	self.Address = address
	clone := n.world.addStoppedNode(self, n.newProgram)
	clone.Uplink, clone.Labels = n.Uplink, n.Labels
	clone.Disk.RollBack(n.Disk.CopyImage())
	return clone
}

// Reconfigure crashes the node if it is running, and applies edit to the identity of its later boots.
// A new address may be that of another node, which then needs a new one too.
func (n *Node) Reconfigure(edit func(self *wire.Node)) {
	n.Crash()
	if n.world.byAddress[n.Self.Address] == n {
		delete(n.world.byAddress, n.Self.Address)
	}
	// Messages and earlier boots still refer to the old value.
	n.Self = n.Self.CloneVT()
	edit(n.Self)
	n.world.byAddress[n.Self.Address] = n
}

// SetAddress is Reconfigure for the address alone.
func (n *Node) SetAddress(address string) {
	n.Reconfigure(func(self *wire.Node) { self.Address = address })
}

// SetLoadBalancer makes each dial to address reach a random one of backends.
func (w *World) SetLoadBalancer(address string, backends ...*Node) { w.backends[address] = backends }

func (w *World) resolveAddress(address string) *Node {
	if backends := w.backends[address]; len(backends) > 0 {
		return backends[w.Random.IntN(len(backends))]
	}
	return w.byAddress[address]
}
