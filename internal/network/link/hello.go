package link

import (
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// WireVersion is the version of the protocol between nodes. Other versions are refused, so a change that
// rolls through a running cluster needs a version.Cluster instead.
const WireVersion = 3

func (c *connection) buildHello() *wire.Hello {
	m := c.manager
	hello := &wire.Hello{
		WireVersion: WireVersion, Node: m.env.Self, BootId: m.env.BootID, ClusterId: m.clusterID,
		Bulk: c.isBulk(), Rank: c.rank, Dialled: c.address != "", DiskStalled: m.disk.IsStalled(), Recovering: m.self.boot.isRecovering,
		StateVersion: m.self.boot.stateVersion, StartCount: m.localBoot.bootEntry.Version, Inquiry: c.kind == kindInquiry,
		DomainPredatesUpgrade: m.joiner.HasUpgradedDomain(), Stopping: m.self.boot.isStopping, DiskPressure: uint32(m.self.diskPressure),
		MinClusterVersion: uint32(version.MinCluster), MaxClusterVersion: uint32(m.env.GetMaxClusterVersion()),
		UnixMilliseconds: m.env.Clock.WallTime().UnixMilli(),
	}
	if c.sent.acknowledgedNumber == 0 {
		hello.BootSignature = m.localBoot.bootEntry.Signature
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

func (c *connection) handleHello(frame *wire.Frame) {
	m := c.manager
	hello := frame.Hello
	if !hello.Dialled && c.address == "" && hello.WireVersion == WireVersion {
		// These are late events of a dial that this node has already closed.
		c.discardConnection(nil)
		return
	}
	if hello.BootId == m.env.BootID && hello.Node.GetName() == m.env.Self.Name && m.finishSelfDial(c, hello) {
		return
	}
	if err := m.validator.checkHello(c, hello); err != nil {
		c.refuseConnection(err)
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
	p.diskPressure = host.DiskPressure(min(hello.DiskPressure, uint32(host.PressureCritical)))
	p.setDiskStalled(hello.DiskStalled)
}

func (p *Peer) setDiskStalled(isStalled bool) {
	if isStalled && !p.monitor.IsDiskStalled() {
		p.calls.failCalls(ErrDiskStalled, func(call *Call) bool { return call.needsDisk })
	}
	p.monitor.SetDiskStalled(isStalled)
}
