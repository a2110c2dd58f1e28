package operations

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/placement/repair"
)

// collection holds the answers of sites to a StatusQuery.
type collection struct {
	status        *wire.ClusterStatus
	sites         []*overlay.Site
	sitesByNode   map[string]string
	shardReplicas []*wire.ShardReplica
	stores        []*wire.StoreHistory
	quarantined   []*wire.QuarantinedReplica
	dependencies  []*wire.StopDependency
	settings      []*wire.SettingValue
	startedAt     time.Duration
}

// CollectStatus returns the status of every site. Unless isFresh is set, nodes may reuse a recent
// census, and concurrent callers share one result, which they do not modify.
func (m *Manager) CollectStatus(isFresh bool, done func(*wire.ClusterStatus)) {
	if !isFresh {
		m.statusWaiters = append(m.statusWaiters, done)
		if len(m.statusWaiters) > 1 {
			return
		}
		done = m.notifyStatusWaiters
	}
	isPartial, startedAt := !m.hasCompleteView(), m.Env.Clock.Now()
	m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		m.collectSites(startedAt, append(reached, unreachable...), isFresh, func(collected *collection) {
			status := collected.status
			markPartial(status, isPartial)
			if status.ClusterId == "" {
				done(status)
				return
			}
			checkFailureDomains(status)
			checkRefusedRepairs(status)
			m.auditHomeShards(collected, isFresh, func(result *auditResult) {
				// The shards of a late site would count as unreachable.
				if markLate(status, result.lateSites, "so documents without a reachable replica are not counted"); len(result.lateSites) == 0 {
					result.addToStatus(status)
				}
				done(status)
			})
		})
	})
}

func markPartial(status *wire.ClusterStatus, isPartial bool) {
	if status.Partial = status.Partial || isPartial; isPartial && status.ClusterId != "" {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"node %q is still joining, so this report may lack sites and nodes: repeat it, or ask another node", status.ReportedBy))
	}
}

func markLate(status *wire.ClusterStatus, lateSites []string, consequence string) {
	if len(lateSites) > 0 {
		slices.Sort(lateSites)
		status.Partial, status.Problems = true, append(status.Problems, fmt.Sprintf("%d sites did not answer in time, among them %q, %s: repeat the command",
			len(lateSites), lateSites[:min(len(lateSites), maxNamedNodes)], consequence))
	}
}

func markLateCensuses(status *wire.ClusterStatus) {
	var names []string
	for _, node := range status.Nodes {
		if node.CensusLate {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		status.Partial, status.Problems = true, append(status.Problems, fmt.Sprintf(
			"%d nodes were too busy to count their splits in time, among them %q, so the counts may be too low: repeat the command",
			len(names), names[:min(len(names), maxNamedNodes)]))
	}
}

func findUsableDomains(status *wire.ClusterStatus) map[string]bool {
	domains := map[string]bool{}
	for _, node := range status.Nodes {
		if !node.Draining && !slices.Contains([]string{StateUnreachable, StateFull, StateDiskStalled}, node.State) {
			domains[node.FailureDomain] = true
		}
	}
	return domains
}

func checkFailureDomains(status *wire.ClusterStatus) {
	domains := findUsableDomains(status)
	status.UsableFailureDomains = uint32(len(domains))
	if status.UsableFailureDomains < status.TargetReplicas {
		shortage := placement.NewDomainShortage(len(domains), int(status.TargetReplicas))
		status.Problems = append(status.Problems, "documents cannot be created or fully replicated: "+shortage.Error())
	} else if shortage := DescribeShardShortage(status); shortage != "" {
		status.Problems = append(status.Problems, "a drain or a repair cannot finish: "+shortage)
	}
}

// checkRefusedRepairs names a node that is not full, but has too little space for a replica that may be missing.
func checkRefusedRepairs(status *wire.ClusterStatus) {
	index := slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.RefusedRepairBytes > 0 })
	if index >= 0 && status.UnderReplicatedSplits > 0 {
		node := status.Nodes[index]
		status.Problems = append(status.Problems, fmt.Sprintf("node %q has refused the repair of a replica of %d bytes, which needs "+
			"at least 1.5 times that above its disk's margin: free disk space, or add a node", node.Name, node.RefusedRepairBytes))
	}
}

func (m *Manager) notifyStatusWaiters(status *wire.ClusterStatus) {
	waiters := m.statusWaiters
	m.statusWaiters = nil
	for _, done := range waiters {
		done(status)
	}
}

// CollectSiteStatus is CollectStatus for one site.
func (m *Manager) CollectSiteStatus(name string, isFresh bool, done func(*wire.ClusterStatus, error)) {
	isPartial, startedAt := !m.hasCompleteView(), m.Env.Clock.Now()
	m.Overlay.PeekOrResolveSite(name, func(site *overlay.Site, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		m.collectSites(startedAt, []*overlay.Site{site}, isFresh, func(collected *collection) {
			markPartial(collected.status, isPartial)
			done(collected.status, nil)
		})
	})
}

