package link

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// WireVersion is the version of the protocol between nodes. Other versions are refused, so a change that
// rolls through a running cluster needs a version.Cluster instead.
const WireVersion = 3

func (m *Manager) buildHello(c *connection) *wire.Hello {
	hello := &wire.Hello{
		WireVersion: WireVersion, Node: m.env.Self, BootId: m.env.BootID, ClusterId: m.clusterID,
		Bulk: c.isBulk(), Rank: c.rank, Dialled: c.address != "", DiskStalled: m.disk.IsStalled(), Recovering: m.self.boot.isRecovering,
		StateVersion: m.self.boot.stateVersion, StartCount: m.localBoot.bootEntry.Version, Inquiry: c.kind == kindInquiry,
		DomainPredatesUpgrade: m.joiner.HasUpgradedDomain(), Stopping: m.self.boot.isStopping,
		MinClusterVersion: uint32(version.MinCluster), MaxClusterVersion: uint32(m.env.GetMaxClusterVersion()),
	}
	if p := c.peer; p != nil {
		hello.ReceiverName = p.node.Name
		hello.ReceiverIsMember = m.joiner.IsMemberSite(p.node.Site)
		hello.ReceiverBootId = p.boot.id
		hello.ResetCount = p.losses.resetCount
		hello.GapCount = p.losses.gapCount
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
		c.peer.connections.all = append(c.peer.connections.all, c)
		c.rank = hello.Rank
		if hello.Bulk {
			c.kind = kindBulk
		}
	}
	if c.isEstablished() {
		c.peer.applyState(c, hello)
	} else if c.peer.boot.admitBoot(c, frame) {
		c.peer.connections.establishConnection(c, hello)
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
	if err := m.checkVersionRange(c, hello); err != nil {
		return err
	}
	if err := m.checkSite(hello.Node); err != nil {
		return err
	}
	if hello.DomainPredatesUpgrade {
		m.joiner.HandleUpgradedDomain(hello.Node)
	}
	return m.admission(hello.Node)
}

func (p *Peer) applyState(c *connection, hello *wire.Hello) {
	if c.isBulk() {
		return
	}
	hasNewGap := hello.ReceiverBootId == p.manager.env.BootID && hello.GapCount > p.losses.remoteGapCount
	if hasNewGap {
		p.losses.remoteGapCount = hello.GapCount
	}
	if p.losses.updateRemoteResetCount(hello) || hasNewGap {
		p.calls.failAllCalls(ErrReset)
	}
	if hello.StateVersion < p.boot.stateVersion {
		return
	}
	p.boot.stateVersion = hello.StateVersion
	p.boot.isRecovering, p.boot.isStopping = hello.Recovering, hello.Stopping
	p.setDiskStalled(hello.DiskStalled)
}

func (p *Peer) setDiskStalled(isStalled bool) {
	if isStalled && !p.monitor.IsDiskStalled() {
		p.calls.failCalls(ErrDiskStalled, func(call *Call) bool { return call.needsDisk })
	}
	p.monitor.SetDiskStalled(isStalled)
}

func (m *Manager) recheckPeers() {
	for _, p := range m.peers {
		if !slices.ContainsFunc(p.connections.all, func(c *connection) bool { return c.isEstablished() }) {
			continue
		}
		refusal := m.admission(p.node)
		for _, c := range slices.Clone(p.connections.all) {
			if refusal != nil {
				m.refuseConnection(c, refusal)
			} else if err := m.checkClusterVersion(c); err != nil && c.isEstablished() {
				m.refuseConnection(c, err)
			}
		}
	}
}
