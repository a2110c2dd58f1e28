package link

import (
	"errors"
	"slices"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// discardConnection closes c and leaves the consequences for its link to the caller.
func (m *Manager) discardConnection(c *connection, cause error) {
	m.env.Network.Close(c.id)
	m.unregisterConnection(c, cause)
}

func (m *Manager) closeConnection(c *connection, cause error) {
	if !c.isClosed() {
		m.env.Network.Close(c.id)
		m.removeConnection(c, cause)
	}
}

func (m *Manager) unregisterConnection(c *connection, cause error) {
	c.advancePhase(phaseClosed)
	c.outbox, c.duplicateCheck = nil, nil
	c.helloTimer.Stop()
	m.endDial(c, dialUncounted, false)
	delete(m.connections, c.id)
	m.finishSeedDial(c, nil, cause)
	p := c.peer
	if p == nil {
		return
	}
	p.connections.all = slices.DeleteFunc(p.connections.all, func(other *connection) bool { return other == c })
	for class := range admission.ClassCount {
		p.dropPayload(c, class)
	}
	switch c {
	case p.control:
		p.control = nil
	case p.bulk.connection:
		p.bulk.handleConnectionLoss()
	}
	if c.isBulk() {
		m.env.Admission.Release(admission.Control, c.unacknowledgedBytes)
		c.unacknowledged, c.unacknowledgedBytes = nil, 0
	}
	if len(c.heldFrames) > 0 {
		// These frames were acknowledged, so the peer cannot know that they are lost.
		c.heldFrames = nil
		p.losses.reportGap()
	}
}

// removeConnection handles the end of c: it fails calls, reports possible loss and redials.
func (m *Manager) removeConnection(c *connection, cause error) {
	p := c.peer
	wasControl, wasEstablished := p != nil && c == p.control, c.isEstablished()
	m.unregisterConnection(c, cause)
	switch {
	case wasControl:
		p.refusal = nil
		if errors.Is(cause, host.ErrTLSRejected) {
			// The process at the peer's address is not authenticated, but may be the peer.
			p.refusal, p.refusedAt = cause, m.env.Clock.Now()
		}
		p.connections.handleControlLoss(c, wasEstablished, cause)
	case c.hasUnacknowledgedMessages():
		p.calls.resetCalls(c)
		p.losses.resetLink()
	}
}