func (m *Manager) collectSites(startedAt time.Duration, sites []*overlay.Site, isFresh bool, done func(*collection)) {
	state := m.Membership.State()
	cluster := &wire.ClusterStatus{ReportedBy: m.Env.Self.Name, RemovedSites: state.LostSites, RemovedNodes: state.LostNodes}
	if state.ClusterId != 0 {
		cluster.ClusterId = fmt.Sprintf("%016x", state.ClusterId)
	}
	cluster.ClusterVersion = uint32(m.Env.ClusterVersion.GetCluster())
	cluster.TargetReplicas = uint32(m.Repairer.GetVoterTarget())
	collected := &collection{status: cluster, sites: sites, sitesByNode: map[string]string{}, startedAt: startedAt}
	var lateSites []string
	query := &wire.StatusQuery{WholeSite: true, Fresh: isFresh, IsFromConnectedNode: !m.Links.IsIsolated(), AcceptsLateCensus: true}
	host.RunForEach(sites, func(site *overlay.Site, finish func()) {
		m.querySiteUntil(startedAt+collectionTimeout, site, query, func(status *wire.SiteStatus) {
			if status == nil {
				status, lateSites = m.describeUnreachableNodes(site.Nodes()...), append(lateSites, site.Name())
			}
			m.addSiteStatus(cluster, site, status)
			for _, node := range status.Nodes {
				collected.sitesByNode[node.Name] = site.Name()
			}
			collected.shardReplicas = append(collected.shardReplicas, status.ShardReplicas...)
			collected.stores = append(collected.stores, status.Stores...)
			collected.quarantined = append(collected.quarantined, status.Quarantined...)
			collected.dependencies = append(collected.dependencies, status.StopDependencies...)
			collected.settings = append(collected.settings, status.Settings...)
			finish()
		})
	}, func() {
		slices.SortFunc(cluster.Sites, func(a, b *wire.SiteSummary) int { return cmp.Compare(a.Name, b.Name) })
		slices.SortFunc(cluster.Nodes, func(a, b *wire.NodeStatus) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
		})
		cluster.RecentMoves = selectNewest(cluster.RecentMoves, maxClusterMoves)
		cluster.Unavailable = repair.SelectWorst(cluster.Unavailable)
		cluster.SettingDifferences = listSettingDifferences(collected.settings)
		markLate(cluster, lateSites, "so their nodes are listed as unreachable")
		markLateCensuses(cluster)
		checkReplicaSettings(cluster)
		explainWaitingSplits(cluster)
		revokeSafeToStop(cluster.Nodes, collected.dependencies)
		done(collected)
	})
}

// revokeSafeToStop clears SafeToStop of the nodes whose census counted a voter that nodes lists as unreachable,
// isolated, disk_stalled or stopping, or with recovering replicas. The voter's state may have changed after that node answered.
func revokeSafeToStop(nodes []*wire.NodeStatus, dependencies []*wire.StopDependency) {
	isFailed, isRevoked := map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		isFailed[node.Name] = slices.Contains([]string{StateUnreachable, StateIsolated, StateDiskStalled, StateStopping}, node.State) || node.RecoveringReplicas > 0
	}
	for _, dependency := range dependencies {
		isRevoked[dependency.Node] = slices.ContainsFunc(dependency.VoterNodes, func(name string) bool { return isFailed[name] })
	}
	for _, node := range nodes {
		node.SafeToStop = node.SafeToStop && !isRevoked[node.Name]
	}
}

func (m *Manager) addSiteStatus(cluster *wire.ClusterStatus, site *overlay.Site, status *wire.SiteStatus) {
	summary := &wire.SiteSummary{
		Name: site.Name(), FailureDomain: site.FailureDomain(), Coordinate: site.Coordinate().Vector,
		RttMs: float32(m.Overlay.EstimateRTT(m.Overlay.LocalSite(), site).Microseconds()) / 1000,
	}
	stateCounts := map[string]uint32{}
	for _, node := range status.Nodes {
		// The site may not have heard of a removal yet.
		if m.Membership.IsLost(&wire.Node{Name: node.Name, Site: node.Site}) {
			continue
		}
		if node.State != StateUnreachable {
			node.MaxClusterVersion = cmp.Or(node.MaxClusterVersion, uint32(version.MinCluster))
		}
		stateCounts[node.State]++
		summary.NodeCount++
		summary.Splits += node.Splits
		summary.Replicas += node.Replicas
		summary.Sessions += node.Sessions
		summary.EditsPerSecond += node.EditsPerSecond
		summary.MovesPerMinute += node.MovesPerMinute
		cluster.UnderReplicatedSplits += node.UnderReplicatedSplits
		cluster.UnavailableSplits += node.UnavailableSplits
		cluster.RestoringDocuments += node.RestoringDocuments
		cluster.Nodes = append(cluster.Nodes, node)
	}
	summary.ReachableNodes = summary.NodeCount - stateCounts[StateUnreachable]
	summary.State = StateDegraded
	for _, state := range []string{StateHealthy, StateDraining, StateUnreachable} {
		if stateCounts[state] == summary.NodeCount {
			summary.State = state
		}
	}
	cluster.Splits += summary.Splits
	cluster.UnreachableNodes += stateCounts[StateUnreachable]
	cluster.UnavailableHomeShards += status.UnavailableHomeShards
	cluster.Unavailable = repair.AppendUnavailable(cluster.Unavailable, status.Unavailable...)
	cluster.Sites = append(cluster.Sites, summary)
	cluster.RecentMoves = append(cluster.RecentMoves, status.RecentMoves...)
}
