package link

import (
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// connectionSet holds the connections of a link. It selects the control connection, and replaces a failed one.
type connectionSet struct {
	peer *Peer
	// all has every connection that is not closed, including those on which only the other end sends.
	all []*connection
}

func (s *connectionSet) establishConnection(c *connection, hello *wire.Hello) {
	p := s.peer
	m := p.manager
	if hello.Node.Address != p.node.Address || hello.Node.Site != p.node.Site || hello.Node.FailureDomain != p.node.FailureDomain {
		p.node = hello.Node
	}
	p.dialler.failedDialCount = 0
	p.NoteAddress(c.address)
	c.enterPhase(phaseEstablished)
	c.sent.progressAt = m.env.Clock.Now()
	c.setup.helloTimer.Stop()
	m.dials.endDial(c, dialUncounted, true)
	if c.address == "" {
		// This sends the hello, and the answer gives this end its first RTT sample.
		c.schedulePing()
	}
	if c.isBulk() {
		p.bulk.adoptConnection(c)
	} else {
		s.adoptControl(c, hello)
	}
	p.applyState(c, hello)
	c.finishSeedDial(p, nil)
	if m.OnHello != nil {
		m.OnHello(hello)
	}
}

// adoptControl takes a newly established control connection into use, unless a better one exists.
func (s *connectionSet) adoptControl(c *connection, hello *wire.Hello) {
	p := s.peer
	if p.losses.updateRemoteResetCount(hello) {
		s.discardAbandoned(c)
	}
	// Switching now would let later messages overtake those that wait for this end's own dial.
	own := p.control
	if own != nil && !own.isEstablished() && own.hasUnacknowledgedMessages() && !p.IsSuspected() && own.address == p.node.Address {
		return
	}
	s.selectControl()
	p.prober.handleRoundTrip()
}

// selectControl switches to the established control connection of the highest rank, and reports
// whether there is one.
func (s *connectionSet) selectControl() bool {
	p := s.peer
	var best *connection
	for _, c := range s.all {
		if c.isEstablished() && !c.isBulk() && (best == nil || c.isPreferredTo(best)) {
			best = c
		}
	}
	if best == nil {
		return false
	}
	if previous := p.control; previous != best {
		if previous != nil {
			p.dialler.startQueuedDial()
			previous.schedulePing()
		}
		p.control = best
		p.announceState()
		p.prober.awaitAcknowledgement()
	}
	p.losses.reportDiscarded()
	return true
}

func (s *connectionSet) handleControlLoss(c *connection, wasEstablished bool, cause error) {
	p := s.peer
	isNeeded := p.watchCount > 0 || p.monitor.Detector.IsRunning() || p.prober.needsUpdate()
	p.monitor.Detector.Stop()
	p.boot.retryHeldConnections()
	hasReplacement := s.selectControl()
	if wasEstablished && !hasReplacement {
		// What ended the control connection has probably ended the bulk connections too.
		s.discardAbandoned(nil)
	}
	if !wasEstablished && !hasReplacement && !errors.Is(cause, errRestarted) {
		p.dialler.failedDialCount++
		if p.dialler.failedDialCount > 1 || p.dialler.alternateAddress == "" {
			p.prober.markSuspected(cause)
		}
	}
	if wasEstablished || c.hasUnacknowledgedMessages() {
		p.calls.failAllCalls(ErrReset)
		p.losses.resetLink()
	}
	if p.IsSuspected() {
		p.dialler.scheduleRedial()
	} else if isNeeded {
		p.dialler.ensureControl()
	}
}

// discardAbandoned closes the established connections other than kept, after a reset.
func (s *connectionSet) discardAbandoned(kept *connection) {
	p := s.peer
	for _, c := range slices.Clone(s.all) {
		// A bulk connection that was dialled together with kept may be established before it.
		if !c.isEstablished() || c == kept || kept != nil && c.isBulk() && c.remote.openedAt >= kept.remote.handshake.StartedAt {
			continue
		}
		p.losses.hasDiscarded = p.losses.hasDiscarded || c.hasUnacknowledgedMessages()
		p.calls.resetCalls(c)
		c.discardConnection(ErrReset)
	}
}

func (s *connectionSet) closeExpired(now time.Duration) {
	for _, c := range s.all {
		if err := s.checkExpiry(c, now); err != nil {
			c.closeConnection(err)
			return
		}
	}
}

func (s *connectionSet) checkExpiry(c *connection, now time.Duration) error {
	p := s.peer
	switch {
	case !c.isEstablished():
	case c == p.control && p.IsSuspected():
		// On a slow link the suspicion itself has taken seconds, which count toward the limit.
		if elapsed := now - p.monitor.GetSuspicionTime(); elapsed > p.prober.getSilenceTimeout() ||
			elapsed > timeouts.ConnectionSilence && p.monitor.Detector.GetSilenceDuration() > timeouts.MaxConnectionSilence {
			return errSilent
		}
	case c.isBulk() && c.hasUnacknowledgedMessages():
		if len(c.sent.unacknowledged) > 0 && now-max(c.sent.unacknowledged[0].sentAt, c.sent.progressAt) > bulkTimeout+p.monitor.RTT.UpperBound()+p.GetDelay() {
			return errSilent
		}
	case !c.isBulk() && c != p.control:
		if now-c.sent.progressAt > standbyTimeout {
			return errIdle
		}
	case now-max(c.sent.progressAt, c.received.at) > idleTimeout && !p.prober.isAwaited() && !c.hasUnacknowledgedMessages():
		return errIdle
	}
	return nil
}

// isPreferredTo gives both ends the same order. Seed dials lack preferredRank, so those of two ends can tie.
func (c *connection) isPreferredTo(other *connection) bool {
	if c.rank != other.rank {
		return c.rank > other.rank
	}
	isDialled := c.address != ""
	return isDialled == (c.manager.env.Self.Name < c.peer.node.Name)
}
