package operations

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// explainWaitingSplits adds the problems that no unreachable node explains. A node that has answered the status
// is none to bring back, although another cannot reach it, so it moves from the unavailable splits into a problem.
func explainWaitingSplits(status *wire.ClusterStatus) {
	hasAnswered, hasBrokenLinks := map[string]bool{}, map[string]bool{}
	var cutOffNames []string
	for _, node := range status.Nodes {
		hasAnswered[node.Name] = node.State != StateUnreachable && node.State != StateDiskStalled && !node.CutOff
		if node.CutOff {
			cutOffNames = append(cutOffNames, node.Name)
		}
	}
	for index, listed := range status.Unavailable {
		// A node's own census is shared with its cache.
		split := listed.CloneVT()
		split.UnreachableNodes = slices.DeleteFunc(split.UnreachableNodes, func(name string) bool {
			if hasAnswered[name] {
				hasBrokenLinks[name] = true
			}
			return hasAnswered[name]
		})
		status.Unavailable[index] = split
	}
	addProblem := func(names []string, format string) {
		if len(names) > 0 {
			status.Problems = append(status.Problems, fmt.Sprintf(format, len(names), names[:min(len(names), maxNamedNodes)]))
		}
	}
	addProblem(cutOffNames, "%d nodes reach only their own site, among them %q: check their network, or stop them")
	addProblem(slices.Sorted(maps.Keys(hasBrokenLinks)),
		"%d running nodes are not reached by other voters of unavailable splits, among them %q: check the links between them")
	if status.RestoringDocuments > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"%d documents wait for their restore to finish: if `bivane restore` was interrupted, run it again with the same file", status.RestoringDocuments))
	}
}
