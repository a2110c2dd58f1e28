package simulation

import (
	"slices"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// runPreviousRelease restarts targets with a build that lacks the newest cluster version, and upgrades them at the heal.
// It does not apply to a node whose disk format may have been raised, which that build would refuse to open.
func (n *injector) runPreviousRelease(targets []*world.Node) func() {
	if slices.ContainsFunc(targets, func(node *world.Node) bool { return !isAwaitingFinalization(node) }) {
		return nil
	}
	installBuild := func(maxVersion version.Cluster) func(*world.Node) {
		return func(node *world.Node) {
			node.MaxClusterVersion = maxVersion
			restartNode(node)
		}
	}
	return onEachNode(installBuild(version.MinCluster), installBuild(version.MaxCluster))(n, targets)
}

// finalizeUpgrade skips the checks of the command, on which safety must not depend.
func (n *injector) finalizeUpgrade(targets []*world.Node) func() {
	node := targets[0]
	if !isAwaitingFinalization(node) {
		return nil
	}
	node.Do(func() {
		if membership := getFabric(node).Membership(); membership.ClusterID() != 0 {
			membership.RaiseClusterVersion(membership.ClusterID())
		}
	})
	return func() {}
}

func isAwaitingFinalization(node *world.Node) bool {
	return node.IsRunning() && !node.Environment().ClusterVersion.IsFinalized()
}
