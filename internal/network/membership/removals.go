package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/signing"
)

const (
	removalKeyPrefix     = signing.RemovalPrefix
	removedSiteKeyPrefix = removalKeyPrefix + "site/"
	removedNodeKeyPrefix = removalKeyPrefix + "node/"
)

// DeclareLost permanently removes a node, or the whole site if node is empty. The name can never be
// used again. The removal takes effect, and done runs, when it is durable on this node.
func (m *Membership) DeclareLost(site, node string, done func()) {
	m.MergeRemoval(NewRemovalEntry(site, node), done)
}

// MergeRemoval is DeclareLost for a result of NewRemovalEntry, which an operator has signed if the cluster is finalized.
func (m *Membership) MergeRemoval(entry *wire.ClusterEntry, done func()) {
	m.state.MergeAfterSync(entry)
	m.env.Disk.AfterSync(func() {
		m.removals = listRemovals(m.state)
		if done != nil {
			done()
		}
	})
}

// IsLost reports whether node or its site was removed.
func (m *Membership) IsLost(node *wire.Node) bool { return m.removals.findEntry(node) != nil }

// removals holds the sorted names that the cluster state lists as removed.
type removals struct{ sites, nodes []string }

// NewRemovalEntry returns the removal of a node, or of the whole site if node is empty. It
// travels with the indexes of the home shards, which the removed node can no longer report.
func NewRemovalEntry(site, node string) *wire.ClusterEntry {
	return &wire.ClusterEntry{Key: removalKeyPrefix + signing.FormatTarget(site, node), NeedsLazyEntries: true}
}

func listRemovals(state *clusterstate.Table) (r removals) {
	for _, entry := range state.ListEntries(removalKeyPrefix) {
		if site, isSite := strings.CutPrefix(entry.Key, removedSiteKeyPrefix); isSite {
			r.sites = append(r.sites, site)
		} else if node, isNode := strings.CutPrefix(entry.Key, removedNodeKeyPrefix); isNode {
			r.nodes = append(r.nodes, node)
		}
	}
	return r
}

// findEntry returns the removal of node or of its site, or nil.
func (r removals) findEntry(node *wire.Node) *wire.ClusterEntry {
	if _, isRemoved := slices.BinarySearch(r.sites, node.Site); isRemoved {
		return NewRemovalEntry(node.Site, "")
	}
	if _, isRemoved := slices.BinarySearch(r.nodes, node.Name); isRemoved {
		return NewRemovalEntry(node.Site, node.Name)
	}
	return nil
}

func (r removals) checkNode(state *clusterstate.Table, node *wire.Node) error {
	entry := r.findEntry(node)
	if entry == nil {
		return nil
	}
	return &link.ExclusionError{Entry: state.GetEntry(entry.Key), Reason: fmt.Sprintf(
		"node %q of site %q was removed from the cluster, and a removed name cannot be used again", node.Name, node.Site)}
}
