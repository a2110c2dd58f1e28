package operations

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxNamedNodeCount bounds the nodes that one problem names.
const maxNamedNodeCount = 5

// DescribeShardShortage returns why home shards can neither leave a draining node nor replace a lost one, or "". A shard
// keeps its five voters while a failure domain that could take one is only full.
func DescribeShardShortage(status *wire.ClusterStatus) string {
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
