package simulation

import (
	"slices"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// runPreviousRelease restarts each target with the oldest build that opens its disk, and upgrades it at the heal.
// It does not apply to a node whose disk may have the newest format.
func (n *injector) runPreviousRelease(targets []*world.Node) func() {
	if slices.ContainsFunc(targets, func(node *world.Node) bool { return !isAwaitingFinalization(node) }) {
		return nil
	}
	installBuild := func(node *world.Node, maxVersion version.Cluster) {
		node.MaxClusterVersion = maxVersion
		restartNode(node)
	}
	return onEachNode(
		func(node *world.Node) { installBuild(node, node.Environment().ClusterVersion.GetCluster()) },
		func(node *world.Node) { installBuild(node, version.MaxCluster) },
	)(n, targets)
}

// finalizeUpgrade skips the checks of the command, on which safety must not depend.
// Every other node raises the version only by one, as an earlier release does.
func (n *injector) finalizeUpgrade(targets []*world.Node) func() {
	node := targets[0]
	if !isAwaitingFinalization(node) {
		return nil
	}
	node.Do(func() {
		if membership := getFabric(node).Membership(); membership.ClusterID() != 0 {
			target := version.MaxCluster
			if node.Index%2 == 0 {
				target = node.Environment().ClusterVersion.GetCluster() + 1
			}
			membership.RaiseClusterVersion(membership.ClusterID(), target)
		}
	})
	return func() {}
}

func isAwaitingFinalization(node *world.Node) bool {
	return node.IsRunning() && !node.Environment().ClusterVersion.IsAtLeast(version.MaxCluster)
}
