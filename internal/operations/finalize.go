package operations

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/signing"
)

// maxNamedNodes bounds the node names in an error.
const maxNamedNodes = 10

// FinalizeUpgrade raises the cluster version, after which every older node is refused. Repeating it succeeds.
//
// Its checks protect only availability. A node that goes back to the older build meanwhile is refused like an absent one.
func (m *Manager) FinalizeUpgrade(done func(error)) {
	if err := m.CheckOwnAdmission(); err != nil {
		done(err)
		return
	}
	if m.Env.ClusterVersion.IsAtLeast(version.MaxCluster) {
		m.spreadState(done)
		return
	}
	m.verifyFinalization(func(err error) {
		if err != nil {
			done(err)
			return
		}
		var orders []*wire.ClusterEntry
		if !m.Env.ClusterVersion.IsFinalized() {
			// Nodes check signatures from now on, and the entries so far may have none.
			orders = m.Links.Guard().ListEndorsements()
		}
		finalization := &wire.ClusterEntry{Key: signing.FormatVersionKey(m.Membership.ClusterID()), Version: uint64(version.MaxCluster)}
		m.mergeOrders(done, append(orders, finalization)...)
	})
}

// verifyFinalization also has every reachable site query the nodes that this one does not reach, because one broken
// link must not shut out a node that serves.
func (m *Manager) verifyFinalization(done func(error)) {
	m.CollectStatus(true, func(status *wire.ClusterStatus) {
		if err := checkFinalization(status); err != nil || status.UnreachableNodes == 0 {
			done(err)
			return
		}
		hasAnswered := map[string]bool{}
		for _, node := range status.Nodes {
			hasAnswered[node.Name] = node.State != StateUnreachable
		}
		m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
			var absent []*overlay.Node
			for _, site := range slices.Concat(reached, unreachable) {
				absent = append(absent, site.Nodes()...)
			}
			absent = slices.DeleteFunc(absent, func(node *overlay.Node) bool { return hasAnswered[node.Node.Name] || m.Membership.IsLost(node.Node) })
			m.queryThroughSites(reached, absent, func(relayed *wire.SiteStatus) { done(checkNodeVersions(relayed.Nodes)) })
		})
	})
}

// checkNodeVersions refuses the reachable ones of nodes, which may repeat, that do not support version.MaxCluster.
func checkNodeVersions(nodes []*wire.NodeStatus) error {
	var oldNames []string
	for _, node := range nodes {
		if node.State != StateUnreachable && node.MaxClusterVersion < uint32(version.MaxCluster) {
			oldNames = append(oldNames, node.Name)
		}
	}
	slices.Sort(oldNames)
	if oldNames = slices.Compact(oldNames); len(oldNames) == 0 {
		return nil
	}
	return fmt.Errorf("%d nodes do not support cluster version %d: upgrade %s",
		len(oldNames), version.MaxCluster, strings.Join(oldNames[:min(len(oldNames), maxNamedNodes)], ", "))
}

// checkFinalization needs no list of the absent nodes: if no split is under-replicated, none depends on them. If no node
// is absent, none will be refused. Splits that have lost their quorum must then pass, because their revival needs the new version.
func checkFinalization(status *wire.ClusterStatus) error {
	switch versionError := checkNodeVersions(status.Nodes); {
	case status.ClusterId == "" || status.Partial:
		return errors.New("this node has not joined a cluster yet, or some sites did not answer in time: repeat the command, or run it at another node")
	case versionError != nil:
		return versionError
	case status.UnderReplicatedSplits > 0 && status.UnreachableNodes > 0:
		return fmt.Errorf("%d splits are under-replicated, and may need a node that is down: "+
			"start those nodes, wait for the repair, or run `bivane node remove --lost` for those that are gone",
			status.UnderReplicatedSplits)
	default:
		return nil
	}
}

// spreadState returns when every reachable node has this one's cluster state, because that precedes the query of each.
func (m *Manager) spreadState(done func(error)) {
	m.Links.State().RunWhenDurable(func() {
		m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
			host.RunForEach(slices.Concat(reached, unreachable), func(site *overlay.Site, finish func()) {
				m.querySite(site, &wire.StatusQuery{WholeSite: true}, func(*wire.SiteStatus) { finish() })
			}, func() { done(nil) })
		})
	})
}
