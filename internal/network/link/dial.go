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
		c.helloTimer = m.env.Clock.AfterFunc(helloGracePeriod+m.env.Admission.GetDelay(admission.Control), func() { m.closeConnection(c, errHelloTimeout) })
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
