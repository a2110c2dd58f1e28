package link

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/reachability"
)

const (
	// maxSampleHold bounds the error that different clock rates add to an RTT sample.
	maxSampleHold = 3 * time.Second
	// An acknowledgement that was held for longer than maxProgressHold says nothing about the present:
	// through a one-way partition, a peer still acknowledges what it received before.
	maxProgressHold = 100 * time.Millisecond
)

// HandleOpen implements host.ConnectionHandler.
func (m *Manager) HandleOpen(id host.ConnectionID, handshake host.Handshake) {
	c := m.connections[id]
	if c == nil {
		c = m.registerConnection(m.newConnection(nil, ""), id, helloTimeout)
	} else if c.peer != nil && !c.isBulk() {
		c.helloTimer.Reset(c.peer.dialler.computeDialTimeout())
	}
	c.advancePhase(phaseOpen)
	c.handshake = handshake
	c.openedAt = m.env.Clock.Now() - m.env.Admission.GetEventWait()
	if c.peer != nil && c == c.peer.control {
		c.peer.prober.restartDetector()
	}
}

// HandleClose implements host.ConnectionHandler.
func (m *Manager) HandleClose(id host.ConnectionID, cause error) {
	if c := m.connections[id]; c != nil {
		m.removeConnection(c, cause)
	}
}

// HandleProgress implements host.ConnectionHandler. It repeats the last acknowledgement.
func (m *Manager) HandleProgress(id host.ConnectionID) {
	if c := m.connections[id]; c != nil && c.isBulk() && c.isEstablished() && c.peer.IsConnected() {
		m.acknowledgeOnControl(c)
	}
}

func (m *Manager) acknowledgeOnControl(bulk *connection) {
	control := bulk.peer.control
	control.bulkAcknowledgements = append(control.bulkAcknowledgements, &wire.BulkAcknowledgement{Rank: bulk.rank, Number: bulk.receivedNumber})
	m.scheduleFrame(control)
}

// HandleFrame implements host.ConnectionHandler.
func (m *Manager) HandleFrame(id host.ConnectionID, frame *wire.Frame) {
	c := m.connections[id]
	switch {
	case c == nil:
	case frame.BusyNotice != nil:
		m.handleBusyNotice(c, frame)
	case frame.Refusal != "":
		m.handleRefusal(c, frame)
	case c.duplicateCheck != nil:
		c.duplicateCheck.holdFrame(frame)
	default:
		m.receiveFrame(c, frame)
	}
}

// handleBusyNotice also accepts a notice before the hello, which waits for the peer's event loop too.
func (m *Manager) handleBusyNotice(c *connection, frame *wire.Frame) {
	p := c.peer
	if p == nil || c.handshake.Node != p.node.Name {
		return
	}
	stall := time.Duration(frame.BusyNotice.StallMs) * time.Millisecond
	if !c.isEstablished() && !reachability.IsHung(stall) {
		c.helloTimer.Reset(helloTimeout)
	}
	switch {
	case c != p.control || p.IsSuspected() && !c.isEstablished():
	case reachability.IsHung(stall):
		p.prober.markSuspected(fmt.Errorf("its event loop has made no progress for %v", stall))
	default:
		p.monitor.RecordLoad(time.Duration(frame.BusyDelayMs) * time.Millisecond)
		p.monitor.RecordRoundTrip()
		if p.prober.isAwaited() {
			p.monitor.Detector.AwaitAfterNotice(stall)
		}
	}
}

// receiveFrame takes no entry from a process before its first hello is accepted. A later hello follows
// the entries of its frame, because they may hold the proposal of the cluster that it names.
func (m *Manager) receiveFrame(c *connection, frame *wire.Frame) {
	hasNewHello := frame.Hello != nil && frame.Number > c.receivedNumber
	if hasNewHello && !c.isEstablished() {
		m.handleHello(c, frame)
		hasNewHello = false
	}
	if !c.isEstablished() {
		return
	}
	c.lazyStream.HandleUpdate(frame.LazyUpdate)
	c.stream.HandleUpdate(frame.ClusterUpdate)
	if hasNewHello && !c.isClosed() {
		m.handleHello(c, frame)
	}
	if !c.isClosed() {
		m.handleHeader(c, frame)
		m.deliverAfterState(c, frame)
	}
}

func (m *Manager) handleHeader(c *connection, frame *wire.Frame) {
	if frame.Number <= c.receivedNumber {
		return
	}
	p := c.peer
	if frame.Number > c.receivedNumber+1 {
		p.losses.reportGap()
	}
	c.receivedNumber, c.receivedAt, c.receiveWait = frame.Number, m.env.Clock.Now(), m.env.Admission.GetEventWait()
	if !c.isBulk() {
		p.monitor.RecordLoad(time.Duration(frame.BusyDelayMs) * time.Millisecond)
	}
	if c.isBulk() && len(frame.Messages) > 0 && p.IsConnected() {
		m.acknowledgeOnControl(c)
	} else if frame.Ping || c.isBulk() && len(frame.Messages) > 0 {
		m.scheduleFrame(c)
	} else if frame.Awaited {
		m.scheduleAcknowledgement(c)
	}
	if !c.isBulk() && c != p.control {
		// The peer may use this connection because the one that this end prefers is dead.
		p.prober.awaitAcknowledgement()
	}
	if frame.Ping && p.node.Name < m.env.Self.Name {
		p.prober.isKeepaliveResponder = true
	}
	for _, acknowledgement := range frame.BulkAcknowledgements {
		for _, bulk := range p.connections.all {
			if bulk.isBulk() && bulk.rank == acknowledgement.Rank && acknowledgement.Number >= bulk.acknowledgedNumber {
				bulk.acknowledgeFrames(acknowledgement.Number, c.receivedAt)
			}
		}
	}
	if frame.Acknowledged > c.acknowledgedNumber {
		m.handleAcknowledgement(c, frame)
	}
}

func (m *Manager) handleAcknowledgement(c *connection, frame *wire.Frame) {
	p, now := c.peer, m.env.Clock.Now()
	sentAt, isTracked := c.acknowledgeFrames(frame.Acknowledged, now)
	hold := time.Duration(frame.HoldMicroseconds) * time.Microsecond
	if c == p.control {
		p.boot.refuseDuplicates()
		if hold <= maxProgressHold {
			p.prober.handleRoundTrip()
		} else if !p.IsOverdue() && !p.prober.isAwaited() {
			p.monitor.Detector.Stop()
		}
	}
	sample := now - sentAt - hold - c.receiveWait - time.Duration(frame.WaitMs)*time.Millisecond
	if !isTracked || c.isBulk() || hold > maxSampleHold || sample < 0 {
		return
	}
	if p.monitor.RecordSample(sample) {
		c.newSample, c.hasNewSample = sample, true
	}
	m.uplink.meter.recordSample(c, sentAt, sample)
}

// deliverFrame runs the handler, which may close c at any point.
func (m *Manager) deliverFrame(c *connection, frame *wire.Frame) {
	p := c.peer
	m.runCallbacks()
	if !m.localBoot.admitFrame(frame) {
		return
	}
	if frame.Piggyback != nil && !c.isClosed() {
		m.handler.HandlePiggyback(p, frame.Piggyback)
	}
	if c.hasNewSample {
		c.hasNewSample = false
		m.handler.HandleRTT(p, c.newSample)
	}
	for _, message := range frame.Messages {
		if c.isClosed() {
			return
		}
		p.deliverMessage(c, message)
	}
}
