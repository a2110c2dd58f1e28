package operations

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

const commandTimeout = 5 * time.Second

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
}

func (m *Manager) resolveTarget(target *wire.Target, done func(selection)) {
	m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		selected, remainingDomains := selection{target: target}, map[string]bool{}
		for _, site := range append(reached, unreachable...) {
			for _, node := range site.Nodes() {
				if MatchesTarget(target, site.Name(), node.Node.Name) {
					selected.target = &wire.Target{Site: site.Name(), Node: target.Node}
					selected.site, selected.nodes = site, append(selected.nodes, node)
				} else if !node.Draining {
					remainingDomains[site.FailureDomain()] = true
				}
			}
		}
		selected.remainingDomainCount = len(remainingDomains)
		done(selected)
	})
}

// SetDraining durably sets the draining flag of each node of target, and returns target with its
// site filled in. A draining node takes no new replica, and repair moves its replicas away.
func (m *Manager) SetDraining(target *wire.Target, isDraining bool, done func(*wire.Target, error)) {
	m.resolveTarget(target, func(selected selection) {
		switch {
		case selected.site == nil:
			done(nil, fmt.Errorf("the cluster has no %s", DescribeTarget(target)))
		case isDraining && selected.remainingDomainCount < m.ReplicaCount:
			done(nil, fmt.Errorf("without %s the cluster would have %d failure domains, and each document needs %d: add a site first",
				DescribeTarget(target), selected.remainingDomainCount, m.ReplicaCount))
		default:
			m.sendDrainingFlag(selected.nodes, isDraining, func(err error) { done(selected.target, err) })
		}
	})
}

func (m *Manager) sendDrainingFlag(nodes []*overlay.Node, isDraining bool, done func(error)) {
	var failedNames []string
	host.RunForEach(nodes, func(node *overlay.Node, finish func()) {
		callPeer(m.Links.GetPeer(node.Node), &wire.OperatorRequest{Draining: &isDraining}, commandTimeout, func(_ *wire.Message, err error) {
			if err != nil {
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
		done(fmt.Errorf("%d of %d nodes applied the change, and %q did not answer: "+
			"repeat the command when they run, or use remove --lost if they are gone for good",
			len(nodes)-len(failedNames), len(nodes), failedNames))
	})
}
