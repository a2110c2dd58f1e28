package link

import (
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// refusalLinger is how long a refused connection stays open for the reason to arrive.
	refusalLinger      = 2 * time.Second
	refusalLogInterval = 5 * time.Second
)

// ExclusionError is a refusal that an entry of the cluster state demands, so that every node gives it.
// The refused node receives the entry, and stops reporting that it is ready.
type ExclusionError struct {
	Reason string
	Entry  *wire.ClusterEntry
	// isSuccessorRunning is set if Entry is a later boot of the refused node that has answered a probe.
	isSuccessorRunning bool
}

func (e *ExclusionError) Error() string { return e.Reason }

// remoteRefusalError is a refusal that the other end of a connection has sent.
type remoteRefusalError struct {
	nodeName, reason string
	detail           *wire.RefusalDetail
}

func (e *remoteRefusalError) Error() string {
	return fmt.Sprintf("node %q refused the connection: %s", e.nodeName, e.reason)
}

// refusalReporter tells the operator of the refusals in both directions.
type refusalReporter struct {
	env       *host.Environment
	nextLogAt time.Duration
	// lastReason is that of the last refusal of this node by a peer, which arrived at lastReceivedAt.
	lastReason     string
	lastReceivedAt time.Duration
}

func (c *connection) refuseConnection(reason error) {
	m := c.manager
	if c.isClosed() {
		return
	}
	if !errors.Is(reason, errInquiry) {
		m.refusals.logRefusal("refused a connection", c, reason.Error())
	}
	detail := &wire.RefusalDetail{
		ClusterId: m.clusterID, ClaimedClusterId: m.joiner.GetClaimedClusterID(),
		ReceiverIsMember: m.joiner.IsMemberSite(c.remote.handshake.Site) && m.HasStarted(c.remote.handshake.Node),
	}
	// An excluded node may have entries that the cluster never gets, so it sends none with a refusal.
	if exclusion, isExcluded := errors.AsType[*ExclusionError](reason); isExcluded && m.CheckOwnAdmission() == nil {
		detail.Entry, detail.SuccessorRunning = exclusion.Entry, exclusion.isSuccessorRunning
	}
	m.env.Network.Send(c.id, &wire.Frame{Refusal: reason.Error(), RefusalDetail: detail})
	m.env.Clock.AfterFunc(refusalLinger, func() { m.env.Network.Close(c.id) })
	c.removeRefusedConnection(reason)
}

func (c *connection) handleRefusal(frame *wire.Frame) {
	m := c.manager
	m.env.Network.Close(c.id)
	c.removeRefusedConnection(&remoteRefusalError{c.remote.handshake.Node, frame.Refusal, frame.RefusalDetail})
	if c.kind == kindInquiry && frame.RefusalDetail != nil {
		return
	}
	m.refusals.logRefusal("peer refused the connection", c, frame.Refusal)
	m.refusals.lastReason, m.refusals.lastReceivedAt = frame.Refusal, m.env.Clock.Now()
	switch detail, p := frame.RefusalDetail, m.peersByName[c.remote.handshake.Node]; {
	case detail == nil || m.validator.checkCertificate(c.remote.handshake) != nil || m.validator.checkNode(&wire.Node{Name: c.remote.handshake.Node, Site: c.remote.handshake.Site}) != nil:
	case detail.ClusterId == m.clusterID && detail.Entry != nil:
		m.localBoot.handleExclusion(m.state, m.guard, &ExclusionError{frame.Refusal, detail.Entry, detail.SuccessorRunning})
	case detail.ClusterId != 0 && m.clusterID == 0:
		m.joiner.HandleClusterContact(detail.ClusterId, false)
	case detail.ClusterId == 0 && c.peer == nil && p != nil:
		// A seed with an empty disk and a new address rejoins when this node dials it there by name.
		p.NoteAddress(c.address)
	}
}

func (c *connection) removeRefusedConnection(reason error) {
	if c.peer != nil && c == c.peer.control {
		c.peer.prober.markSuspected(reason)
	}
	c.removeConnection(reason)
	// Only the certificate says which node has answered.
	if p := c.manager.peersByName[c.remote.handshake.Node]; p != nil && c.kind != kindInquiry && !errors.Is(reason, errInquiry) {
		p.refusal, p.refusedAt = reason, c.manager.env.Clock.Now()
	}
}

// GetRefusal returns why a suspected peer that still answers dials has no connection, or nil.
func (p *Peer) GetRefusal() error {
	if !p.IsSuspected() || p.manager.env.Clock.Now()-p.refusedAt > exclusionLifetime {
		return nil
	}
	return p.refusal
}

// RecentRefusal returns the reason for which a peer has refused this node within maxAge, or "".
func (m *Manager) RecentRefusal(maxAge time.Duration) string {
	if m.env.Clock.Now()-m.refusals.lastReceivedAt > maxAge {
		return ""
	}
	return m.refusals.lastReason
}

func (r *refusalReporter) logRefusal(message string, c *connection, reason string) {
	if now := r.env.Clock.Now(); now >= r.nextLogAt {
		r.nextLogAt = now + refusalLogInterval
		r.env.Logger.Error(message, "peer", c.remote.handshake.Node, "reason", reason)
	}
}
