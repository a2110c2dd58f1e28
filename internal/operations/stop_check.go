package operations

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// StopSelection names the nodes that are to stop together.
type StopSelection struct{ Nodes, Sites, FailureDomains []string }

// CheckStop reports whether every split keeps its quorum while all selected nodes are down.
func (m *Manager) CheckStop(selection StopSelection, done func(*wire.StopCheck, error)) {
	if !m.hasCompleteView() {
		done(nil, fmt.Errorf("node %q is still joining, so it may not know all selected nodes: ask another node", m.Env.Self.Name))
		return
	}
	startedAt := m.Env.Clock.Now()
	m.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		m.collectSites(startedAt, slices.Concat(reached, unreachable), true, func(collected *collection) {
			m.auditHomeShards(collected, true, func(audit *auditResult) {
				audit.addToStatus(collected.status)
				done(checkStop(selection, collected.status, collected.dependencies))
			})
		})
	})
}

// checkStop needs only what each node reports about its own stop, which release 0.3.0 does too. If each selected node can stop
// alone, and none counts on another of them, then no group loses a voter that its quorum was counted with.
//
// A node that does not report may be serving behind a partition. It can stop only if every split has a quorum without it.
func checkStop(selection StopSelection, status *wire.ClusterStatus, dependencies []*wire.StopDependency) (*wire.StopCheck, error) {
	selected, err := selection.selectNodes(status.Nodes)
	if err != nil {
		return nil, err
	}
	check, spaceHint := &wire.StopCheck{}, ""
	if index := slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.State == StateFull && selected[node.Name] == nil }); index >= 0 {
		spaceHint = fmt.Sprintf(", which may be because node %q is full", status.Nodes[index].Name)
	}
	for _, node := range status.Nodes {
		if node.CensusLate {
			// It may count on any selected node that has not reported.
			check.Reasons = append(check.Reasons, fmt.Sprintf("node %q was too busy to count its splits in time", node.Name))
		}
		if selected[node.Name] == nil {
			continue
		}
		check.Nodes = append(check.Nodes, node.Name)
		switch isReachable := node.State != StateUnreachable; {
		case isReachable && !node.SafeToStop && !node.CensusLate:
			check.Reasons = append(check.Reasons, fmt.Sprintf("a split needs node %q for its quorum%s", node.Name, spaceHint))
		case !isReachable && status.UnavailableSplits > 0:
			check.Reasons = append(check.Reasons, fmt.Sprintf(
				"node %q did not report, and %d splits have no quorum among the nodes that did", node.Name, status.UnavailableSplits))
		}
	}
	for _, dependency := range dependencies {
		for _, name := range dependency.VoterNodes {
			switch voter := selected[name]; {
			case voter != nil && selected[dependency.Node] != nil:
				check.Reasons = append(check.Reasons, fmt.Sprintf("nodes %q and %q have voters of the same split",
					min(dependency.Node, name), max(dependency.Node, name)))
			case voter.GetState() == StateUnreachable:
				check.Reasons = append(check.Reasons, fmt.Sprintf("node %q did not report, but serves with node %q", name, dependency.Node))
			}
		}
	}
	slices.Sort(check.Reasons)
	check.Reasons = slices.Compact(check.Reasons)
	check.SafeToStop, check.Reasons = len(check.Reasons) == 0, check.Reasons[:min(len(check.Reasons), maxNamedNodes)]
	return check, nil
}

// selectNodes returns the selected nodes by name. It refuses a name that selects none, because a typo must not look safe.
func (s StopSelection) selectNodes(nodes []*wire.NodeStatus) (map[string]*wire.NodeStatus, error) {
	selected := map[string]*wire.NodeStatus{}
	for _, kind := range []struct {
		description string
		names       []string
		getName     func(*wire.NodeStatus) string
	}{
		{"node", s.Nodes, (*wire.NodeStatus).GetName},
		{"site", s.Sites, (*wire.NodeStatus).GetSite},
		{"failure domain", s.FailureDomains, (*wire.NodeStatus).GetFailureDomain},
	} {
		for _, name := range kind.names {
			isFound := false
			for _, node := range nodes {
				if kind.getName(node) == name {
					selected[node.Name], isFound = node, true
				}
			}
			if !isFound {
				return nil, fmt.Errorf("the cluster has no %s %q", kind.description, name)
			}
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("name at least one node, site or failure domain")
	}
	return selected, nil
}
