package operations

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	commandTimeout = 5 * time.Second
	// A drain that conflicts with another command is tried again after a random delay.
	maxDrainConflictCount = 3
	minDrainRetryDelay    = 2 * time.Second
)

// DescribeTarget returns `site "NAME"` or `node "NAME"`.
func DescribeTarget(target *wire.Target) string {
	if target.Node != "" {
		return fmt.Sprintf("node %q", target.Node)
	}
	return fmt.Sprintf("site %q", target.Site)
}

// MatchesTarget reports whether target covers the node with the given site and name.
func MatchesTarget(target *wire.Target, site, node string) bool {
	return target.Node == node || target.Node == "" && target.Site == site
}

// selection is a target, resolved against a crawl of the ring.
type selection struct {
	// target has its site set, unless site is nil.
	target *wire.Target
	// site is nil if no node remembers the target.
	site  *overlay.Site
	nodes []*overlay.Node
	// remainingDomainCount is the number of failure domains that keep a node that is not draining.
	remainingDomainCount int
	// reachedSites includes the local site.
	reachedSites []*overlay.Site
	// siteCount includes the unreachable sites.
	siteCount int
}

func (m *Manager) resolveTarget(target *wire.Target, done func(selection)) {
	m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		selected := selection{target: target, reachedSites: reached, siteCount: len(reached) + len(unreachable)}
		sites := slices.Concat(reached, unreachable)
		for _, site := range sites {
			for _, node := range site.Nodes() {
				if MatchesTarget(target, site.Name(), node.Node.Name) {
					selected.target = &wire.Target{Site: site.Name(), Node: target.Node}
					selected.site, selected.nodes = site, append(selected.nodes, node)
				}
			}
		}
		selected.remainingDomainCount = countDomains(sites, func(node *overlay.Node) bool {
			return !node.Draining && !slices.Contains(selected.nodes, node)
		})
		done(selected)
	})
}

// countDomains returns the number of failure domains with a node that isCounted accepts.
func countDomains(sites []*overlay.Site, isCounted func(*overlay.Node) bool) int {
	domains := map[string]bool{}
	for _, site := range sites {
		if slices.ContainsFunc(site.Nodes(), isCounted) {
			domains[site.FailureDomain()] = true
		}
	}
	return len(domains)
}

func (m *Manager) checkRemainingDomains(selected selection) error {
	if voterCount := m.Repairer.GetVoterTarget(); selected.remainingDomainCount < voterCount {
		return fmt.Errorf("without %s the cluster would have %d failure domains, and each document needs %d: add a site first",
			DescribeTarget(selected.target), selected.remainingDomainCount, voterCount)
	}
	return nil
}

// SetDraining durably starts or cancels the drain of each node of target, and returns target with its
// site filled in. A draining node takes no new replica, and repair moves its replicas away.
func (m *Manager) SetDraining(target *wire.Target, isDraining bool, done func(*wire.Target, error)) {
	if err := cmp.Or(m.CheckOwnAdmission(), m.checkCompleteView(target)); err != nil {
		done(target, err)
		return
	}
	order, err := m.Links.Guard().ApproveOrder(m.newDrainOrder(target, isDraining))
	if err != nil {
		done(target, err)
		return
	}
	m.attemptDrainCommand(target, order, isDraining, 0, done)
}

// hasCompleteView reports whether a crawl from this node finds every site and node of its cluster.
func (m *Manager) hasCompleteView() bool {
	return m.Membership.ClusterID() != 0 && m.Overlay.IsJoined()
}

func (m *Manager) checkCompleteView(target *wire.Target) error {
	if m.hasCompleteView() {
		return nil
	}
	return fmt.Errorf("this node is still joining, so it may not know all of %s: repeat the command, or run it at another node", DescribeTarget(target))
}

func (m *Manager) attemptDrainCommand(target *wire.Target, order *wire.ClusterEntry, isDraining bool, conflictCount int, done func(*wire.Target, error)) {
	m.resolveTarget(target, func(selected selection) {
		finish := func(err error) { done(selected.target, err) }
		switch refusal := m.checkRemainingDomains(selected); {
		case selected.site == nil:
			done(nil, fmt.Errorf("the cluster has no %s", DescribeTarget(target)))
		case !isDraining:
			m.sendDrainingFlag(selected.nodes, order, false, finish)
		case refusal != nil:
			done(nil, refusal)
		default:
			m.startDrain(selected, order, finish, func(conflict error) {
				if conflictCount == maxDrainConflictCount {
					done(nil, conflict)
					return
				}
				// Both commands may have withdrawn, and the first to try again wins.
				delay := m.Env.DrawBackoff(minDrainRetryDelay, commandTimeout, conflictCount, 1)
				m.Env.Clock.AfterFunc(delay, func() { m.attemptDrainCommand(target, order, true, conflictCount+1, done) })
			})
		}
	})
}

// startDrain sets the flags and then repeats the check, so at least one of two concurrent commands sees the
// other. One that finds too few failure domains left withdraws its change, and calls handleConflict, not done.
func (m *Manager) startDrain(selected selection, order *wire.ClusterEntry, done, handleConflict func(error)) {
	changedNodes := slices.DeleteFunc(slices.Clone(selected.nodes), func(node *overlay.Node) bool { return node.Draining })
	m.sendDrainingFlag(selected.nodes, order, true, func(err error) {
		m.resolveTarget(selected.target, func(verified selection) {
			if conflict := m.checkRemainingDomains(verified); conflict != nil {
				m.sendDrainingFlag(changedNodes, order, false, func(error) { handleConflict(conflict) })
			} else {
				done(err)
			}
		})
	})
}

func (m *Manager) sendDrainingFlag(nodes []*overlay.Node, order *wire.ClusterEntry, isDraining bool, done func(error)) {
	var failedNames []string
	host.RunForEach(nodes, func(node *overlay.Node, finish func()) {
		request := &wire.OperatorRequest{Draining: &isDraining, Order: order, DrainVersion: m.Membership.GetEntry(drainKeyPrefix + node.Node.Name).GetVersion()}
		callPeer(m.Links.GetPeer(node.Node), request, commandTimeout, func(reply *wire.Message, err error) {
			if wire.CheckOutcome(reply, err) != nil {
				failedNames = append(failedNames, node.Node.Name)
			}
			finish()
		})
	}, func() {
		if len(failedNames) == 0 {
			done(nil)
			return
		}
		slices.Sort(failedNames)
		done(fmt.Errorf("%d of %d nodes applied the change, and %q did not answer or refused its signature: "+
			"repeat the command when they run, or use remove --lost if they are gone permanently",
			len(nodes)-len(failedNames), len(nodes), failedNames))
	})
}
