package link

import (
	"slices"

	"github.com/bivane/fabric/internal/network/clusterstate"
)

// Revocations returns the node's copy of the revocations of tokens. No message waits for them, and they expire.
func (m *Manager) Revocations() *clusterstate.Table { return m.revocations }

// SendRevocations is SendState for the revocations. An empty table costs no frame.
func (p *Peer) SendRevocations() {
	if p.manager.revocations.CountEntries() == 0 || p.IsSelf() || p.IsSuspected() && !p.IsConnected() {
		return
	}
	if c := p.dialler.ensureControl(); c != nil && c.state.revocationStream.HasUnsentChanges() {
		c.state.needsRevocations = true
		c.scheduleFrame()
	}
}

// AwaitsRevocations reports that a connected peer has announced revocations that this node may lack.
func (m *Manager) AwaitsRevocations() bool {
	return slices.ContainsFunc(m.peers, func(p *Peer) bool {
		return !p.IsSuspected() && slices.ContainsFunc(p.connections.all, func(c *connection) bool { return c.state.revocationStream.IsBehind() })
	})
}
