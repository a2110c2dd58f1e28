// Package membership holds the state that every node must eventually know: the cluster ID and the
// names of the sites and nodes that were removed for good. The state only grows, so it needs no
// quorum. A node acts on it and passes it on only after it is durable (I8).
package membership

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

var stateKey = disk.TableNode.Key("cluster")

// Membership is one node's copy of the cluster state.
type Membership struct {
	env      *host.Environment
	links    *link.Manager
	overlay  *overlay.Overlay
	onChange func()
	// written is the newest state in the store, and durable the newest that has been synced.
	written, durable *wire.ClusterState
	// digest is the hash of durable. It is not 0.
	digest uint64
	peers  map[*link.Peer]*peerState

	entries       *entryTable
	subscriptions []subscription
}

// New loads the stored state and applies it to links and ring. onChange runs whenever a later
// change has become durable.
func New(env *host.Environment, links *link.Manager, ring *overlay.Overlay, onChange func()) *Membership {
	m := &Membership{
		env: env, links: links, overlay: ring, onChange: onChange,
		written: &wire.ClusterState{}, peers: map[*link.Peer]*peerState{}, entries: loadEntryTable(env.Disk),
	}
	if data, found := env.Disk.Get(stateKey); found {
		m.written = disk.Decode[wire.ClusterState](data)
	}
	m.applyState(m.written)
	return m
}

// ClusterID returns the cluster's ID, or 0 if this node has not learned one.
func (m *Membership) ClusterID() uint64 { return m.written.ClusterId }

// SetClusterID writes id in the current turn and spreads it after the sync. It has no effect on a
// node that has an ID.
func (m *Membership) SetClusterID(id uint64) { m.mergeState(&wire.ClusterState{ClusterId: id}) }

// DeclareLost removes a node for good, or the whole site if node is empty. The name can never be
// used again. done runs when the entry is durable on this node.
func (m *Membership) DeclareLost(site, node string, done func()) {
	if node == "" {
		m.mergeState(&wire.ClusterState{LostSites: []string{site}})
	} else {
		m.mergeState(&wire.ClusterState{LostNodes: []string{node}})
	}
	if done != nil {
		m.env.Disk.AfterSync(done)
	}
}

// IsLost reports whether this node durably refuses node.
func (m *Membership) IsLost(node *wire.Node) bool {
	_, isSiteLost := slices.BinarySearch(m.durable.LostSites, node.Site)
	_, isNodeLost := slices.BinarySearch(m.durable.LostNodes, node.Name)
	return isSiteLost || isNodeLost
}

// State returns the durable state. Callers do not modify it.
func (m *Membership) State() *wire.ClusterState { return m.durable }

func (m *Membership) mergeState(other *wire.ClusterState) {
	merged := &wire.ClusterState{
		ClusterId: cmp.Or(m.written.ClusterId, other.ClusterId),
		LostSites: mergeNames(m.written.LostSites, other.LostSites),
		LostNodes: mergeNames(m.written.LostNodes, other.LostNodes),
	}
	if computeDigest(merged) == computeDigest(m.written) {
		return
	}
	m.written = merged
	m.env.Disk.Set(stateKey, disk.Encode(merged))
	m.env.Disk.AfterSync(func() {
		if m.durable.ClusterId != merged.ClusterId {
			// A cluster is created when its sites have started, so the search now finds them all.
			m.overlay.Refresh()
		}
		m.applyState(merged)
		for _, peer := range m.overlay.GossipPeers() {
			m.sendState(peer)
		}
		m.onChange()
	})
}

func (m *Membership) applyState(state *wire.ClusterState) {
	m.durable = state
	m.updateDigest()
	m.overlay.ExcludeNodes(m.IsLost)
	m.links.SetClusterID(state.ClusterId)
	m.links.SetAdmission(m.checkAdmission)
	if m.IsLost(m.env.Self) {
		m.env.Logger.Error("this node was removed from the cluster; stop it and delete its data directory")
	}
}

func mergeNames(a, b []string) []string {
	names := slices.Concat(a, b)
	slices.Sort(names)
	return slices.Compact(names)
}

func (m *Membership) updateDigest() { m.digest = computeDigest(m.durable) ^ m.entries.digest | 1 }

func computeDigest(state *wire.ClusterState) uint64 { return xxhash.Sum64(disk.Encode(state)) | 1 }
