package simulation

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// minSeedCount seed addresses always reach a node of the cluster.
const minSeedCount = 2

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
	c.machines = append(c.machines, &machine{isRemoved: c.machines[node.Index].isRemoved})
	return node.Clone(c.allocateAddress())
}

// listMachines returns nodes and their clones, without the destroyed ones.
func (c *cluster) listMachines(nodes []*world.Node) []*world.Node {
	return c.listNodes(func(machine *world.Node) bool {
		return slices.ContainsFunc(nodes, func(node *world.Node) bool { return node.Self.Name == machine.Self.Name })
	})
}

// repairSeeds does what an operator does in DNS when too many seeds are removed or have moved: it
// points their addresses at other nodes.
func (c *cluster) repairSeeds() {
	candidates, seeds := c.listRemainingNodes(nil), c.config.fabric.Overlay.Seeds
	var obsolete []string
	for _, address := range seeds {
		c.SetLoadBalancer(address)
		if index := slices.Index(candidates, c.FindNode(address)); index >= 0 {
			candidates = slices.Delete(candidates, index, index+1)
		} else {
			obsolete = append(obsolete, address)
		}
	}
	for index := range min(minSeedCount-len(seeds)+len(obsolete), len(candidates)) {
		c.SetLoadBalancer(obsolete[index], candidates[index])
	}
}

func (n *injector) assignNewAddresses(targets []*world.Node) func() {
	defer n.repairSeeds()
	return onEachNode(func(node *world.Node) { node.SetAddress(n.allocateAddress()) }, (*world.Node).Start)(n, targets)
}

// swapAddresses restarts one of targets and a random node, each at the address of the other.
func (n *injector) swapAddresses(targets []*world.Node) func() {
	defer n.repairSeeds()
	first, second := targets[0], n.drawNode()
	addresses := map[*world.Node]string{first: second.Self.Address, second: first.Self.Address}
	return onEachNode(func(node *world.Node) { node.SetAddress(addresses[node]) }, (*world.Node).Start)(n, []*world.Node{first, second})
}

// misconfigureFailureDomain runs targets with the failure domain of another site, or with an unknown one.
func (n *injector) misconfigureFailureDomain(targets []*world.Node) func() {
	// The cluster may not know a new site yet, and would then record the wrong value as the true one.
	if slices.ContainsFunc(targets, func(node *world.Node) bool { return node.Index >= n.convergedNodeCount }) {
		return nil
	}
	restartInDomain := func(node *world.Node, domain string) {
		node.Reconfigure(func(self *wire.Node) { self.FailureDomain = domain })
		node.Start()
	}
	wrongDomain := drawOne(n.cluster, "unknown", n.FailureDomains[n.drawNode().Self.Site])
	for _, node := range targets {
		restartInDomain(node, wrongDomain)
	}
	return func() {
		// A clone that was made meanwhile has the wrong value too.
		for _, node := range n.listMachines(targets) {
			restartInDomain(node, n.FailureDomains[node.Self.Site])
		}
	}
}

// changeReplicaCount switches between 3 and 5 replicas. It restarts targets now, and the others at the heal.
func (n *injector) changeReplicaCount(targets []*world.Node) func() {
	next := map[int]int{3: 5, 5: 3}[n.config.fabric.ReplicaCount]
	lacksLabel := func(node *world.Node) bool { return len(n.config.labelledSites) > 0 && !hasLabel(node) }
	if n.countFailureDomains(slices.DeleteFunc(n.listRemainingNodes(nil), lacksLabel)) < next {
		return nil
	}
	n.config.fabric.ReplicaCount = next
	for _, node := range targets {
		restartNode(node)
	}
	return onEachNode(func(*world.Node) {}, restartNode)(n, n.listNodes(func(node *world.Node) bool { return !slices.Contains(targets, node) }))
}

// growSite adds a node to the site of targets, which divides the site's key ranges again.
func (n *injector) growSite(targets []*world.Node) func() {
	if n.machines[targets[0].Index].isRemoved {
		return nil
	}
	n.startNode(fmt.Sprint(targets[0].Self.Site, len(n.Nodes())+1), targets[0].Self.Site)
	return func() {}
}
