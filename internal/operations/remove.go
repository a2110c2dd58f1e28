package operations

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
)

// RemovalMode selects what Remove verifies first.
type RemovalMode string

// The removal modes.
const (
	// RemoveDrained requires that each node of the target is draining and has no replica.
	RemoveDrained RemovalMode = "drained"
	// RemoveLost requires that this node reaches a majority of the sites, and that none of them reaches the target.
	RemoveLost RemovalMode = "lost"
	// RemoveForced verifies nothing, not even that the name exists.
	RemoveForced RemovalMode = "forced"
)

// Remove takes target out of the cluster permanently. Removing a removed name succeeds.
func (m *Manager) Remove(target *wire.Target, mode RemovalMode, done func(error)) {
	isRemoved := m.Membership.IsLost(&wire.Node{Site: target.Site, Name: target.Node})
	if err := m.CheckOwnAdmission(); err != nil && !isRemoved {
		done(err)
		return
	}
	if mode == RemoveForced || isRemoved {
		m.declareLost(target, done)
		return
	}
	viewError := m.checkCompleteView(target)
	m.resolveTarget(target, func(selected selection) {
		// Without a majority, a partition looks exactly like the loss of the other sites.
		if reachedCount := len(selected.reachedSites); mode == RemoveLost && 2*reachedCount <= selected.siteCount {
			done(fmt.Errorf("this node reaches only %d of %d sites, so it may be the one that is cut off: run the command at another site, "+
				"or use --lost --force if %s is gone", reachedCount, selected.siteCount, DescribeTarget(target)))
			return
		}
		if viewError != nil {
			if mode == RemoveLost && len(selected.reachedSites) == 1 {
				viewError = fmt.Errorf("%w; if no other site is left and the name is right, use --lost --force", viewError)
			}
			done(viewError)
			return
		}
		if selected.site == nil {
			done(fmt.Errorf("no reachable node knows %s; if the name is right, use --lost --force", DescribeTarget(target)))
			return
		}
		if err := m.checkRemainingDomains(selected); err != nil && mode == RemoveDrained {
			done(err)
			return
		}
		m.querySite(selected.site, &wire.StatusQuery{WholeSite: true}, func(status *wire.SiteStatus) {
			if err := checkAllRemovable(target, status, mode); err != nil {
				done(err)
				return
			}
			m.declareLostUnlessReached(selected, status, done)
		})
	})
}

// declareLostUnlessReached first has every reachable site query the nodes that are unreachable in status,
// because one broken link must not make a running node removable.
func (m *Manager) declareLostUnlessReached(selected selection, status *wire.SiteStatus, done func(error)) {
	unreachable := slices.DeleteFunc(slices.Clone(selected.nodes), func(node *overlay.Node) bool {
		return findNode(status, node.Node.Name).GetState() != StateUnreachable
	})
	m.queryThroughSites(selected.reachedSites, unreachable, func(relayed *wire.SiteStatus) {
		if refusal := checkAllRemovable(selected.target, relayed, RemoveLost); refusal != nil {
			done(refusal)
		} else {
			m.declareLost(selected.target, done)
		}
	})
}

func checkAllRemovable(target *wire.Target, status *wire.SiteStatus, mode RemovalMode) error {
	for _, node := range status.Nodes {
		if err := checkRemovable(node, mode); err != nil && MatchesTarget(target, node.Site, node.Name) {
			return err
		}
	}
	return nil
}

// CheckOwnAdmission refuses a command at a node that can neither reach the cluster nor learn its state.
func (m *Manager) CheckOwnAdmission() error {
	if err := m.Membership.CheckOwnAdmission(); err != nil {
		return fmt.Errorf("run the command at another node, because the cluster refuses this one: %w", err)
	}
	return nil
}

func checkRemovable(node *wire.NodeStatus, mode RemovalMode) error {
	switch isReachable := node.State != StateUnreachable; {
	case node.Refusal != "":
		return fmt.Errorf("node %q is running, but has no connection: %s; correct that, stop the node, or add --force", node.Name, node.Refusal)
	case isReachable && node.Draining && node.Replicas == 0 && node.QueuedConnections > 0:
		return fmt.Errorf("node %q has the only copy of the y-websocket updates of %d connections; --lost --force discards them", node.Name, node.QueuedConnections)
	case isReachable && node.Replicas == 0 && node.HasSpooledObjects:
		return fmt.Errorf("node %q has changes of deleted documents that the archive lacks: repair the archive; --lost --force discards them", node.Name)
	case isReachable && node.Draining && node.Replicas == 0, !isReachable && mode == RemoveLost:
		return nil
	case mode == RemoveLost:
		return fmt.Errorf("node %q is running and has %d replicas: remove it without --lost, which moves them first, or add --force",
			node.Name, node.Replicas)
	case node.UnregisteredReplicas > 0 && node.Replicas == node.UnregisteredReplicas:
		return fmt.Errorf("node %q has %d replicas that it has set aside after a revival: save and erase them with `bivane salvage FILE --discard`",
			node.Name, node.Replicas)
	default:
		return fmt.Errorf("node %q is not drained: it is %s and has reported %d replicas", node.Name, node.State, node.Replicas)
	}
}

// declareLost records the removal here and, if one answers, in another failure domain, so that it
// outlives this node. It needs no quorum.
func (m *Manager) declareLost(target *wire.Target, done func(error)) {
	removal := membership.NewRemovalEntry(target.Site, target.Node)
	order, err := m.Links.Guard().ApproveOrder(removal)
	if err != nil {
		done(err)
		return
	}
	m.Env.Logger.Warn("an operator removed a name from the cluster", "removed_site", target.Site, "removed_node", target.Node)
	declareLocally := func(*wire.Message, error) {
		m.Membership.MergeRemoval(cmp.Or(order, removal), func() { done(nil) })
	}
	sites := m.Overlay.NearestSites()
	index := slices.IndexFunc(sites, func(site *overlay.Site) bool {
		return site.Name() != target.Site && site.FailureDomain() != m.Env.Self.FailureDomain && site.CanHost(overlay.Constraints{})
	})
	if index < 0 {
		declareLocally(nil, nil)
		return
	}
	callPeer(m.Overlay.HostPeer(sites[index], 0, overlay.Constraints{}), &wire.OperatorRequest{Remove: target, Order: order}, commandTimeout, declareLocally)
}
