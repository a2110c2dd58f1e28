package link

import (
	"errors"
	"slices"
)

// discardConnection closes c and leaves the consequences for its link to the caller.
func (m *Manager) discardConnection(c *connection, cause error) {
	m.env.Network.Close(c.id)
	m.unregisterConnection(c, cause)
}

func (m *Manager) closeConnection(c *connection, cause error) {
	if !c.isClosed {
		m.env.Network.Close(c.id)
		m.removeConnection(c, cause)
	}
}

func (m *Manager) unregisterConnection(c *connection, cause error) {
	c.isClosed, c.outbox, c.challenge = true, nil, nil
	c.helloTimer.Stop()
	m.endDial(c, dialUncounted, false)
	delete(m.connections, c.id)
	m.finishSeedDial(c, nil, cause)
	p := c.peer
	if p == nil {
		return
	}
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
	switch c {
	case p.control:
		p.control = nil
	case p.bulk:
		p.bulk = nil
	}
	if len(c.heldFrames) > 0 {
		// These frames were acknowledged, so the peer cannot know that they are lost.
		c.heldFrames = nil
		p.reportGap()
	}
}

// removeConnection handles the end of c: it fails calls, reports possible loss and redials.
func (m *Manager) removeConnection(c *connection, cause error) {
	p := c.peer
	wasControl := p != nil && c == p.control
	m.unregisterConnection(c, cause)
	switch {
	case wasControl:
		p.handleControlLoss(c, cause)
	case c.hasUnacknowledgedMessages():
		p.resetCalls(c)
		p.resetLink()
	}
}

func (p *Peer) handleControlLoss(c *connection, cause error) {
	isNeeded := p.watchCount > 0 || p.detector.IsRunning() || p.health != health{}
	p.detector.Stop()
	p.releaseChallengers()
	hasReplacement := p.selectControl()
	if c.isEstablished && !hasReplacement {
		// What ended the control connection has probably ended the bulk connections too.
		p.discardAbandonedConnections(nil)
	}
	if !c.isEstablished && !hasReplacement && !errors.Is(cause, errRestarted) {
		p.failedDialCount++
		if p.failedDialCount > 1 || p.alternateAddress == "" {
			p.markSuspected(cause)
		}
	}
	if c.isEstablished || c.hasUnacknowledgedMessages() {
		p.failAllCalls(ErrReset)
		p.resetLink()
	}
	if p.health.isSuspected {
		p.scheduleRedial()
	} else if isNeeded {
		p.ensureControl()
	}
}

// discardAbandonedConnections closes the established connections other than kept, after a reset.
func (p *Peer) discardAbandonedConnections(kept *connection) {
	for _, c := range slices.Clone(p.connections) {
		// A bulk connection that was dialled together with kept may be established before it.
		if !c.isEstablished || c == kept || kept != nil && c.isBulk && c.openedAt >= kept.handshake.StartedAt {
			continue
		}
		p.hasDiscarded = p.hasDiscarded || c.hasUnacknowledgedMessages()
		p.resetCalls(c)
		p.manager.discardConnection(c, ErrReset)
	}
}
