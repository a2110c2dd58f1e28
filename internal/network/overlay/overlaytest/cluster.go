// Package overlaytest runs links, the overlay and membership, without the rest of the fabric, on a
// simulated network, and compares the nodes' views with the map.
package overlaytest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

// SeedCount is the number of leading sites of the map whose first node is a seed.
const SeedCount = 3

// Cluster is a simulated cluster. Methods identify a site by its index in Map.Sites.
type Cluster struct {
	*testbed.Cluster
	Map *geography.Map
	// Config applies to each later start of a node.
	Config overlay.Config
	// ExtraRTT is added to the RTT of every path between sites.
	ExtraRTT time.Duration
	// Sites holds the nodes of each site.
	Sites [][]*Node

	nodes   map[*world.Node]*Node
	ringIDs []uint64
}

// NewCluster returns a cluster without nodes.
func NewCluster(sites *geography.Map, seed uint64, config overlay.Config) *Cluster {
	for _, site := range sites.Sites[:min(SeedCount, len(sites.Sites))] {
		config.Seeds = append(config.Seeds, site.Name+"-1")
	}
	c := &Cluster{Map: sites, Config: config, Sites: make([][]*Node, len(sites.Sites)), nodes: map[*world.Node]*Node{}}
	for _, site := range sites.Sites {
		c.ringIDs = append(c.ringIDs, overlay.ComputeRingID(site.Name))
	}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: seed, Jitter: 0.05}, Sites: sites.Sites, NewProgram: c.newProgram,
		SiteRTT: func(a, b int) time.Duration { return c.Map.RTT(a, b) + c.ExtraRTT },
	})
	return c
}

func (c *Cluster) newProgram(machine *world.Node, env *host.Environment) world.Program {
	node := c.nodes[machine]
	if node == nil {
		node = &Node{Node: machine, SiteIndex: c.GetSiteIndex(machine)}
		c.nodes[machine], c.Sites[node.SiteIndex] = node, append(c.Sites[node.SiteIndex], node)
	}
	config := c.Config
	if node.Seeds != nil {
		config.Seeds = node.Seeds
	}
	node.Boot = newBoot(env, config)
	return node.Boot
}

// StartNode adds a node to a site.
func (c *Cluster) StartNode(siteIndex int) *Node {
	site := c.Map.Sites[siteIndex]
	return c.nodes[c.Cluster.StartNode(site.FormatNodeName(len(c.Sites[siteIndex])), site.Name)]
}

// StartSites adds nodeCount nodes to each site with an index in [first, end).
func (c *Cluster) StartSites(first, end, nodeCount int) {
	for siteIndex := first; siteIndex < end; siteIndex++ {
		for range nodeCount {
			c.StartNode(siteIndex)
		}
	}
}

// ListLiveNodes returns the nodes that are running and not paused.
func (c *Cluster) ListLiveNodes() []*Node {
	return slices.DeleteFunc(slices.Concat(c.Sites...), func(node *Node) bool { return !node.IsLive() })
}

// ListRing returns the sites that have a live node, sorted by ring ID.
func (c *Cluster) ListRing() []int {
	var ring []int
	for siteIndex, nodes := range c.Sites {
		if slices.ContainsFunc(nodes, (*Node).IsLive) {
			ring = append(ring, siteIndex)
		}
	}
	slices.SortFunc(ring, func(a, b int) int { return cmp.Compare(c.RingID(a), c.RingID(b)) })
	return ring
}

// RingID returns the ring ID of a site.
func (c *Cluster) RingID(siteIndex int) uint64 { return c.ringIDs[siteIndex] }
