package link

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// WireVersion is the version of the protocol between nodes. Other versions are refused.
const WireVersion = 2

func (m *Manager) buildHello(c *connection) *wire.Hello {
	hello := &wire.Hello{
		WireVersion: WireVersion, Node: m.env.Self, BootId: m.env.BootID, ClusterId: m.clusterID,
		Bulk: c.isBulk, Rank: c.rank, Dialled: c.address != "", DiskStalled: m.disk.IsStalled(), Recovering: m.self.isRecovering,
		StateVersion: m.self.stateVersion, StartCount: m.standing.bootEntry.Version, Inquiry: c.isInquiry,
	}
	if p := c.peer; p != nil {
		hello.ReceiverName = p.node.Name
		hello.ReceiverIsMember = m.joiner.IsMemberSite(p.node.Site)
		hello.ReceiverBootId = p.bootID
		hello.ResetCount = p.resetCount
		hello.GapCount = p.gapCount
	}
	return hello
}

func (m *Manager) handleHello(c *connection, frame *wire.Frame) {
	hello := frame.Hello
	if !hello.Dialled && c.address == "" && hello.WireVersion == WireVersion {
		// These are late events of a dial that this node has already closed.
		m.discardConnection(c, nil)
		return
	}
	if hello.BootId == m.env.BootID && hello.Node.GetName() == m.env.Self.Name && m.finishSelfDial(c, hello) {
		return
	}
	if err := m.checkHello(c, hello); err != nil {
		m.refuseConnection(c, err)
		return
	}
	if c.peer == nil {
		c.peer = m.peersByName[hello.Node.Name]
		if c.peer == nil {
			c.peer = m.GetPeer(hello.Node)
		}
		c.peer.connections = append(c.peer.connections, c)
		c.isBulk, c.rank = hello.Bulk, hello.Rank
	}
	if c.isEstablished {
		c.peer.applyState(c, hello)
	} else if c.peer.admitBoot(c, frame) {
		c.peer.establishConnection(c, hello)
	}
}

func (m *Manager) checkHello(c *connection, hello *wire.Hello) error {
	name, site := hello.Node.GetName(), hello.Node.GetSite()
	switch {
	case hello.WireVersion != WireVersion:
		return fmt.Errorf("node %q has wire version %d, but node %q has %d", name, hello.WireVersion, m.env.Self.Name, WireVersion)
	case name == "" || hello.BootId == 0:
		return errors.New("hello has no node name or no boot ID")
	case name != c.handshake.Node || site != c.handshake.Site:
		return fmt.Errorf("node %q of site %q has a certificate for node %q of site %q", name, site, c.handshake.Node, c.handshake.Site)
	case hello.ReceiverName != "" && hello.ReceiverName != m.env.Self.Name:
		return fmt.Errorf("the address of node %q now belongs to node %q", hello.ReceiverName, m.env.Self.Name)
	case c.peer != nil && name != c.peer.node.Name:
		return fmt.Errorf("the address of node %q now belongs to node %q", c.peer.node.Name, name)
	case hello.Inquiry:
		return errInquiry
	case name == m.env.Self.Name:
		return newDuplicateNameError(m.env.Self)
	}
	if err := m.checkCluster(c, hello); err != nil {
		return err
	}
	return m.admission(hello.Node)
}

func (p *Peer) establishConnection(c *connection, hello *wire.Hello) {
	m := p.manager
	if hello.Node.Address != p.node.Address || hello.Node.Site != p.node.Site || hello.Node.FailureDomain != p.node.FailureDomain {
		p.node = hello.Node
	}
	p.failedDialCount = 0
	p.NoteAddress(c.address)
	c.isEstablished, c.progressAt = true, m.env.Clock.Now()
	c.helloTimer.Stop()
	m.endDial(c, dialUncounted, true)
	if c.address == "" {
		// This sends the hello, and the answer gives this end its first RTT sample.
		m.schedulePing(c)
	}
	if c.isBulk {
		p.adoptBulk(c)
	} else {
		p.adoptControl(c, hello)
	}
	p.applyState(c, hello)
	m.finishSeedDial(c, p, nil)
}

func (p *Peer) applyState(c *connection, hello *wire.Hello) {
	if c.isBulk {
		return
	}
	hasNewGap := hello.ReceiverBootId == p.manager.env.BootID && hello.GapCount > p.remoteGapCount
	if hasNewGap {
		p.remoteGapCount = hello.GapCount
	}
	if p.updateRemoteResetCount(hello) || hasNewGap {
		p.failAllCalls(ErrReset)
	}
	if hello.StateVersion < p.stateVersion {
		return
	}
	p.stateVersion = hello.StateVersion
	p.isRecovering = hello.Recovering
	next := p.health
	next.isDiskStalled = hello.DiskStalled
	p.setHealth(next)
}

// updateRemoteResetCount reports whether hello announces a new reset, and tells the handler if so.
func (p *Peer) updateRemoteResetCount(hello *wire.Hello) bool {
	if hello.ResetCount <= p.remoteResetCount {
		return false
	}
	p.remoteResetCount = hello.ResetCount
	p.notifyReset()
	return true
}

func (m *Manager) recheckPeers() {
	for _, p := range m.peers {
		if !slices.ContainsFunc(p.connections, func(c *connection) bool { return c.isEstablished }) {
			continue
		}
		if err := m.admission(p.node); err != nil {
			for _, c := range slices.Clone(p.connections) {
				m.refuseConnection(c, err)
			}
		}
	}
}
