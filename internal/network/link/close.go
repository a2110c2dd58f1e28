package link

import (
	"errors"
	"slices"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// discardConnection closes c and leaves the consequences for its link to the caller.
func (c *connection) discardConnection(cause error) {
	c.manager.env.Network.Close(c.id)
	c.unregisterConnection(cause)
}

func (c *connection) closeConnection(cause error) {
	if !c.isClosed() {
		c.manager.env.Network.Close(c.id)
		c.removeConnection(cause)
	}
}

func (c *connection) unregisterConnection(cause error) {
	m := c.manager
	wasEstablished := c.isEstablished()
	c.enterPhase(phaseClosed)
	c.next.messages, c.setup.duplicateCheck = nil, nil
	c.setup.helloTimer.Stop()
	m.dials.endDial(c, dialUncounted, false)
	delete(m.connections, c.id)
	c.finishSeedDial(nil, cause)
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
		p.bulk.handleConnectionLoss(wasEstablished)
	}
	if c.isBulk() {
		m.env.Admission.Release(admission.Control, c.sent.unacknowledgedBytes)
		c.sent.unacknowledged, c.sent.unacknowledgedBytes = nil, 0
	}
	if len(c.state.heldFrames)+len(c.background.messages) > 0 {
		// These frames were acknowledged, so the peer cannot know that they are lost.
		c.state.heldFrames, c.background.messages = nil, nil
		p.losses.reportGap()
	}
}

// removeConnection handles the end of c: it fails calls, reports possible loss and redials.
func (c *connection) removeConnection(cause error) {
	p := c.peer
	wasControl, wasEstablished := p != nil && c == p.control, c.isEstablished()
	c.unregisterConnection(cause)
	switch {
	case wasControl:
		p.refusal = nil
		if errors.Is(cause, host.ErrTLSRejected) {
			// The process at the peer's address is not authenticated, but may be the peer.
			p.refusal, p.refusedAt = cause, c.manager.env.Clock.Now()
		}
		p.connections.handleControlLoss(c, wasEstablished, cause)
	case c.hasUnacknowledgedMessages():
		p.calls.resetCalls(c)
		p.losses.resetLink()
	}
}
