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

// AssignHosts places the nodes. hostCount is at most the number of sites.
func (w *World) AssignHosts(hostCount int, layout HostLayout) NodeHosts {
	groupSize := 1
	if layout == Ranges {
		groupSize = w.CountHostsPerRegion()
	}
	hosts := make(NodeHosts, len(w.Sites))
	for site, group := range w.assignSites(hostCount/groupSize, layout) {
		nodeCount := w.NodeCounts[site]
		hosts[site] = make([]int, nodeCount)
		for rangeIndex, node := range ListNodesByRange(nodeCount) {
			// A range counts as the point at one or two thirds of it, so that sites round in both directions.
			hosts[site][node] = group*groupSize + (3*rangeIndex+1+site%2)*groupSize/(3*nodeCount)
		}
	}
	return hosts
}

// assignSites returns the host, or group of hosts, of each site.
func (w *World) assignSites(hostCount int, layout HostLayout) []int {
	hosts := make([]int, len(w.Sites))
	if layout == Spread {
		// With one part per site, neighbours get consecutive indexes.
		w.bisectSites(slices.Clone(w.Neighbours[0]), slices.Repeat([]float64{1}, len(hosts)), 0, len(hosts), hosts)
		for site := range hosts {
			hosts[site] %= hostCount
		}
		return hosts
	}
	w.bisectSites(slices.Clone(w.Neighbours[0]), w.estimateLoads(), 0, hostCount, hosts)
	return hosts
}

// estimateLoads returns each site's share of the CPU time: for its nodes, for its users' documents,
// and for the replicas of its neighbours' documents.
func (w *World) estimateLoads() []float64 {
	totalWeight := 0.0
	for site := range w.Sites {
		totalWeight += w.Sites[site].Weight
	}
	loads := make([]float64, len(w.Sites))
	for site := range w.Sites {
		share := w.Sites[site].Weight / cmp.Or(totalWeight, 1)
		loads[site] += ownerShare*share + idleNodeShare*float64(w.NodeCounts[site])/float64(len(w.Sites))
		for _, neighbour := range w.ListReplicaSites(site)[1:] {
			loads[neighbour] += replicaShare * share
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

// bisectSites cuts sites across their longest axis, in the ratio of the hosts on each side.
func (w *World) bisectSites(sites []int, loads []float64, firstHost, hostCount int, hosts []int) {
	if hostCount == 1 {
		for _, site := range sites {
			hosts[site] = firstHost
		}
		return
	}
	w.sortAlongLongestAxis(sites)
	total := 0.0
	for _, site := range sites {
		total += loads[site]
	}
	leftHostCount := hostCount / 2
	target := total * float64(leftHostCount) / float64(hostCount)
	leftLoad := 0.0
	cut := 0
	for cut < len(sites)-(hostCount-leftHostCount) && (cut < leftHostCount || leftLoad+loads[sites[cut]]/2 < target) {
		leftLoad += loads[sites[cut]]
		cut++
	}
	w.bisectSites(sites[:cut], loads, firstHost, leftHostCount, hosts)
	w.bisectSites(sites[cut:], loads, firstHost+leftHostCount, hostCount-leftHostCount, hosts)
}

func (w *World) sortAlongLongestAxis(sites []int) {
	findFarthest := func(origin int) int {
		return slices.MaxFunc(sites, func(a, b int) int { return cmp.Compare(w.distancesKm[origin][a], w.distancesKm[origin][b]) })
	}
	first := findFarthest(sites[0])
	fromFirst, fromLast := w.distancesKm[first], w.distancesKm[findFarthest(first)]
	slices.SortStableFunc(sites, func(a, b int) int { return cmp.Compare(fromFirst[a]-fromLast[a], fromFirst[b]-fromLast[b]) })
}
