package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

const replacementSitePrefix = "new"

// nodeRemovals holds the faults that take a node out of the cluster.
var nodeRemovals = []weighted[fault]{
	{2, fault{"graceful_removal", (*injector).removeGracefully}},
	{2, fault{"destroy", (*injector).destroyNodes}},
	{1, runningRemovedFault},
}

// removal is an operator's decision to remove a node or a site.
type removal struct {
	target *wire.Target
	nodes  []*world.Node
}

// removeGracefully drains targets, and removes and destroys them once they have no replica. A heal
// before that cancels the drain.
func (n *injector) removeGracefully(targets []*world.Node) func() {
	n.addReplacements(targets)
	cancelDrain, isCancelled := drainFault.inject(n, targets), false
	isUndrained := func(node *world.Node) bool {
		return !node.IsRunning() || getFabric(node).Engine().Statistics().StoredReplicas > 0
	}
	var poll func()
	poll = func() {
		if !isCancelled && (slices.ContainsFunc(targets, isUndrained) || !n.removeNodes(targets, operations.RemoveDrained)) {
			n.AfterFunc(n.DrawDuration(0, time.Second), poll)
		}
	}
	n.AfterFunc(pollInterval, poll)
	return func() {
		isCancelled = true
		cancelDrain()
	}
}

// destroyNodes destroys targets. The operator declares them lost soon, or at the end of the round.
func (n *injector) destroyNodes(targets []*world.Node) func() {
	operator := n.drawOperator(targets)
	if !n.canRemoveNodes(targets, operator) {
		return nil
	}
	for _, planned := range n.planRemovals(targets) {
		n.destroyMachines(planned.nodes)
		n.scheduleFault(n.drawLogUniform(10*time.Millisecond, 30*time.Second), func() {
			if operator := n.drawOperator(nil); n.canRemoveNodes(planned.nodes, operator) {
				n.runRemoval(planned, operator, operations.RemoveLost)
			}
		})
	}
	return func() {}
}

// declareRunningNodesLost is an operator's mistake. The targets run until the fault ends.
func (n *injector) declareRunningNodesLost(targets []*world.Node) func() {
	if !n.removeNodes(targets, operations.RemoveForced) {
		return nil
	}
	return func() { n.destroyMachines(targets) }
}

// removeNodes reports whether the fault bound allows the removal of targets, which it then starts.
func (n *injector) removeNodes(targets []*world.Node, mode operations.RemovalMode) bool {
	operator := n.drawOperator(targets)
	if !n.canRemoveNodes(targets, operator) {
		return false
	}
	for _, planned := range n.planRemovals(targets) {
		n.runRemoval(planned, operator, mode)
	}
	return true
}

func (n *injector) canRemoveNodes(targets []*world.Node, operator *world.Node) bool {
	if operator == nil {
		return false
	}
	planned := invariant.Losses{}
	for _, node := range targets {
		planned[node.Self.Name] = operator.Disk.Synced()
	}
	return n.monitor.IsWithinFaultBound(planned)
}

// planRemovals decides to remove targets one by one, or by their sites where no other node is left there.
func (n *injector) planRemovals(targets []*world.Node) (planned []*removal) {
	n.addReplacements(targets)
	remaining, removesSites := n.listRemainingNodes(targets), n.DrawBool(0.5)
	for _, node := range n.listMachines(targets) {
		if n.machines[node.Index].isRemoved {
			continue
		}
		isAtSite := func(other *world.Node) bool { return other.Self.Site == node.Self.Site }
		next := &removal{&wire.Target{Site: node.Self.Site, Node: node.Self.Name}, n.listMachines([]*world.Node{node})}
		if removesSites && !slices.ContainsFunc(remaining, isAtSite) {
			next = &removal{&wire.Target{Site: node.Self.Site}, n.listNodes(isAtSite)}
			n.counters["removal.site"]++
		}
		for _, removed := range next.nodes {
			n.machines[removed.Index].isRemoved = true
		}
		planned = append(planned, next)
	}
	n.removals = append(n.removals, planned...)
	n.repairSeeds()
	return planned
}

