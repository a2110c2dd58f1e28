package link

import (
	"errors"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// maxHeldFrames bounds the frames that wait, normally for one round trip, for entries of the cluster state.
const maxHeldFrames = 4096

var errStateMissing = errors.New("peer did not send the requested cluster state")

// State returns the node's copy of the cluster state, which links synchronize with their peers.
func (m *Manager) State() *clusterstate.Table { return m.state }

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
	if c := p.dialler.ensureControl(); c != nil && c.stream.HasUnsentChanges() {
		c.needsState = true
		p.manager.scheduleFrame(c)
	}
}

// SendLazyState is SendState for the lazy entries. It does not dial.
func (p *Peer) SendLazyState() {
	if c := p.control; c != nil && c.isEstablished() && c.lazyStream.HasUnsentChanges() {
		c.needsLazyState = true
		p.manager.scheduleFrame(c)
	}
}

func (m *Manager) attachState(c *connection, frame *wire.Frame) {
	// The overlay's messages are hints (I1), and need no fences. The hello of a new cluster needs its
	// proposal, and a superseded boot sends the entry that has it refused.
	needsChanges := c.outboxPayloadBytes > 0 || c.needsState || frame.Hello != nil && c.predatesCluster || m.localBoot.phase >= bootSuperseded
	frame.ClusterUpdate = c.stream.BuildUpdate(frame.Number, c.acknowledgedNumber, needsChanges)
	if slices.ContainsFunc(frame.ClusterUpdate.GetEntries(), (*wire.ClusterEntry).GetNeedsLazyEntries) {
		c.lazyStream.ResendAll()
	}
	frame.LazyUpdate = c.lazyStream.BuildUpdate(frame.Number, c.acknowledgedNumber, c.needsLazyState)
	c.needsState, c.needsLazyState = false, false
}

func (m *Manager) handleStateChange(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		m.localBoot.applyEntry(entry)
		name, isBoot := strings.CutPrefix(entry.Key, bootKeyPrefix)
		if p := m.peersByName[name]; isBoot && p != nil && !p.IsSelf() {
			p.boot.applyEntry(entry)
		}
	}
	m.applyClusterVersion()
	for _, onChange := range m.stateSubscribers {
		m.deferCallback(func() { onChange(changed) })
	}
}

// deliverAfterState delivers frame, and any frames before it, once this node has the sender's cluster state.
func (m *Manager) deliverAfterState(c *connection, frame *wire.Frame) {
	if update := frame.LazyUpdate; update.GetDigestLow() != 0 && update.BaseSequence == nil {
		// The peer compares digests, as it does after each start. An old or empty disk so catches up at once.
		c.peer.SendLazyState()
	}
	if c.stream.NeedsFrame(c.acknowledgedNumber) || c.lazyStream.NeedsFrame(c.acknowledgedNumber) {
		m.scheduleFrame(c)
	}
	if c.stream.IsBehind() {
		c.heldFrames = append(c.heldFrames, frame)
		if len(c.heldFrames) > maxHeldFrames {
			m.closeConnection(c, errStateMissing)
		}
		return
	}
	for len(c.heldFrames) > 0 {
		held := c.heldFrames[0]
		c.heldFrames = c.heldFrames[1:]
		m.deliverFrame(c, held)
	}
	c.heldFrames = nil
	m.deliverFrame(c, frame)
}
