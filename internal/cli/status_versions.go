package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations"
)

// printVersions counts the nodes of each build, because the table of a large cluster omits its healthy nodes.
func printVersions(output io.Writer, status *wire.ClusterStatus) {
	nodeCounts, canFinalize := map[string]int{}, true
	for _, node := range status.Nodes {
		if node.State != operations.StateUnreachable {
			nodeCounts[node.Version]++
			canFinalize = canFinalize && node.MaxClusterVersion > status.ClusterVersion
		}
	}
	var builds []string
	for _, build := range slices.Sorted(maps.Keys(nodeCounts)) {
		builds = append(builds, fmt.Sprintf("%s on %d nodes", build, nodeCounts[build]))
	}
	fmt.Fprintf(output, "Builds:\t%s\n", strings.Join(builds, ", "))
	switch {
	case status.ClusterVersion == 0: // A node of release 0.3.0 has answered.
	case canFinalize && len(builds) > 0:
		fmt.Fprintf(output, "Cluster version:\t%d, until `bivane upgrade finalize`\n", status.ClusterVersion)
	default:
		fmt.Fprintf(output, "Cluster version:\t%d\n", status.ClusterVersion)
	}
}

// printSettingDifferences names the nodes of each value but the most common one.
func printSettingDifferences(output io.Writer, groups []*wire.SettingValue) {
	for index, group := range groups {
		if index == 0 || groups[index-1].Key != group.Key {
			fmt.Fprintf(output, "Setting %s:\t%q on %d nodes\n", group.Key, group.Value, group.NodeCount)
		} else {
			fmt.Fprintf(output, "\t%q on %d, such as %s\n", group.Value, group.NodeCount, strings.Join(group.Nodes, ", "))
		}
	}
}
