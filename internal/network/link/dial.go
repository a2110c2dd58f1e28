package link

import (
	"cmp"
	"errors"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	helloTimeout = 5 * time.Second
	// helloGracePeriod follows a dial's timeout, for the events that queued during a local pause.
	helloGracePeriod = 100 * time.Millisecond
	// silenceTimeout, plus some RTTs, ends a silent dial or connection. TCP's own backoff would
	// delay the recovery from a long partition by up to minutes.
	silenceTimeout = 1500 * time.Millisecond
	// maxSilenceTimeout leaves half of the 10 s of P5 for the next dial, the elections and the retries.
	maxSilenceTimeout = helloTimeout
	// preferredRank marks the connections that the node with the lesser name dialled. The other
	// bits of a rank are the dialler's connection ID, so a later dial outranks an earlier one.
	preferredRank = 1 << 63
)

var errHelloTimeout = errors.New("no handshake within the timeout")

// DialSeed connects to whichever node listens at address. That may be this node itself.
func (m *Manager) DialSeed(address string, done func(*Peer, error)) {
	c := m.newConnection(nil, address)
	c.seedDone = done
	m.startDial(c, helloTimeout)
}

func (m *Manager) finishSeedDial(c *connection, peer *Peer, err error) {
	if done := c.seedDone; done != nil {
		c.seedDone = nil
		m.deferCallback(func() { done(peer, err) })
	}
}

// finishSelfDial reports whether accepted is the other end of one of this node's own seed dials.
func (m *Manager) finishSelfDial(accepted *connection, hello *wire.Hello) bool {
	dialled := m.connections[host.ConnectionID(hello.Rank)]
	if dialled == nil || dialled.seedDone == nil {
		return false
	}
	m.finishSeedDial(dialled, m.self, nil)
	m.discardConnection(dialled, nil)
	m.discardConnection(accepted, nil)
	return true
}

func (m *Manager) registerConnection(c *connection, id host.ConnectionID, timeout time.Duration) *connection {
	c.id, c.helloNumber = id, 1
	c.helloTimer = m.env.Clock.AfterFunc(timeout, func() {
		c.helloTimer = m.env.Clock.AfterFunc(helloGracePeriod, func() { m.closeConnection(c, errHelloTimeout) })
	})
	m.connections[id] = c
	return c
}

func (m *Manager) startDial(c *connection, timeout time.Duration) {
	m.registerConnection(c, m.env.Network.Dial(c.address), timeout)
	c.rank = uint64(c.id)
	if c.peer != nil && m.env.Self.Name < c.peer.node.Name {
		c.rank |= preferredRank
	}
	m.scheduleFrame(c)
	m.statistics.DialCount++
}

func (p *Peer) addConnection(address string) *connection {
	c := p.manager.newConnection(p, address)
	p.connections = append(p.connections, c)
	return c
}

// ensureControl returns the control connection, or nil if the peer fails the admission check.
func (p *Peer) ensureControl() *connection {
	if p.control != nil {
		return p.control
	}
	p.dialledAt = p.manager.env.Clock.Now()
	if err := p.manager.admission(&wire.Node{Name: p.node.Name, Site: p.node.Site}); err != nil {
		p.failedDialCount++
		p.markSuspected(err)
		p.scheduleRedial()
		return nil
	}
	address := p.node.Address
	if p.failedDialCount%2 == 1 {
		address = cmp.Or(p.alternateAddress, address)
	}
	p.control = p.addConnection(address)
	p.manager.admitDial(p.control)
	return p.control
}

// ensureBulk returns the bulk connection, or nil without a control connection.
func (p *Peer) ensureBulk() *connection {
	if p.bulk != nil || p.control == nil {
		return p.bulk
	}
	// An older connection is not reused, because it has probably failed together with the last one.
	p.bulk = p.addConnection(cmp.Or(p.control.address, p.node.Address))
	p.manager.startDial(p.bulk, helloTimeout)
	p.bulk.isBulk = true
	// The hello must not wait for the transmission of a large first message.
	p.manager.sendFrame(p.bulk, nil)
	return p.bulk
}

func (p *Peer) computeDialTimeout() time.Duration {
	// Without an RTT, an occasional long attempt reaches a peer behind a very slow path.
	if _, isMeasured := p.RTT(); !isMeasured && p.failedDialCount%4 == 1 {
		return maxSilenceTimeout
	}
	return min(p.getSilenceTimeout()+10*p.manager.lag.Estimate(p.manager.env.Clock.Now()), maxSilenceTimeout)
}

func (p *Peer) getSilenceTimeout() time.Duration {
	return min(silenceTimeout+4*(p.rtt.UpperBound()+p.manager.QueueingDelay()), maxSilenceTimeout)
}

// setAddress takes the address of the peer's newest boot.
func (p *Peer) setAddress(address string) {
	if address != p.node.Address {
		p.node, p.alternateAddress = p.node.CloneVT(), ""
		p.node.Address = address
	}
}

// NoteAddress takes an address at which the peer may also be reachable, such as that of a seed.
func (p *Peer) NoteAddress(address string) {
	if address != "" && address != p.node.Address && address != p.alternateAddress {
		p.alternateAddress = address
		if p.health.isSuspected {
			p.demandRedial()
		}
	}
}

// adoptControl takes a newly established control connection into use, unless a better one exists.
func (p *Peer) adoptControl(c *connection, hello *wire.Hello) {
	if p.updateRemoteResetCount(hello) {
		p.discardAbandonedConnections(c)
	}
	// Switching now would let later messages overtake those that wait for this end's own dial.
	own := p.control
	if own != nil && !own.isEstablished && own.hasUnacknowledgedMessages() && !p.health.isSuspected && own.address == p.node.Address {
		return
	}
	p.selectControl()
	p.handleProgress()
}

// adoptBulk takes a new bulk connection into use if the present one is idle. The peer has dialled
// because it has none, so the present one has probably failed without notice.
func (p *Peer) adoptBulk(c *connection) {
	if p.bulk == nil || p.bulk.isEstablished && !p.bulk.hasUnacknowledgedMessages() {
		p.bulk = c
	}
}

// isPreferredTo gives both ends the same order. Seed dials lack preferredRank, so those of two ends can tie.
func (c *connection) isPreferredTo(other *connection) bool {
	if c.rank != other.rank {
		return c.rank > other.rank
	}
	isDialled := c.address != ""
	return isDialled == (c.peer.manager.env.Self.Name < c.peer.node.Name)
}

// selectControl switches to the established control connection of the highest rank, and reports
// whether there is one.
func (p *Peer) selectControl() bool {
	var best *connection
	for _, c := range p.connections {
		if c.isEstablished && !c.isBulk && (best == nil || c.isPreferredTo(best)) {
			best = c
		}
	}
	if best == nil {
		return false
	}
	if previous := p.control; previous != best {
		if previous != nil {
			p.startQueuedDial()
			p.manager.schedulePing(previous)
		}
		p.control = best
		p.announceState()
		p.awaitAcknowledgement()
	}
	if p.hasDiscarded {
		p.hasDiscarded = false
		p.resetLink()
	}
	return true
}
