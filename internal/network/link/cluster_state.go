package link

import (
	"errors"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/signing"
)

// maxHeldFrames bounds the frames that wait, normally for one round trip, for entries of the cluster state.
const maxHeldFrames = 4096

var errStateMissing = errors.New("peer did not send the requested cluster state")

// stateExchange synchronizes the cluster state over one connection.
type stateExchange struct {
	stream, lazyStream, revocationStream *clusterstate.Stream
	// heldFrames wait while stream is behind. They have been acknowledged.
	heldFrames []*wire.Frame
	// These make the next frame carry the changes of their stream, even if it has no message.
	needsChanges, needsLazyChanges, needsRevocations bool
}

// State returns the node's copy of the cluster state, which links synchronize with their peers.
func (m *Manager) State() *clusterstate.Table { return m.state }

// Guard returns the guard of State.
func (m *Manager) Guard() *signing.Guard { return m.guard }

// LazyState returns the entries that change too often to precede every message. They spread within seconds.
func (m *Manager) LazyState() *clusterstate.Table { return m.lazyState }

// SubscribeState runs onChange after each later change of the cluster state. It precedes the messages that
// arrived with the change.
func (m *Manager) SubscribeState(onChange func(changed []*wire.ClusterEntry)) {
	m.stateSubscribers = append(m.stateSubscribers, onChange)
}

// SendState sends the changes of the cluster state that the peer may lack, without waiting for a message.
func (p *Peer) SendState() {
	if p.IsSelf() || p.IsSuspected() && !p.IsConnected() {
		return
	}
	if c := p.dialler.ensureControl(); c != nil && c.state.stream.HasUnsentChanges() {
		c.state.needsChanges = true
		c.scheduleFrame()
	}
}

// SendLazyState is SendState for the lazy entries. It does not dial.
func (p *Peer) SendLazyState() {
	if c := p.control; c != nil && c.isEstablished() && c.state.lazyStream.HasUnsentChanges() {
		c.state.needsLazyChanges = true
		c.scheduleFrame()
	}
}

func (c *connection) attachState(frame *wire.Frame) {
	// The overlay's messages are hints (I1), and need no fences. The hello of a new cluster needs its
	// proposal, and a superseded boot sends the entry that has it refused.
	needsChanges := c.next.payloadBytes > 0 || c.state.needsChanges || frame.Hello != nil && c.remote.predatesCluster || c.manager.localBoot.phase >= bootSuperseded
	frame.ClusterUpdate = c.state.stream.BuildUpdate(frame.Number, c.sent.acknowledgedNumber, needsChanges)
	if slices.ContainsFunc(frame.ClusterUpdate.GetEntries(), (*wire.ClusterEntry).GetNeedsLazyEntries) {
		c.state.lazyStream.ResendAll()
	}
	frame.LazyUpdate = c.state.lazyStream.BuildUpdate(frame.Number, c.sent.acknowledgedNumber, c.state.needsLazyChanges)
	frame.RevocationUpdate = c.state.revocationStream.BuildUpdate(frame.Number, c.sent.acknowledgedNumber, c.state.needsRevocations)
	c.state.needsChanges, c.state.needsLazyChanges, c.state.needsRevocations = false, false, false
}

func (m *Manager) handleStateChange(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		m.localBoot.applyEntry(entry)
		if strings.HasPrefix(entry.Key, signing.RevocationPrefix) {
			m.local.deferCallback(m.validator.recheckPeers)
		}
		name, isBoot := strings.CutPrefix(entry.Key, bootKeyPrefix)
		if p := m.peersByName[name]; isBoot && p != nil && !p.IsSelf() {
			p.boot.applyEntry(entry)
		}
	}
	m.applyClusterVersion()
	for _, onChange := range m.stateSubscribers {
		m.local.deferCallback(func() { onChange(changed) })
	}
}

// deliverAfterState delivers frame, and any frames before it, once this node has the sender's cluster state.
func (c *connection) deliverAfterState(frame *wire.Frame) {
	if update := frame.LazyUpdate; update.GetDigestLow() != 0 && update.BaseSequence == nil {
		// The peer compares digests, as it does after each start. An old or empty disk so catches up at once.
		c.peer.SendLazyState()
	}
	if c.state.stream.NeedsFrame(c.sent.acknowledgedNumber) || c.state.lazyStream.NeedsFrame(c.sent.acknowledgedNumber) ||
		c.state.revocationStream.NeedsFrame(c.sent.acknowledgedNumber) {
		c.scheduleFrame()
	}
	if c.state.stream.IsBehind() {
		c.state.heldFrames = append(c.state.heldFrames, frame)
		if len(c.state.heldFrames) > maxHeldFrames {
			c.closeConnection(errStateMissing)
		}
		return
	}
	for len(c.state.heldFrames) > 0 {
		held := c.state.heldFrames[0]
		c.state.heldFrames = c.state.heldFrames[1:]
		c.deliverFrame(held)
	}
	c.state.heldFrames = nil
	c.deliverFrame(frame)
}
