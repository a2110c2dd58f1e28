package link

import (
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
)

// The cluster version is an entry of the cluster state, whose delivery is causal. A node therefore opens its gate before
// it handles any message from a node that has opened its own. From then on it refuses the nodes that lack the version,
// so those never receive a message that they would misread.

// RaiseClusterVersion gives the cluster with clusterID the newest version that this node supports. It cannot be undone.
func (m *Manager) RaiseClusterVersion(clusterID uint64) {
	if maxVersion := m.env.GetMaxClusterVersion(); maxVersion > version.MinCluster {
		m.state.MergeEntries(&wire.ClusterEntry{Key: signing.FormatVersionKey(clusterID), Version: uint64(maxVersion)})
	}
}

// applyClusterVersion follows each change of the cluster state or of the cluster ID.
func (m *Manager) applyClusterVersion() {
	if m.env.ClusterVersion.IsFinalized() || m.env.GetMaxClusterVersion() < version.MaxCluster ||
		m.state.GetEntry(signing.FormatVersionKey(m.clusterID)) == nil {
		return
	}
	// This precedes the commit of the turn, so no disk has the entry or its consequences in the older format.
	if m.env.RaiseDiskFormat != nil {
		m.env.RaiseDiskFormat()
	}
	m.env.ClusterVersion.Finalize()
	m.local.deferCallback(m.validator.recheckPeers)
}
