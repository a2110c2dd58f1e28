package operations

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// drainKeyPrefix and a node's name are the key of the cluster entry with the operator's last command for
// that node. Every node stores it, so the command survives an old or an empty disk.
const (
	drainKeyPrefix = "drain/"
	drainRequested = "1"
	drainCancelled = "0"
)

// NewOldestDrainEntry returns a request to drain the named node that any command supersedes.
func NewOldestDrainEntry(nodeName string) *wire.ClusterEntry {
	return &wire.ClusterEntry{Key: drainKeyPrefix + nodeName, Version: 1, Value: []byte(drainRequested)}
}

// followDrainEntries updates the node's draining flag whenever its entry changes.
func (m *Manager) followDrainEntries() {
	m.Membership.Subscribe(drainKeyPrefix, func(*wire.ClusterEntry) { m.ReviewDrain() })
	m.ReviewDrain()
}

// SetLocalDraining starts or cancels this node's drain. knownVersion is that of its entry at the node that
// took the command.
func (m *Manager) SetLocalDraining(isDraining bool, knownVersion uint64) {
	entry := &wire.ClusterEntry{Key: drainKeyPrefix + m.Env.Self.Name, Value: []byte(drainCancelled)}
	if isDraining {
		entry.Value = []byte(drainRequested)
	}
	// The clock only decides which of several drains yields to the others.
	entry.Version = 1 + max(knownVersion, m.Membership.GetEntry(entry.Key).GetVersion(), uint64(max(1, m.Env.Clock.WallTime().UnixMilli())))
	m.Membership.MergeEntries(entry)
	m.applyDrainEntry()
}

// ReviewDrain checks soon whether enough failure domains remain without this node, if an operator drains it.
func (m *Manager) ReviewDrain() { m.drainTimer.RunWithin(0) }

// applyDrainEntry sets the draining flag. It suspends a drain while too few failure domains would remain,
// which commands that race or a later removal can cause. Every node applies the same rule to the same
// entries, so the latest drains yield, and resume when a site is added.
func (m *Manager) applyDrainEntry() {
	own := m.Membership.GetEntry(drainKeyPrefix + m.Env.Self.Name)
	switch {
	case own == nil:
	case string(own.Value) != drainRequested:
		m.Overlay.SetDraining(false)
	case m.canDrainNode(own, m.Overlay.KnownSites()):
		m.Overlay.SetDraining(true)
	case m.Overlay.IsJoined():
		m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
			if m.Membership.GetEntry(own.Key) != own {
				return
			}
			canDrain := m.canDrainNode(own, append(reached, unreachable...))
			if !canDrain && m.Overlay.LocalNode().Draining {
				m.Env.Logger.Warn("the drain of this node is suspended, because too few failure domains would remain")
			}
			m.Overlay.SetDraining(canDrain)
		})
	default:
		m.drainTimer.RunWithin(commandTimeout)
	}
}

// canDrainNode reports whether enough failure domains remain after the drain own and all earlier ones.
func (m *Manager) canDrainNode(own *wire.ClusterEntry, sites []*overlay.Site) bool {
	remainingCount := countDomains(sites, func(node *overlay.Node) bool {
		entry := m.Membership.GetEntry(drainKeyPrefix + node.Node.Name)
		return string(entry.GetValue()) != drainRequested || cmp.Or(cmp.Compare(entry.Version, own.Version), cmp.Compare(entry.Key, own.Key)) > 0
	})
	return remainingCount >= m.Repairer.GetVoterTarget()
}
