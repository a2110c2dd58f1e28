package link

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/liveness"
)

const (
	// maxControlBytes is the largest message that the control connection carries.
	maxControlBytes = 128 << 10
	// A message above minBulkBytes uses the bulk connection if that is open. Two such messages
	// within bulkDialPeriod open it.
	minBulkBytes   = 16 << 10
	bulkDialPeriod = time.Second
	// A call or reply above minOverflowBytes uses it too, beyond maxControlBacklogBytes on the control connection.
	minOverflowBytes       = 2 << 10
	maxControlBacklogBytes = 256 << 10
)

// Peer is the link to one node, across its connections and boots.
type Peer struct {
	manager *Manager
	node    *wire.Node

	// reportedBootID is the last boot that has connected. bootID may be a later one from the cluster state.
	bootID, reportedBootID uint64
	isRecovering           bool
	stateVersion           uint64

	// connections includes control and bulk, on which this end sends. Either may be nil.
	connections   []*connection
	control, bulk *connection
	// bulkDialDeadline is bulkDialPeriod after the last large message on the control connection.
	bulkDialDeadline time.Duration
	// bulkCapacityBytes estimates what the bulk connection delivers in maxBacklogDelay.
	bulkCapacityBytes int
	capacityWaiters   []capacityWaiter
	capacityTimer     *host.Timer
	// alternateAddress, unless empty, is dialled in turn with the address of node.
	alternateAddress string
	failedDialCount  int
	redialTimer      *host.Timer

	calls      map[uint64]*Call
	lastCallID uint64

	resetCount, remoteResetCount uint64
	gapCount, remoteGapCount     uint64
	// hasDiscarded means that a message found no connection, so the next one starts with a reset.
	hasDiscarded bool

	health        health
	unavailableAt time.Duration
	suspectedAt   time.Duration
	// demandedUntil is when the prompt redialling of a suspected, unwatched peer ends.
	demandedUntil, dialledAt time.Duration
	watchCount               int
	// isKeepaliveResponder means that the other end sends this pair's keepalives.
	isKeepaliveResponder bool
	detector             *liveness.Detector
	rtt                  liveness.RTTEstimator
}

func newPeer(m *Manager, node *wire.Node) *Peer {
	p := &Peer{manager: m, node: node, lastCallID: m.env.BootID >> (64 - callIDBits), bulkCapacityBytes: host.MaxQueuedBytes}
	p.detector = liveness.NewDetector(m.env.Clock, &m.lag, detectorTarget{p})
	return p
}

// Node returns the peer's identity. A handshake replaces it with the peer's own description.
func (p *Peer) Node() *wire.Node { return p.node }

// IsSelf reports whether p is the loopback peer.
func (p *Peer) IsSelf() bool { return p == p.manager.self }

// BootID returns the ID of the peer's newest known boot, or 0 before the first handshake.
func (p *Peer) BootID() uint64 { return p.bootID }

// IsRecovering reports whether the peer has said that some of its replicas have not recovered.
func (p *Peer) IsRecovering() bool { return p.isRecovering }

// RTT returns the filtered round-trip time, or false before the first sample.
func (p *Peer) RTT() (time.Duration, bool) { return p.rtt.Estimate() }

// IsConnected reports whether a message would leave without waiting for a handshake.
func (p *Peer) IsConnected() bool { return p.IsSelf() || p.control != nil && p.control.isEstablished }

// Send queues message for the end of the turn and dials if necessary. The caller does not modify
// message afterwards, but may send it to other peers.
func (p *Peer) Send(message *wire.Message) {
	if message.CallId != 0 || message.ReplyTo != 0 {
		message = &wire.Message{Key: message.Key, Body: message.Body}
	}
	p.enqueueMessage(message, false)
}

// SendAwaited is Send for a message that something waits on: silence leads to suspicion quickly.
func (p *Peer) SendAwaited(message *wire.Message) {
	p.Send(message)
	p.awaitAcknowledgement()
}

// PrepareBulk dials the bulk connection ahead of its use by either end.
func (p *Peer) PrepareBulk() {
	if !p.IsSelf() && !p.IsSuspected() {
		p.ensureControl()
		p.ensureBulk()
	}
}

// Watch keeps the link connected and checked by keepalives until a matching Unwatch.
func (p *Peer) Watch() {
	p.watchCount++
	if p.watchCount == 1 {
		// An unwatched peer is checked rarely, so that time does not count as downtime.
		p.unavailableAt = p.manager.env.Clock.Now()
	}
	if p.IsSuspected() {
		p.scheduleRedial()
	} else if !p.IsSelf() {
		p.ensureControl()
		p.startQueuedDial()
	}
}

// Unwatch ends one Watch.
func (p *Peer) Unwatch() {
	if p.watchCount == 0 {
		panic("link: Unwatch without Watch for node " + p.node.GetName())
	}
	p.watchCount--
}

func (p *Peer) enqueueMessage(message *wire.Message, useBulk bool) *connection {
	m := p.manager
	if p.IsSelf() {
		m.localMessages = append(m.localMessages, message)
		return nil
	}
	if p.IsSuspected() && !p.IsConnected() || p.ensureControl() == nil {
		p.hasDiscarded = true
		return nil
	}
	c, size := p.control, message.SizeVT()
	isCall := message.CallId != 0 || message.ReplyTo != 0
	if useBulk {
		c = p.ensureBulk()
	} else if p.prefersBulk(size) || isCall && p.overflowsControl(size) || p.bulk.isCarryingKey(message.Key) {
		c = p.ensureBulk()
		c.pinKey(message.Key)
	}
	c.outbox = append(c.outbox, message)
	c.outboxBytes += size
	if !isMaintenance(message) {
		c.outboxPayloadBytes += size
	}
	c.lastMessageNumber = c.sentNumber + 1
	m.scheduleFrame(c)
	if c.outboxBytes >= frameTargetBytes {
		p.startQueuedDial()
		// The acknowledgement shows progress while a long burst drains.
		c.needsPing = true
		m.sendFrame(c, nil)
	}
	return c
}

// prefersBulk keeps a stream of large messages from delaying other keys, but lets none wait for a
// dial that it does not need.
func (p *Peer) prefersBulk(size int) bool {
	if size <= minBulkBytes {
		return false
	}
	if size > maxControlBytes || p.bulk != nil && p.bulk.isEstablished {
		return true
	}
	now := p.manager.env.Clock.Now()
	if now < p.bulkDialDeadline {
		p.ensureBulk()
	}
	p.bulkDialDeadline = now + bulkDialPeriod
	return false
}

// overflowsControl reports whether a message would join a burst that delays edits and the answers to probes.
func (p *Peer) overflowsControl(size int) bool {
	return size > minOverflowBytes && p.control.getBacklogBytes()+size > maxControlBacklogBytes
}

func (p *Peer) deliverMessage(message *wire.Message) {
	if message.ReplyTo == 0 {
		p.manager.handler.HandleMessage(p, message)
	} else if call := p.calls[message.ReplyTo]; call != nil {
		call.finish(message, nil)
	}
}

// resetLink reports a possible loss of messages to both ends.
func (p *Peer) resetLink() {
	p.resetCount++
	p.announceState()
	p.notifyReset()
}

func (p *Peer) notifyReset() {
	p.manager.deferCallback(func() { p.manager.handler.HandleReset(p) })
}

// announceState repeats the hello until the peer acknowledges it.
func (p *Peer) announceState() {
	if c := p.control; c != nil {
		c.helloNumber = c.sentNumber + 1
		p.manager.schedulePing(c)
	}
}
