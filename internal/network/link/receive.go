package link

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/reachability"
)

const (
	// maxSampleHold bounds the error that different clock rates add to an RTT sample.
	maxSampleHold = 3 * time.Second
	// An acknowledgement that was held for longer than maxProgressHold says nothing about the present:
	// through a one-way partition, a peer still acknowledges what it received before.
	maxProgressHold = 100 * time.Millisecond
)

// receiveWindow tracks the frames that have arrived on an established connection.
type receiveWindow struct {
	// number is the highest frame received. It was reportedNumber at the last acknowledgement, and sweptNumber at the last sweep.
	number, reportedNumber, sweptNumber uint64
	// That frame waited eventWait for the event loop, which handled it at the time at.
	at, eventWait time.Duration
	// acknowledgementTimer is pending while an awaited frame is unacknowledged.
	acknowledgementTimer *host.Timer
	// payloads holds the incomplete payload of each of the peer's queues.
	payloads map[admission.Class]*incomingPayload
}

// HandleOpen implements host.ConnectionHandler.
func (m *Manager) HandleOpen(id host.ConnectionID, handshake host.Handshake) {
	c := m.connections[id]
	if c == nil {
		c = m.newConnection(nil, "")
		c.registerConnection(id, helloTimeout)
	} else if c.peer != nil && !c.isBulk() {
		c.setup.helloTimer.Reset(c.peer.dialler.computeDialTimeout())
	}
	c.enterPhase(phaseOpen)
	c.remote.handshake = handshake
	c.remote.openedAt = m.env.Clock.Now() - m.env.Admission.GetEventWait()
	if c.peer != nil && c == c.peer.control {
		c.peer.prober.restartDetector()
	}
}

// HandleClose implements host.ConnectionHandler.
func (m *Manager) HandleClose(id host.ConnectionID, cause error) {
	if c := m.connections[id]; c != nil {
		c.removeConnection(cause)
	}
}

// HandleProgress implements host.ConnectionHandler. It repeats the last acknowledgement.
func (m *Manager) HandleProgress(id host.ConnectionID) {
	if c := m.connections[id]; c != nil && c.isBulk() && c.isEstablished() && c.peer.IsConnected() {
		c.acknowledgeOnControl()
	}
}

func (c *connection) acknowledgeOnControl() {
	control := c.peer.control
	control.next.bulkAcknowledgements = append(control.next.bulkAcknowledgements, &wire.BulkAcknowledgement{Rank: c.rank, Number: c.received.number})
	control.scheduleFrame()
}

// HandleFrame implements host.ConnectionHandler.
func (m *Manager) HandleFrame(id host.ConnectionID, frame *wire.Frame) {
	c := m.connections[id]
	switch {
	case c == nil:
	case frame.BusyNotice != nil:
		c.handleBusyNotice(frame)
	case frame.Refusal != "":
		c.handleRefusal(frame)
	case c.phase == phaseHeld:
		c.setup.duplicateCheck.holdFrame(frame)
	default:
		c.receiveFrame(frame)
	}
}

// handleBusyNotice also accepts a notice before the hello, which waits for the peer's event loop too.
func (c *connection) handleBusyNotice(frame *wire.Frame) {
	p := c.peer
	if p == nil || c.remote.handshake.Node != p.node.Name {
		return
	}
	stall := time.Duration(frame.BusyNotice.StallMs) * time.Millisecond
	if !c.isEstablished() && !reachability.IsHung(stall) {
		c.setup.helloTimer.Reset(helloTimeout)
	}
	switch {
	case c != p.control || p.IsSuspected() && !c.isEstablished():
	case reachability.IsHung(stall):
		p.prober.markSuspected(fmt.Errorf("its event loop has made no progress for %v", stall))
	default:
		p.monitor.RecordLoad(time.Duration(frame.BusyDelayMs) * time.Millisecond)
		p.monitor.RecordRoundTrip()
		if p.prober.isAwaited() {
			p.prober.awaitAfterNotice(stall)
		}
	}
}

