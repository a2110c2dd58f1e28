package link

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	helloTimeout = timeouts.MaxConnectionSilence
	// helloGracePeriod follows a dial's timeout, for the events that queued during a local pause.
	helloGracePeriod = 100 * time.Millisecond
	// preferredRank marks the connections that the node with the lesser name dialled. The other
	// bits of a rank are the dialler's connection ID, so a later dial outranks an earlier one.
	preferredRank = 1 << 63
)

var errHelloTimeout = errors.New("no handshake within the timeout")

// DialSeed connects to whichever node listens at address. That may be this node itself.
func (m *Manager) DialSeed(address string, done func(*Peer, error)) {
	c := m.newConnection(nil, address)
	c.setup.seedDone = done
	c.startDial(helloTimeout)
}

func (c *connection) finishSeedDial(peer *Peer, err error) {
	if done := c.setup.seedDone; done != nil {
		c.setup.seedDone = nil
		c.manager.local.deferCallback(func() { done(peer, err) })
	}
}

// finishSelfDial reports whether accepted is the other end of one of this node's own seed dials.
func (m *Manager) finishSelfDial(accepted *connection, hello *wire.Hello) bool {
	dialled := m.connections[host.ConnectionID(hello.Rank)]
	if dialled == nil || dialled.setup.seedDone == nil {
		return false
	}
	dialled.finishSeedDial(m.self, nil)
	dialled.discardConnection(nil)
	accepted.discardConnection(nil)
	return true
}

func (c *connection) registerConnection(id host.ConnectionID, timeout time.Duration) {
	m := c.manager
	c.enterPhase(phaseConnecting)
	c.id, c.sent.helloNumber = id, 1
	c.setup.helloTimer = m.env.Clock.AfterFunc(timeout, func() {
		c.setup.helloTimer = m.env.Clock.AfterFunc(helloGracePeriod+m.env.Admission.GetDelay(admission.Control), func() { c.closeConnection(errHelloTimeout) })
	})
	m.connections[id] = c
}

func (c *connection) startDial(timeout time.Duration) {
	m := c.manager
	dial := m.env.Network.Dial
	if c.peer == nil {
		dial = m.env.Network.DialAny
	}
	c.registerConnection(dial(c.address), timeout)
	c.rank = uint64(c.id)
	if c.peer != nil && m.env.Self.Name < c.peer.node.Name {
		c.rank |= preferredRank
	}
	c.scheduleFrame()
	m.statistics.DialCount++
}
