package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/signing"
)

// stateRefusalDuration is how long the hellos of a peer are refused after its cluster state was. Each accepted one would end both nodes' backoff.
const stateRefusalDuration = 5 * time.Second

// peerValidator decides which nodes may have a connection to this one. bootTracker then decides which of their processes.
type peerValidator struct {
	manager *Manager
	// checkNode is the argument of SetAdmission.
	checkNode func(*wire.Node) error
}

// SetAdmission refuses every node for which check returns an error, on open connections too. Before a
// dial, check receives only the name and the site.
func (m *Manager) SetAdmission(check func(*wire.Node) error) {
	m.validator.checkNode = check
	m.validator.recheckPeers()
}

// CheckMember returns why the node of handshake may have no connection that is not a link, or nil.
func (m *Manager) CheckMember(handshake host.Handshake) error {
	if !m.HasStarted(handshake.Node) {
		return fmt.Errorf("node %q is not known in this cluster", handshake.Node)
	}
	return cmp.Or(m.validator.checkCertificate(handshake), m.validator.checkNode(&wire.Node{Name: handshake.Node, Site: handshake.Site}))
}

func (v *peerValidator) checkHello(c *connection, hello *wire.Hello) error {
	m := v.manager
	name, site := hello.Node.GetName(), hello.Node.GetSite()
	switch {
	case hello.WireVersion != WireVersion:
		return fmt.Errorf("node %q has wire version %d, but node %q has %d", name, hello.WireVersion, m.env.Self.Name, WireVersion)
	case name == "" || hello.BootId == 0:
		return errors.New("hello has no node name or no boot ID")
	case name != c.remote.handshake.Node || site != c.remote.handshake.Site:
		return fmt.Errorf("node %q of site %q has a certificate for node %q of site %q", name, site, c.remote.handshake.Node, c.remote.handshake.Site)
	case hello.ReceiverName != "" && hello.ReceiverName != m.env.Self.Name:
		return fmt.Errorf("the address of node %q now belongs to node %q", hello.ReceiverName, m.env.Self.Name)
	case c.peer != nil && name != c.peer.node.Name:
		return fmt.Errorf("the address of node %q now belongs to node %q", c.peer.node.Name, name)
	case hello.Inquiry:
		return errInquiry
	case name == m.env.Self.Name:
		return newDuplicateNameError(m.env.Self)
	}
	if err := v.checkCluster(c, hello); err != nil {
		return err
	}
	if err := v.checkVersionRange(c, hello); err != nil {
		return err
	}
	if err := cmp.Or(v.checkSite(hello.Node), v.checkCertificate(c.remote.handshake)); err != nil {
		return err
	}
	if p := m.peersByName[name]; p != nil && m.env.Clock.Now() < p.stateRefusedAt+stateRefusalDuration && p.stateRefusal != nil {
		return p.stateRefusal
	}
	if hello.DomainPredatesUpgrade {
		m.joiner.HandleUpgradedDomain(hello.Node)
	}
	return v.checkNode(hello.Node)
}

func (v *peerValidator) checkCluster(c *connection, hello *wire.Hello) error {
	m := v.manager
	if m.clusterID == 0 && hello.ClusterId != 0 {
		m.joiner.HandleClusterContact(hello.ClusterId, hello.ReceiverIsMember)
	}
	if hello.ClusterId == m.clusterID || hello.ClusterId == 0 && c.remote.predatesCluster {
		return nil
	}
	return fmt.Errorf("node %q belongs to %s, but node %q belongs to %s",
		hello.Node.Name, describeCluster(hello.ClusterId), m.env.Self.Name, describeCluster(m.clusterID))
}

func describeCluster(clusterID uint64) string {
	if clusterID == 0 {
		return "no cluster yet"
	}
	return fmt.Sprintf("cluster %016x", clusterID)
}

// checkVersionRange refuses a node that has no cluster version in common with this one.
func (v *peerValidator) checkVersionRange(c *connection, hello *wire.Hello) error {
	if own := v.manager.env.GetMaxClusterVersion(); version.Cluster(hello.MinClusterVersion) > own {
		return fmt.Errorf("node %q needs cluster version %d, but node %q supports at most %d: upgrade through each release in turn",
			hello.Node.Name, hello.MinClusterVersion, v.manager.env.Self.Name, own)
	}
	c.remote.maxClusterVersion = cmp.Or(version.Cluster(hello.MaxClusterVersion), version.MinCluster)
	return v.checkClusterVersion(c)
}

// checkClusterVersion refuses the node of c if its build cannot read what this node may send.
func (v *peerValidator) checkClusterVersion(c *connection) error {
	m := v.manager
	if current := m.env.ClusterVersion.GetCluster(); c.remote.maxClusterVersion < current {
		return &ExclusionError{Entry: m.state.GetEntry(signing.FormatVersionKey(m.clusterID)), Reason: fmt.Sprintf(
			"the cluster has version %d, but the build of node %q supports at most %d: upgrade that node", current, c.remote.handshake.Node, c.remote.maxClusterVersion)}
	}
	return nil
}

// checkCertificate refuses a certificate that an operator has revoked.
func (v *peerValidator) checkCertificate(handshake host.Handshake) error {
	if entry := v.manager.state.GetEntry(signing.RevocationPrefix + handshake.Node); signing.IsRevoked(handshake.Certificate, entry) {
		return &ExclusionError{Entry: entry, Reason: fmt.Sprintf("the certificate of node %q was revoked", handshake.Node)}
	}
	return nil
}

// checkSite binds a name to its site, because configurations and routing tables place the node there.
func (v *peerValidator) checkSite(node *wire.Node) error {
	site := node.Site
	if entry := v.manager.getBootEntry(node.Name); entry != nil {
		_, site, _ = decodeBootEntry(entry)
	} else if p := v.manager.peersByName[node.Name]; p != nil {
		site = p.node.Site
	}
	if site != node.Site {
		return fmt.Errorf("node %q changed its site from %q to %q; give it a new name", node.Name, site, node.Site)
	}
	return nil
}

func (v *peerValidator) recheckPeers() {
	for _, p := range v.manager.peers {
		if !slices.ContainsFunc(p.connections.all, func(c *connection) bool { return c.isEstablished() }) {
			continue
		}
		refusal := v.checkNode(p.node)
		for _, c := range slices.Clone(p.connections.all) {
			if refusal != nil {
				c.refuseConnection(refusal)
			} else if err := cmp.Or(v.checkClusterVersion(c), v.checkCertificate(c.remote.handshake)); err != nil && c.isEstablished() {
				c.refuseConnection(err)
			}
		}
	}
}
