package membership

import (
	"fmt"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// An entry with tokenKeyPrefix and a node's name has the node's site as its value while that node requires
// tokens. It has no value once the node has started without token keys.
const tokenKeyPrefix = "tokens/"

// PublishTokenRequirement tells the cluster whether this node requires tokens.
func (m *Membership) PublishTokenRequirement(requiresTokens bool) {
	key, value := tokenKeyPrefix+m.env.Self.Name, ""
	if requiresTokens {
		value = m.env.Self.Site
	}
	// An old or empty disk learns only later of the entry that an earlier boot has published.
	publishEntry := func() {
		if known := m.state.GetEntry(key); string(known.GetValue()) != value && m.CheckOwnAdmission() == nil {
			m.state.MergeEntries(&wire.ClusterEntry{Key: key, Version: known.GetVersion() + 1, Value: []byte(value)})
		}
	}
	publishEntry()
	m.Subscribe(key, func(*wire.ClusterEntry) { publishEntry() })
}

// CheckAccessWithoutTokens returns why a node without token keys must not serve, or nil. One omitted
// setting must not turn authorization off, so that takes a start without keys on every node.
func (m *Membership) CheckAccessWithoutTokens() error {
	for _, entry := range m.state.ListEntries(tokenKeyPrefix) {
		node := &wire.Node{Name: strings.TrimPrefix(entry.Key, tokenKeyPrefix), Site: string(entry.Value)}
		if node.Site != "" && node.Name != m.env.Self.Name && !m.IsLost(node) {
			return fmt.Errorf("node %q requires tokens, but node %q has no token_key_files", node.Name, m.env.Self.Name)
		}
	}
	return nil
}

// HasClusterState reports whether the node has joined a cluster, and has received its entries at least once.
func (m *Membership) HasClusterState() bool { return m.ClusterID() != 0 && m.IsProposed(m.ClusterID()) }
