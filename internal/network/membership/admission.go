package membership

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
)

// checkAdmission returns the reason for which links refuse node, or nil.
func (m *Membership) checkAdmission(node *wire.Node) error {
	if m.IsLost(node) {
		return fmt.Errorf("node %q of site %q was removed from the cluster, and a removed name cannot be used again", node.Name, node.Site)
	}
	return m.checkFailureDomain(node)
}

// checkFailureDomain refuses a node whose failure domain differs from that of another live node of
// its site. Only a live node counts, so that a misconfigured node that was seen first cannot lock
// the others out after it has been stopped.
func (m *Membership) checkFailureDomain(node *wire.Node) error {
	site := m.overlay.PeekSite(node.Site)
	if site == nil || site.FailureDomain() == node.FailureDomain {
		return nil
	}
	for _, other := range site.Nodes() {
		if other.Node.Name == node.Name {
			if m.ClusterID() == 0 {
				continue
			}
			return fmt.Errorf("node %q changed its failure_domain from %q to %q; restore the old value, or add the site under a new name",
				node.Name, site.FailureDomain(), node.FailureDomain)
		}
		if peer := m.links.GetPeer(other.Node); !peer.IsSuspected() {
			m.env.Clock.AfterFunc(0, peer.Probe)
			return fmt.Errorf("node %q has failure_domain %q, but node %q of the same site %q has failure_domain %q",
				node.Name, node.FailureDomain, other.Node.Name, node.Site, site.FailureDomain())
		}
	}
	return nil
}
