package link

import (
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
)

// The cluster version is an entry of the cluster state, whose delivery is causal. A node therefore opens its gate before
// it handles any message from a node that has opened its own. From then on it refuses the nodes that lack the version,
// so those never receive a message that they would misread.

// RaiseClusterVersion gives the cluster with clusterID the target version, as far as this node supports it. It cannot be undone.
func (m *Manager) RaiseClusterVersion(clusterID uint64, target version.Cluster) {
	if target = min(target, m.env.GetMaxClusterVersion()); target > version.MinCluster {
		m.state.MergeEntries(&wire.ClusterEntry{Key: signing.FormatVersionKey(clusterID), Version: uint64(target)})
	}
}

// applyClusterVersion follows each change of the cluster state or of the cluster ID.
func (m *Manager) applyClusterVersion() {
	entry := m.state.GetEntry(signing.FormatVersionKey(m.clusterID))
	target := version.Cluster(min(entry.GetVersion(), uint64(m.env.GetMaxClusterVersion())))
	if m.env.ClusterVersion.IsAtLeast(target) {
		return
	}
	// This precedes the commit of the turn, so no disk has the entry or its consequences in the older format.
	if m.env.RaiseDiskFormat != nil {
		m.env.RaiseDiskFormat(target)
	}
	m.env.ClusterVersion.Raise(target)
	m.local.deferCallback(m.validator.recheckPeers)
}
