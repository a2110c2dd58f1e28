package membership

import (
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// GetEntry returns the newest entry for key, or nil. Like any write to the store, a merged entry is
// visible at once and durable after the next Disk.AfterSync. Callers do not modify it.
func (m *Membership) GetEntry(key string) *wire.ClusterEntry { return m.state.GetEntry(key) }

// ListEntries returns the entries whose keys start with keyPrefix, sorted by key.
func (m *Membership) ListEntries(keyPrefix string) []*wire.ClusterEntry {
	return m.state.ListEntries(keyPrefix)
}

// MergeEntries writes, in the current turn, each entry that has a higher (version, value) than the known one,
// and floods it. A peer has it before it handles any later message of this node. It skips nil entries.
func (m *Membership) MergeEntries(entries ...*wire.ClusterEntry) { m.state.MergeEntries(entries...) }

// Subscribe runs onChange for each later change of an entry whose key starts with keyPrefix, once
// that change is durable.
func (m *Membership) Subscribe(keyPrefix string, onChange func(*wire.ClusterEntry)) {
	m.links.SubscribeState(func(changed []*wire.ClusterEntry) {
		for _, entry := range changed {
			if strings.HasPrefix(entry.Key, keyPrefix) {
				m.state.RunWhenDurable(func() { onChange(entry) })
			}
		}
	})
}

// LazyState returns the entries that change too often to precede every message. They precede only removals.
func (m *Membership) LazyState() *clusterstate.Table { return m.links.LazyState() }
