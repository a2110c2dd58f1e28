package simulation

import (
	"fmt"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// getNamedNode returns the oldest machine with name that is not destroyed, or else the newest one.
func (c *cluster) getNamedNode(name string) (named *world.Node) {
	for _, node := range c.Nodes() {
		if node.Self.Name == name && (named == nil || c.machines[named.Index].isDestroyed) {
			named = node
		}
	}
	return named
}

// allocateAddress returns an address that no node has had.
func (c *cluster) allocateAddress() string {
	c.counters["address.allocated"]++
	return fmt.Sprint("address", c.counters["address.allocated"])
}

// cloneNode returns a stopped machine at a new address, with the name of node and a copy of its disk.
// The cluster converges only after one of the two is destroyed.
func (c *cluster) cloneNode(node *world.Node) *world.Node {
	c.machines = append(c.machines, &machine{siteIndex: c.machines[node.Index].siteIndex})
	return node.Clone(c.allocateAddress())
}