// receiveFrame takes no entry from a process before its first hello is accepted. A later hello follows
// the entries of its frame, because they may hold the proposal of the cluster that it names.
func (c *connection) receiveFrame(frame *wire.Frame) {
	hasNewHello := frame.Hello != nil && frame.Number > c.received.number
	if hasNewHello && !c.isEstablished() {
		c.handleHello(frame)
		hasNewHello = false
	}
	if !c.isEstablished() {
		return
	}
	if err := cmp.Or(c.state.lazyStream.HandleUpdate(frame.LazyUpdate), c.state.revocationStream.HandleUpdate(frame.RevocationUpdate),
		c.state.stream.HandleUpdate(frame.ClusterUpdate)); err != nil {
		c.peer.stateRefusal, c.peer.stateRefusedAt = err, c.manager.env.Clock.Now()
		c.refuseConnection(err)
		return
	}
	if hasNewHello && !c.isClosed() {
		c.handleHello(frame)
	}
	if !c.isClosed() {
		c.handleHeader(frame)
		c.deliverAfterState(frame)
	}
}

func (c *connection) handleHeader(frame *wire.Frame) {
	m := c.manager
	if frame.Number <= c.received.number {
		return
	}
	p := c.peer
	if frame.Number > c.received.number+1 {
		p.losses.reportGap()
	}
	c.received.number, c.received.at, c.received.eventWait = frame.Number, m.env.Clock.Now(), m.env.Admission.GetEventWait()
	if !c.isBulk() {
		p.monitor.RecordLoad(time.Duration(frame.BusyDelayMs) * time.Millisecond)
	}
	if c.isBulk() && len(frame.Messages) > 0 && p.IsConnected() {
		c.acknowledgeOnControl()
	} else if frame.Ping || c.isBulk() && len(frame.Messages) > 0 {
		c.scheduleFrame()
	} else if frame.Awaited {
		c.scheduleAcknowledgement()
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
			if bulk.isBulk() && bulk.rank == acknowledgement.Rank && acknowledgement.Number >= bulk.sent.acknowledgedNumber {
				bulk.acknowledgeFrames(acknowledgement.Number, c.received.at)
			}
		}
	}
	if frame.Acknowledged > c.sent.acknowledgedNumber {
		c.handleAcknowledgement(frame)
	}
}

func (c *connection) handleAcknowledgement(frame *wire.Frame) {
	p, now := c.peer, c.manager.env.Clock.Now()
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
	sample := now - sentAt - hold - c.received.eventWait - time.Duration(frame.WaitMs)*time.Millisecond
	if !isTracked || c.isBulk() || hold > maxSampleHold || sample < 0 {
		return
	}
	if p.monitor.RecordSample(sample) {
		c.path.newSample, c.path.hasNewSample = sample, true
	}
	c.manager.uplink.meter.recordSample(c, sentAt, sample)
}

// deliverFrame runs the handler, which may close c at any point.
func (c *connection) deliverFrame(frame *wire.Frame) {
	m := c.manager
	p := c.peer
	m.local.runCallbacks()
	if !m.localBoot.admitFrame(frame) {
		return
	}
	if frame.Piggyback != nil && !c.isClosed() {
		m.handler.HandlePiggyback(p, frame.Piggyback)
	}
	if c.path.hasNewSample {
		c.path.hasNewSample = false
		m.handler.HandleRTT(p, c.path.newSample)
	}
	for index, message := range frame.Messages {
		if c.isClosed() {
			return
		}
		if rest := frame.Messages[index:]; index%prefetch.MaxBatchSize == 0 && len(rest) >= prefetch.MinBatchSize && m.PrefetchRecipients != nil {
			m.PrefetchRecipients(rest[:min(len(rest), prefetch.MaxBatchSize)])
		}
		c.receiveMessage(message)
	}
}
