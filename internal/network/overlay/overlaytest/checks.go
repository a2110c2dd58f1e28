package overlaytest

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/network/overlay"
)

// ListNames returns the names of sites.
func ListNames(sites []*overlay.Site) []string {
	names := make([]string, len(sites))
	for index, site := range sites {
		names[index] = site.Name()
	}
	return names
}

// CheckConverged combines CheckJoined, CheckRing and CheckSiteNodes.
func (c *Cluster) CheckConverged() error {
	return errors.Join(c.CheckJoined(), c.CheckRing(), c.CheckSiteNodes())
}

// CheckJoined verifies that every live node has joined.
func (c *Cluster) CheckJoined() error {
	for _, node := range c.ListLiveNodes() {
		if !node.IsJoined() {
			return fmt.Errorf("node %s has not joined", node)
		}
	}
	return nil
}

// CheckRing verifies that the ring neighbours of every live node are the 4 live sites on each side.
func (c *Cluster) CheckRing() error {
	ring := c.ListRing()
	for rank, siteIndex := range ring {
		var expected []string
		for offset := 1; offset <= min(4, len(ring)-1); offset++ {
			expected = append(expected, c.Map.Sites[ring[(rank+offset)%len(ring)]].Name,
				c.Map.Sites[ring[(rank+len(ring)-offset)%len(ring)]].Name)
		}
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		for _, node := range c.Sites[siteIndex] {
			if actual := slices.Sorted(slices.Values(ListNames(node.RingNeighbours()))); node.IsLive() && !slices.Equal(actual, expected) {
				return fmt.Errorf("node %s has ring neighbours %v, expected %v", node, actual, expected)
			}
		}
	}
	return nil
}

// CheckSiteNodes verifies that every live node knows the live nodes of its own site and of its ring
// neighbours.
func (c *Cluster) CheckSiteNodes() error {
	nodesBySite := map[string][]*Node{}
	for _, node := range c.ListLiveNodes() {
		nodesBySite[node.Self.Site] = append(nodesBySite[node.Self.Site], node)
	}
	for _, node := range c.ListLiveNodes() {
		for _, site := range append(node.RingNeighbours(), node.LocalSite()) {
			for _, expected := range nodesBySite[site.Name()] {
				if known := site.FindNode(expected.Self.Name); known == nil || known.ClientURL == "" {
					return fmt.Errorf("node %s has no descriptor of node %s", node, expected)
				}
			}
		}
	}
	return nil
}

// MeasureNearestExcess returns how much the true RTT to the node's choice of a replica site exceeds
// the RTT to the best one, and the same for the farthest of its nearest 8 sites.
func (c *Cluster) MeasureNearestExcess(node *Node) (replicaExcess, eighthExcess time.Duration) {
	var chosen, all []int
	for _, site := range node.NearestSites() {
		chosen = append(chosen, c.Map.FindSite(site.Name()))
	}
	for siteIndex, nodes := range c.Sites {
		if len(nodes) > 0 && siteIndex != node.SiteIndex {
			all = append(all, siteIndex)
		}
	}
	getRTT := func(siteIndex int) time.Duration { return c.Map.RTT(node.SiteIndex, siteIndex) }
	compareRTT := func(a, b int) int { return cmp.Compare(getRTT(a), getRTT(b)) }
	slices.SortFunc(all, compareRTT)
	isOtherDomain := func(siteIndex int) bool { return c.Map.Sites[siteIndex].FailureDomain != node.Self.FailureDomain }
	count := min(8, len(all))
	if len(chosen) < count || !slices.ContainsFunc(chosen, isOtherDomain) {
		return time.Second, time.Second
	}
	replicaExcess = getRTT(chosen[slices.IndexFunc(chosen, isOtherDomain)]) - getRTT(all[slices.IndexFunc(all, isOtherDomain)])
	return replicaExcess, getRTT(slices.MaxFunc(chosen[:count], compareRTT)) - getRTT(all[count-1])
}

// SampleCoordinateErrors returns the errors of count RTT estimates, each made by a random
// node for two random other sites that it knows.
func (c *Cluster) SampleCoordinateErrors(count int) (relativeErrors, milliseconds []float64) {
	nodes := c.ListLiveNodes()
	for len(relativeErrors) < count {
		node := nodes[c.Random.IntN(len(nodes))]
		sites := node.KnownSites()
		a, b := sites[c.Random.IntN(len(sites))], sites[c.Random.IntN(len(sites))]
		if a != b && a != node.LocalSite() && b != node.LocalSite() {
			actual := c.Map.RTT(c.Map.FindSite(a.Name()), c.Map.FindSite(b.Name()))
			difference := (node.EstimateRTT(a, b) - actual).Abs()
			relativeErrors = append(relativeErrors, float64(difference)/float64(actual))
			milliseconds = append(milliseconds, 1000*difference.Seconds())
		}
	}
	return relativeErrors, milliseconds
}

// FindClosestSite returns the live site that is closest to position on the ring.
func (c *Cluster) FindClosestSite(position uint64, excludedSites ...int) int {
	closest, closestDistance := -1, uint64(math.MaxUint64)
	for siteIndex, nodes := range c.Sites {
		if slices.Contains(excludedSites, siteIndex) {
			continue
		}
		ringID := c.RingID(siteIndex)
		if distance := min(ringID-position, position-ringID); distance < closestDistance && slices.ContainsFunc(nodes, (*Node).IsLive) {
			closest, closestDistance = siteIndex, distance
		}
	}
	return closest
}
