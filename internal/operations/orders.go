package operations

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/signing"
)

var errOrderRefused = errors.New("the node has refused the command's signature")

// newDrainOrder returns an order that replaces every known one, also those for a site of which target is a node.
func (m *Manager) newDrainOrder(target *wire.Target, isDraining bool) *wire.ClusterEntry {
	order := &wire.ClusterEntry{Key: signing.DrainOrderPrefix + signing.FormatTarget(target.Site, target.Node), Value: []byte(signing.DrainCancelled)}
	if isDraining {
		order.Value = []byte(signing.DrainRequested)
	}
	for _, known := range m.Membership.ListEntries(signing.DrainOrderPrefix) {
		order.Version = max(order.Version, known.Version+1)
	}
	return order
}

// admitOrder reports whether a peer's request to drain or remove has the order that it needs. It stores the order of a drain,
// after which no peer can replay an earlier one.
func (m *Manager) admitOrder(request *wire.OperatorRequest) bool {
	order, self := request.Order, m.Env.Self
	if order == nil || !m.Links.Guard().IsSignedByOperator(order) {
		return order == nil && !m.Env.ClusterVersion.IsFinalized()
	}
	if request.Draining == nil {
		return order.Key == membership.NewRemovalEntry(request.Remove.Site, request.Remove.Node).Key
	}
	siteKey, nodeKey := signing.DrainOrderPrefix+signing.FormatTarget(self.Site, ""), signing.DrainOrderPrefix+signing.FormatTarget("", self.Name)
	// A drain that conflicts with another is withdrawn under its own order.
	if order.Key != siteKey && order.Key != nodeKey || *request.Draining && string(order.Value) != signing.DrainRequested ||
		order.Version < max(m.Membership.GetEntry(siteKey).GetVersion(), m.Membership.GetEntry(nodeKey).GetVersion()) {
		return false
	}
	m.Membership.MergeEntries(order)
	return true
}

// RevokeCertificates makes every node refuse the certificates of the named node, except those that keptCertificate spares. It returns
// when every reachable node does so. keptCertificate is empty or a result of signing.EncodeKeptCertificate.
func (m *Manager) RevokeCertificates(nodeName string, keptCertificate []byte, isForced bool, done func(error)) {
	key := signing.RevocationPrefix + nodeName
	switch err := errors.Join(m.CheckOwnAdmission(), m.Env.ClusterVersion.CheckFeature("revoking a certificate")); {
	case err != nil:
		done(err)
	case nodeName == m.Env.Self.Name && len(keptCertificate) == 0:
		done(fmt.Errorf("run the command at another node than %q, which you no longer trust", nodeName))
	case !isForced && !m.Links.HasStarted(nodeName):
		done(fmt.Errorf("the cluster has never had a node %q; if the name is right, add --force", nodeName))
	default:
		m.mergeOrders(done, &wire.ClusterEntry{Key: key, Version: m.Membership.GetEntry(key).GetVersion() + 1, Value: keptCertificate})
	}
}

// EndorseState has an operator sign the cluster state again. It also runs at a node that the others refuse, because that may be why they do.
func (m *Manager) EndorseState(done func(error)) {
	if m.Membership.ClusterID() == 0 {
		done(errors.New("this node has not joined a cluster yet: run the command at another node"))
		return
	}
	m.mergeOrders(done, m.Links.Guard().ListEndorsements()...)
}

func (m *Manager) mergeOrders(done func(error), unsigned ...*wire.ClusterEntry) {
	signed, err := m.Links.Guard().Approve(unsigned...)
	if err != nil {
		done(err)
		return
	}
	m.Membership.MergeEntries(signed...)
	m.spreadState(done)
}
