// Package overlaytest runs links, the overlay and membership, without the rest of the fabric, on a
// simulated network, and compares the nodes' views with the map.
package overlaytest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

// SeedCount is the number of leading sites of the map whose first node is a seed.
const SeedCount = 3

// Cluster is a simulated cluster. Methods identify a site by its index in Map.Sites.
type Cluster struct {
	*world.World
	Map *geography.Map
	// Config applies to each later start of a node.
	Config overlay.Config
	// ExtraRTT is added to the RTT of every path between sites.
	ExtraRTT time.Duration
	// Sites holds the nodes of each site.
	Sites [][]*Node

	siteOfNode []int
	ringIDs    []uint64
}

// NewCluster returns a cluster without nodes.
func NewCluster(sites *geography.Map, seed uint64, config overlay.Config) *Cluster {
	for _, site := range sites.Sites[:min(SeedCount, len(sites.Sites))] {
		config.Seeds = append(config.Seeds, site.Name+"-1")
	}
	c := &Cluster{Map: sites, Config: config, Sites: make([][]*Node, len(sites.Sites))}
	for _, site := range sites.Sites {
		c.ringIDs = append(c.ringIDs, overlay.ComputeRingID(site.Name))
	}
	c.World = world.New(world.Config{Seed: seed, Jitter: 0.05, RTT: c.computeRTT})
	return c
}

func (c *Cluster) computeRTT(from, to *world.Node) time.Duration {
	if a, b := c.siteOfNode[from.Index], c.siteOfNode[to.Index]; a != b {
		return c.Map.RTT(a, b) + c.ExtraRTT
	}
	return 100 * time.Microsecond
}

// StartNode adds a node to a site.
func (c *Cluster) StartNode(siteIndex int) *Node {
	site := c.Map.Sites[siteIndex]
	name := fmt.Sprintf("%s-%d", site.Name, len(c.Sites[siteIndex])+1)
	node := &Node{SiteIndex: siteIndex}
	c.Sites[siteIndex] = append(c.Sites[siteIndex], node)
	c.siteOfNode = append(c.siteOfNode, siteIndex)
	node.Node = c.AddNode(&wire.Node{Name: name, Site: site.Name, FailureDomain: site.FailureDomain}, func(env *host.Environment) world.Program {
		node.Boot = newBoot(env, c.Config)
		return node.Boot
	})
	return node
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

// WaitUntil polls check until it returns nil, and returns its last error if timeout passes first.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) error {
	for deadline := c.Now() + timeout; ; c.RunFor(100 * time.Millisecond) {
		if err := check(); err == nil || c.Now() >= deadline {
			return err
		}
	}
}
