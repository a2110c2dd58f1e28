package workload

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// HostLayout says which nodes share a host in a multi-host run.
type HostLayout string

// The host layouts.
const (
	// Regional puts neighbouring sites on one host, which minimises traffic between hosts.
	Regional HostLayout = "regional"
	// Spread puts neighbouring sites, and so a document's replicas, on different hosts.
	Spread HostLayout = "spread"
	// Ranges divides the nodes of neighbouring sites over World.CountHostsPerRegion hosts by their key range.
	// Most replication stays on one host, but no single host carries a busy site or its failover.
	Ranges HostLayout = "ranges"
)

const maxHostsPerRegion = 4

// The assumed shares of a run's CPU time. That of the owners includes their clients. That of idle nodes, which includes
// their home shards, is for each node of a site.
const (
	idleNodeShare = 0.12
	ownerShare    = 0.6
	replicaShare  = 0.1
)

// NodeHosts holds the host index of each node of each site.
type NodeHosts [][]int

// FindDocumentHost returns the host of a document's clients, which is that of its node at its first centre.
func (h NodeHosts) FindDocumentHost(documentID string, centre int) int {
	nodeCount := len(h[centre])
	return h[centre][ListNodesByRange(nodeCount)[protocol.SelectNodeIndex(documentID, nodeCount)]]
}

// ListNodesByRange returns the indexes of a site's nodes in the order of their key ranges. That is the
// order of their names, which end in 1, 10, 2 and so on.
func ListNodesByRange(nodeCount int) []int {
	indexes := make([]int, nodeCount)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return strings.Compare(strconv.Itoa(a+1), strconv.Itoa(b+1)) })
	return indexes
}

// CountHostsPerRegion returns a number that must divide the host count of the layout Ranges.
func (w *World) CountHostsPerRegion() int { return min(maxHostsPerRegion, slices.Min(w.NodeCounts)) }

// sitePart is consecutive key ranges of a site, which share a host or a group of hosts.
type sitePart struct {
	site  int
	load  float64
	group int
}

// AssignHosts places the nodes. hostCount is at most the number of sites.
func (w *World) AssignHosts(hostCount int, layout HostLayout) NodeHosts {
	groupSize := 1
	if layout == Ranges {
		groupSize = w.CountHostsPerRegion()
	}
	groupCount := hostCount / groupSize
	var parts []*sitePart
	partsBySite, loads := make([][]*sitePart, len(w.Sites)), w.estimateLoads()
	for _, site := range w.Neighbours[0] {
		partCount := 1
		if layout == Ranges { // A site with over half of a group's load may span several groups.
			partCount = min(1+int(2*loads[site]*float64(groupCount)), w.NodeCounts[site]/groupSize)
		}
		for range partCount {
			partsBySite[site] = append(partsBySite[site], &sitePart{site: site, load: loads[site] / float64(partCount)})
		}
		parts = append(parts, partsBySite[site]...)
	}
	w.assignGroups(parts, groupCount, layout)
	hosts := make(NodeHosts, len(w.Sites))
	for site, siteParts := range partsBySite {
		nodeCount := w.NodeCounts[site]
		hosts[site] = make([]int, nodeCount)
		for rangeIndex, node := range ListNodesByRange(nodeCount) {
			// A range counts as the point at one or two thirds of it, so that sites round in both directions.
			slot := (3*rangeIndex + 1 + site%2) * groupSize * len(siteParts) / (3 * nodeCount)
			hosts[site][node] = siteParts[slot%len(siteParts)].group*groupSize + slot/len(siteParts)
		}
	}
	return hosts
}

// assignGroups sets the host, or group of hosts, of each part.
func (w *World) assignGroups(parts []*sitePart, groupCount int, layout HostLayout) {
	if layout != Spread {
		w.bisectParts(parts, 0, groupCount)
		return
	}
	// With one group for each site, neighbours get consecutive indexes.
	w.bisectParts(parts, 0, len(parts))
	for _, part := range parts {
		part.group %= groupCount
	}
}

// estimateLoads returns each site's share of the CPU time: for its nodes, for its users' documents,
// and for the replicas of its neighbours' documents. Scenarios fail the busiest site, so its neighbours also count its users.
func (w *World) estimateLoads() []float64 {
	totalWeight, busiest := 0.0, 0
	for site := range w.Sites {
		totalWeight += w.Sites[site].Weight
		if w.Sites[site].Weight > w.Sites[busiest].Weight {
			busiest = site
		}
	}
	loads := make([]float64, len(w.Sites))
	for site := range w.Sites {
		share := w.Sites[site].Weight / cmp.Or(totalWeight, 1)
		loads[site] += ownerShare*share + idleNodeShare*float64(w.NodeCounts[site])/float64(len(w.Sites))
		for _, neighbour := range w.ListReplicaSites(site)[1:] {
			loads[neighbour] += replicaShare * share
			if site == busiest {
				loads[neighbour] += ownerShare * share / 2
			}
		}
	}
	return loads
}

// ListReplicaSites returns owner and its nearest sites in two other failure domains.
func (w *World) ListReplicaSites(owner int) []int {
	var sites []int
	for _, neighbour := range w.Neighbours[owner] {
		isSameDomain := func(site int) bool { return w.Sites[site].FailureDomain == w.Sites[neighbour].FailureDomain }
		if !slices.ContainsFunc(sites, isSameDomain) {
			sites = append(sites, neighbour)
			if len(sites) == minimumFailureDomains {
				break
			}
		}
	}
	return sites
}

// bisectParts cuts parts across their longest axis, in the ratio of the groups on each side.
func (w *World) bisectParts(parts []*sitePart, firstGroup, groupCount int) {
	if groupCount == 1 {
		for _, part := range parts {
			part.group = firstGroup
		}
		return
	}
	w.sortAlongLongestAxis(parts)
	total := 0.0
	for _, part := range parts {
		total += part.load
	}
	leftGroupCount := groupCount / 2
	target := total * float64(leftGroupCount) / float64(groupCount)
	leftLoad := 0.0
	cut := 0
	for cut < len(parts)-(groupCount-leftGroupCount) && (cut < leftGroupCount || leftLoad+parts[cut].load/2 < target) {
		leftLoad += parts[cut].load
		cut++
	}
	w.bisectParts(parts[:cut], firstGroup, leftGroupCount)
	w.bisectParts(parts[cut:], firstGroup+leftGroupCount, groupCount-leftGroupCount)
}

func (w *World) sortAlongLongestAxis(parts []*sitePart) {
	findFarthest := func(origin int) int {
		return slices.MaxFunc(parts, func(a, b *sitePart) int {
			return cmp.Compare(w.distancesKm[origin][a.site], w.distancesKm[origin][b.site])
		}).site
	}
	first := findFarthest(parts[0].site)
	fromFirst, fromLast := w.distancesKm[first], w.distancesKm[findFarthest(first)]
	slices.SortStableFunc(parts, func(a, b *sitePart) int {
		return cmp.Compare(fromFirst[a.site]-fromLast[a.site], fromFirst[b.site]-fromLast[b.site])
	})
}
