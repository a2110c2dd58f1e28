package membership

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// A change is flooded once. Digests on ordinary frames repair what the flood missed. Their interval
// doubles from minDigestInterval after each change of the state or of the peer's boot.
const (
	minDigestInterval = 500 * time.Millisecond
	maxDigestInterval = 30 * time.Second
)

// peerState records the last digest that was sent to a peer.
type peerState struct {
	digest, bootID   uint64
	sentAt, interval time.Duration
}

// FillPiggyback adds the state's digest to piggyback, which may be nil, if the peer is due one.
func (m *Membership) FillPiggyback(to *link.Peer, piggyback *wire.Piggyback) *wire.Piggyback {
	state, now := m.peers[to], m.env.Clock.Now()
	switch {
	case state == nil || state.digest != m.digest || state.bootID != to.BootID():
		m.peers[to] = &peerState{digest: m.digest, bootID: to.BootID(), sentAt: now, interval: minDigestInterval}
	case now-state.sentAt >= state.interval:
		state.sentAt, state.interval = now, min(2*state.interval, maxDigestInterval)
	default:
		return piggyback
	}
	if piggyback == nil {
		piggyback = &wire.Piggyback{}
	}
	piggyback.ClusterDigest = m.digest
	return piggyback
}

// HandleReset makes the digest due for a peer that may have missed messages.
func (m *Membership) HandleReset(peer *link.Peer) { delete(m.peers, peer) }

// HandlePiggyback sends the state to a peer whose digest differs.
func (m *Membership) HandlePiggyback(from *link.Peer, piggyback *wire.Piggyback) {
	if digest := piggyback.GetClusterDigest(); digest != 0 && digest != m.digest {
		m.sendState(from)
	}
}

// HandleMessage merges a message with a ClusterState body, and answers if the sender lacks a name.
func (m *Membership) HandleMessage(from *link.Peer, message *wire.Message) {
	state := message.GetClusterState()
	if state == nil || state.ClusterId != 0 && m.ClusterID() != 0 && state.ClusterId != m.ClusterID() {
		return
	}
	m.MergeEntries(state.Entries...)
	m.mergeState(state)
	if state.ClusterId == 0 && m.durable.ClusterId != 0 ||
		len(state.LostSites)+len(state.LostNodes) < len(m.durable.LostSites)+len(m.durable.LostNodes) {
		m.sendState(from)
	}
}

func (m *Membership) sendState(to *link.Peer) {
	m.sendEntries(to, m.ListEntries(""))
}

func (m *Membership) sendEntries(to *link.Peer, entries []*wire.ClusterEntry) {
	part := &wire.ClusterState{
		ClusterId: m.durable.ClusterId, LostSites: m.durable.LostSites, LostNodes: m.durable.LostNodes, Entries: entries,
	}
	if !m.IsLost(to.Node()) {
		to.Send(&wire.Message{Body: &wire.Message_ClusterState{ClusterState: part}})
	}
}