// runRemoval runs `bivane node remove` or `bivane site remove` at operator.
func (n *injector) runRemoval(planned *removal, operator *world.Node, mode operations.RemovalMode) {
	operator = n.preferMember(operator)
	n.tracef("FAULT %s removes %v as %s", operator, summary{planned.target}, mode)
	for _, node := range n.Nodes() {
		if operations.MatchesTarget(planned.target, node.Self.Site, node.Self.Name) {
			n.monitor.NoteDeclaredLost(node, operator)
		}
	}
	operator.Do(func() {
		getFabric(operator).Operations().Remove(planned.target, mode, func(err error) {
			n.tracef("FAULT the removal of %v ends with error %v", summary{planned.target}, err)
			if err != nil {
				return
			}
			n.counters["removal."+string(mode)]++
			if mode == operations.RemoveDrained {
				n.scheduleFault(n.DrawDuration(0, time.Second), func() { n.destroyMachines(planned.nodes) })
			}
		})
	})
}

// completeRemovals stops the removed nodes, and forces their removal.
func (n *injector) completeRemovals() {
	for _, planned := range n.removals {
		n.destroyMachines(planned.nodes)
	}
	for _, planned := range n.removals {
		n.forceRemoval(planned)
	}
}

// forceRemoval repeats the command until a node has recorded it. Its node may restart before that.
func (n *injector) forceRemoval(planned *removal) {
	hasRecorded := func(node *world.Node) bool {
		// An earlier command may have removed only some nodes of a site.
		return node.IsRunning() && !slices.ContainsFunc(planned.nodes, func(removed *world.Node) bool {
			return !getFabric(node).Membership().IsLost(removed.Self)
		})
	}
	if len(n.listNodes(hasRecorded)) > 0 {
		return
	}
	if operator := n.drawOperator(nil); operator != nil {
		n.runRemoval(planned, operator, operations.RemoveForced)
		n.checkFaultBound()
	}
	n.scheduleFault(time.Second, func() { n.forceRemoval(planned) })
}

// destroyMachines destroys nodes and their clones.
func (c *cluster) destroyMachines(nodes []*world.Node) {
	for _, node := range c.listMachines(nodes) {
		c.destroyNode(node)
	}
}

// listRemainingNodes returns the nodes that stay in the cluster if leaving are removed too.
func (c *cluster) listRemainingNodes(leaving []*world.Node) []*world.Node {
	leaving = c.listMachines(leaving)
	return c.listNodes(func(node *world.Node) bool {
		return !c.machines[node.Index].isRemoved && !slices.Contains(leaving, node)
	})
}

// drawOperator returns a running node that stays in the cluster, or nil.
func (c *cluster) drawOperator(leaving []*world.Node) *world.Node {
	running := slices.DeleteFunc(c.listRemainingNodes(leaving), func(node *world.Node) bool { return !node.IsRunning() })
	if len(running) == 0 {
		return nil
	}
	return drawOne(c, running...)
}

func (c *cluster) countFailureDomains(nodes []*world.Node) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[c.FailureDomains[node.Self.Site]] = true
	}
	return len(domains)
}

// addReplacements adds new sites beside those of leaving, until enough failure domains remain.
func (c *cluster) addReplacements(leaving []*world.Node) {
	for _, node := range leaving {
		remaining := c.listRemainingNodes(leaving)
		count := c.countFailureDomains(remaining)
		if count < c.config.fabric.ReplicaCount && count < c.countFailureDomains(append(remaining, node)) || c.lacksLabelledDomain(remaining, node) {
			site := fmt.Sprint(replacementSitePrefix, len(c.Nodes()), "-")
			c.AddSite(site, c.GetSiteIndex(node))
			replacement := c.startNode(site+"1", site)
			c.tracef("FAULT %s replaces %s", replacement, node)
		}
	}
}

// preferMember replaces a node that has no cluster, and so refuses a removal, as an operator would.
func (c *cluster) preferMember(operator *world.Node) *world.Node {
	isMember := func(node *world.Node) bool {
		return node.IsRunning() && !c.machines[node.Index].isRemoved && getFabric(node).Membership().ClusterID() != 0
	}
	if members := c.listNodes(isMember); len(members) > 0 && operator.IsRunning() && getFabric(operator).Membership().ClusterID() == 0 {
		return members[0]
	}
	return operator
}

// declareLost records the removal of each of lost at a random running node.
func (c *cluster) declareLost(lost ...*world.Node) {
	for _, node := range lost {
		operator := c.preferMember(drawOne(c, c.listNodes((*world.Node).IsRunning)...))
		c.monitor.NoteDeclaredLost(node, operator)
		operator.Do(func() { getFabric(operator).Membership().DeclareLost(node.Self.Site, node.Self.Name, nil) })
	}
}
