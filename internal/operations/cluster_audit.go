package operations

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement/repair"
)

const (
	// maxAuditBootCount bounds the boot IDs that an audit sends to every site.
	maxAuditBootCount = 256
	// These bound the quarantined replicas in the same way. The census of an intact voter counts the others.
	maxQuarantinedPerNode, maxAuditQuarantinedCount = 256, 2048
	// Pollers reuse an audit for so long that its rate of messages, and its share of each event loop, are the
	// same in a cluster of any size.
	auditLifetimePerSite   = 200 * time.Millisecond
	auditLifetimePerRecord = 100 * time.Microsecond
)

// clusterAudit counts the documents from the home shards, which also know those that have no reachable
// replica. It sends the names of the unreachable nodes to one replica of each shard, and gets counts back,
// so its traffic does not depend on the number of documents.
type clusterAudit struct {
	manager    *Manager
	collection *collection
	query      *wire.AuditQuery
	// candidates holds the replicas of each unaudited shard that have not been asked, the most recent first.
	candidates  [location.ShardCount][]*wire.ShardReplica
	audits      [location.ShardCount]*wire.ShardAudit
	unavailable []*wire.UnavailableSplit
	lateSites   []string
}

// auditResult is the sum of the audits of all home shards.
type auditResult struct {
	documents                            wire.ShardAudit
	unavailableShards, unreachableShards uint32
	unavailable                          []*wire.UnavailableSplit
	// lateSites have not answered by the deadline, so the sums are incomplete.
	lateSites []string
	// The result may be reused until expiresAt, while the same names are unreachable and removed.
	queryNames []string
	expiresAt  time.Duration
}

func (m *Manager) auditHomeShards(collected *collection, isFresh bool, done func(*auditResult)) {
	status := collected.status
	a := &clusterAudit{manager: m, collection: collected, query: buildAuditQuery(collected)}
	queryNames := slices.Concat(a.query.ReachableSites, a.query.UnreachableNodes, []string{""}, status.RemovedSites, status.RemovedNodes)
	if last := m.lastAudit; !isFresh && last != nil && m.Env.Clock.Now() < last.expiresAt && slices.Equal(last.queryNames, queryNames) {
		done(last)
		return
	}
	slices.SortStableFunc(collected.shardReplicas, func(a, b *wire.ShardReplica) int {
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Commit, a.Commit))
	})
	for _, replica := range collected.shardReplicas {
		a.candidates[replica.ShardIndex] = append(a.candidates[replica.ShardIndex], replica)
	}
	a.queryCandidates(func() {
		result := a.sumAudits()
		recordsPerNode := int(result.documents.Documents) / max(1, len(status.Nodes))
		result.queryNames, result.expiresAt = queryNames, m.Env.Clock.Now()+
			time.Duration(len(status.Sites))*auditLifetimePerSite+time.Duration(recordsPerNode)*auditLifetimePerRecord
		if len(result.lateSites) == 0 {
			m.lastAudit = result
		}
		done(result)
	})
}

func buildAuditQuery(collected *collection) *wire.AuditQuery {
	query := &wire.AuditQuery{Quarantined: collected.quarantined[:min(len(collected.quarantined), maxAuditQuarantinedCount)]}
	for _, site := range collected.status.Sites {
		if site.State != StateUnreachable {
			query.ReachableSites = append(query.ReachableSites, site.Name)
		}
	}
	for _, node := range collected.status.Nodes {
		if _, isSiteReachable := slices.BinarySearch(query.ReachableSites, node.Site); node.State == StateUnreachable && isSiteReachable {
			query.UnreachableNodes = append(query.UnreachableNodes, node.Name)
		}
	}
	// The stores that were emptied most recently have seen the fewest boots.
	slices.SortStableFunc(collected.stores, func(a, b *wire.StoreHistory) int {
		return cmp.Or(len(a.BootIds)-len(b.BootIds), cmp.Compare(a.UptimeSeconds, b.UptimeSeconds))
	})
	bootCount := 0
	for _, store := range collected.stores {
		bootCount += len(store.BootIds)
		if bootCount <= maxAuditBootCount {
			query.Stores = append(query.Stores, store)
		}
	}
	return query
}

