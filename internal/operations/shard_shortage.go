package operations

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxNamedNodeCount bounds the nodes that one problem names.
const maxNamedNodeCount = 5

// listUnawareNodes returns the former voters for which home shards keep this node as a voter (rule 15 of docs/internals/consensus.md).
func (m *Manager) listUnawareNodes() (names []string) {
	for _, key := range m.Engine.Catalog().ListShardKeys() {
		state := m.Engine.Catalog().FindState(key)
		guard := state.GetRecord().GetConfiguration().GetShardGuard()
		if slices.Contains(guard.GetPinnedIds(), state.GetReplicaId()) {
			for _, voter := range guard.Unaware {
				names = append(names, voter.Node.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// DescribeShardShortage returns why home shards or labelled documents can neither leave a draining node nor replace a lost one, or "".
func DescribeShardShortage(status *wire.ClusterStatus) string {
	return cmp.Or(describeFullDomains(status), describePinnedVoters(status), describeResidencyShortage(status))
}

func describeResidencyShortage(status *wire.ClusterStatus) string {
	for _, node := range status.Nodes {
		// A node that is cut off misses the other sites.
		if node.ResidencyShortage != "" && !node.CutOff {
			return node.ResidencyShortage
		}
	}
	return ""
}

func describePinnedVoters(status *wire.ClusterStatus) string {
	isAwaited := map[string]bool{}
	for _, node := range status.Nodes {
		for _, name := range node.UnawareNodes {
			isAwaited[name] = true
		}
	}
	var names []string
	for _, node := range status.Nodes {
		if node.State == StateUnreachable && isAwaited[node.Name] && len(names) < maxNamedNodeCount {
			names = append(names, fmt.Sprintf("%q", node.Name))
		}
	}
	// One of a shard's two unaware voters suffices.
	if len(names) < 2 {
		return ""
	}
	return fmt.Sprintf("home shards that replaced two voters at once keep their other three until one of the two is back: start or remove the nodes %s",
		strings.Join(names, ", "))
}

// describeFullDomains applies because a shard keeps its five voters while a failure domain that could take one is only full.
func describeFullDomains(status *wire.ClusterStatus) string {
	isLeaving := func(node *wire.NodeStatus) bool { return node.Draining && node.Replicas > 0 }
	if status.UsableFailureDomains >= location.ShardVoterCount || status.UnderReplicatedSplits == 0 && !slices.ContainsFunc(status.Nodes, isLeaving) {
		return ""
	}
	usableDomains := findUsableDomains(status)
	var names []string
	for _, node := range status.Nodes {
		if node.State == StateFull && !node.Draining && !usableDomains[node.FailureDomain] && len(names) < maxNamedNodeCount {
			names = append(names, fmt.Sprintf("%q", node.Name))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("a home shard needs %d failure domains, and only %d take replicas: add a site, or free disk space or "+
		"raise max_replicas on one of the full nodes %s", location.ShardVoterCount, status.UsableFailureDomains, strings.Join(names, ", "))
}
