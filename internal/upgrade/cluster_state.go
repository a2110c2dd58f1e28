package upgrade

import (
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/operations"
)

// MigrateClusterState writes the entries of the cluster state that disk format 2 lacks. That format has the cluster and the
// removed names in one record, the failure domains in the routing table, and a drain in the node's descriptor.
//
// It runs in each boot, before members starts, and reports whether this is the first on a member's store of that format.
func MigrateClusterState(env *host.Environment, ring *overlay.Overlay, members *membership.Membership) (wasFormat2 bool) {
	stored := members.ReadStoredCluster()
	if wasFormat2 = stored.GetClusterId() != 0 && !stored.JoinedLater && !members.IsProposed(stored.ClusterId); wasFormat2 {
		members.RegisterUpgradedSite(env.Self.Site, env.Self.FailureDomain, true)
		// The routing table covers the sites whose own nodes have not started yet.
		for _, site := range ring.KnownSites() {
			members.RegisterUpgradedSite(site.Name(), site.FailureDomain(), false)
		}
		members.ProposeCluster(stored.ClusterId)
	}
	for _, site := range stored.GetLostSites() {
		members.MergeEntries(membership.NewRemovalEntry(site, ""))
	}
	for _, node := range stored.GetLostNodes() {
		members.MergeEntries(membership.NewRemovalEntry("", node))
	}
	if ring.LocalNode().Draining {
		members.MergeEntries(operations.NewOldestDrainEntry(env.Self.Name))
	}
	return wasFormat2
}