// queryCandidates asks the next replica of each unaudited shard, until none is left. A second round is
// needed only if a shard has moved, or its node has failed, since the census.
func (a *clusterAudit) queryCandidates(done func()) {
	replicasBySite := map[string][]*wire.ShardReplica{}
	for index, candidates := range a.candidates {
		if a.audits[index] == nil && len(candidates) > 0 {
			site := a.collection.sitesByNode[candidates[0].Node]
			replicasBySite[site] = append(replicasBySite[site], candidates[0])
			a.candidates[index] = candidates[1:]
		}
	}
	if len(replicasBySite) == 0 || len(a.lateSites) > 0 {
		done()
		return
	}
	sites := slices.DeleteFunc(slices.Clone(a.collection.sites), func(site *overlay.Site) bool { return replicasBySite[site.Name()] == nil })
	host.RunForEach(sites, func(site *overlay.Site, finish func()) {
		query := &wire.AuditQuery{
			Replicas: replicasBySite[site.Name()], Stores: a.query.Stores, Quarantined: a.query.Quarantined,
			ReachableSites: a.query.ReachableSites, UnreachableNodes: a.query.UnreachableNodes,
		}
		a.manager.querySiteUntil(a.collection.startedAt+auditTimeout, site, &wire.StatusQuery{WholeSite: true, Audit: query}, func(status *wire.SiteStatus) {
			if status == nil {
				a.lateSites = append(a.lateSites, site.Name())
			}
			for _, audit := range status.GetAudits() {
				a.audits[audit.ShardIndex] = audit
			}
			a.unavailable = repair.AppendUnavailable(a.unavailable, status.GetUnavailable()...)
			finish()
		})
	}, func() { a.queryCandidates(done) })
}

func (a *clusterAudit) sumAudits() *auditResult {
	result := &auditResult{unavailable: a.unavailable, lateSites: a.lateSites}
	for index, audit := range a.audits {
		if existing := a.manager.ShardIndexes; existing != nil && !slices.Contains(existing, index) {
			continue
		}
		if audit == nil {
			result.unreachableShards++
			result.unavailable = repair.AppendUnavailable(result.unavailable, repair.NewUnavailableSplit(location.ShardKey(index), nil, nil))
		}
		if !audit.GetHasQuorum() {
			result.unavailableShards++
		}
		result.documents.Documents += audit.GetDocuments()
		result.documents.UnavailableDocuments += audit.GetUnavailableDocuments()
		result.documents.UnreachableDocuments += audit.GetUnreachableDocuments()
		result.documents.LostDocuments += audit.GetLostDocuments()
		result.documents.OverReplicatedDocuments += audit.GetOverReplicatedDocuments()
	}
	return result
}

// addToStatus completes the sums of the censuses, which cover only the splits with a reachable voter. A
// census also sees what no record shows, such as a blocked recovery, and the audit sees a failure first.
func (r *auditResult) addToStatus(status *wire.ClusterStatus) {
	documents := &r.documents
	if r.unreachableShards == 0 {
		status.Splits = documents.Documents
	} else {
		status.Splits = max(documents.Documents, status.Splits+documents.UnreachableDocuments)
	}
	uncounted := documents.UnreachableDocuments + r.unreachableShards
	status.UnavailableSplits = max(status.UnavailableSplits+uncounted, documents.UnavailableDocuments+r.unavailableShards)
	status.UnderReplicatedSplits = max(status.UnderReplicatedSplits+uncounted, status.UnavailableSplits)
	status.UnreachableDocuments, status.LostDocuments = documents.UnreachableDocuments, documents.LostDocuments
	status.UnavailableHomeShards, status.UnreachableHomeShards = max(status.UnavailableHomeShards, r.unavailableShards), r.unreachableShards
	status.OverReplicatedSplits = documents.OverReplicatedDocuments
	status.Unavailable = repair.SelectWorst(slices.Concat(r.unavailable, status.Unavailable))
	if status.LostDocuments > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"%d documents are lost, because the nodes of all their replicas were removed: restore or delete them", status.LostDocuments))
	}
	if r.unreachableShards > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"%d home shards have no reachable replica, so the counts may lack some of their documents: bring back the unreachable nodes",
			r.unreachableShards))
	}
	if status.UnavailableHomeShards > 0 && slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.RecoveringReplicas > 0 }) {
		// A running owner does not know why its followers have not recovered.
		status.Problems = append(status.Problems, fmt.Sprintf(
			"restarted replicas may wait for %d unavailable home shards, and the counts may lack some of those documents: bring back the shards' nodes",
			status.UnavailableHomeShards))
	}
}
