package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// diskLosses holds the faults that lose synced data, each repeated by its relative frequency.
var diskLosses = []fault{
	{"wipe", (*injector).wipeDisks}, {"wipe", (*injector).wipeDisks},
	{"rollback", (*injector).rollBackDisks}, {"rollback", (*injector).rollBackDisks}, {"rollback", (*injector).rollBackDisks},
	{"destroy", (*injector).destroyNodes}, {"declared_lost_while_running", (*injector).declareRunningNodesLost},
	{"repeated_disk_loss", (*injector).loseDisksRepeatedly}, {"repeated_disk_loss", (*injector).loseDisksRepeatedly},
}

func (n *injector) copyDisks() {
	for _, node := range n.listAllNodes() {
		n.images[node] = append(n.images[node], node.Disk.CopyImage())
	}
}

func (n *injector) wipeDisks(targets []*world.Node) func() {
	return onEachNode(n.wipeDisk, (*world.Node).Start)(n, targets)
}

func (n *injector) rollBackDisks(targets []*world.Node) func() {
	return onEachNode(func(node *world.Node) {
		images := n.images[node]
		n.rollBackDisk(node, drawOne(n.cluster, images[len(images)-1], drawOne(n.cluster, images...)))
	}, (*world.Node).Start)(n, targets)
}

// loseDisksRepeatedly wipes targets, and later wipes them again or restores any of their copies.
func (n *injector) loseDisksRepeatedly(targets []*world.Node) func() {
	for range 1 + n.Random.IntN(3) {
		n.scheduleOnTarget(n.drawLogUniform(50*time.Millisecond, 5*time.Second), func(*world.Node) {
			n.tracef("FAULT another disk loss %v", targets)
			start := drawOne(n.cluster, n.wipeDisks, n.rollBackDisks, n.rollBackDisks)(targets)
			n.healAfter(n.drawLogUniform(time.Millisecond, time.Second), start)
		})
	}
	n.copyDisks()
	return n.wipeDisks(targets)
}

// canLoseNodes reports whether the cluster has enough seeds and failure domains without targets.
func (n *injector) canLoseNodes(targets []*world.Node) bool {
	domains, seedCount := map[string]bool{}, 0
	for _, node := range n.listNodes(func(node *world.Node) bool { return !slices.Contains(targets, node) }) {
		domains[node.Self.FailureDomain] = true
		if slices.Contains(n.config.fabric.Overlay.Seeds, node.Self.Address) {
			seedCount++
		}
	}
	return len(domains) >= n.config.fabric.ReplicaCount && seedCount >= 2
}

// declareRunningNodesLost is an operator's mistake. The targets run until the fault ends.
func (n *injector) declareRunningNodesLost(targets []*world.Node) func() {
	if !n.canLoseNodes(targets) || len(n.listNodes((*world.Node).IsRunning)) == 0 {
		return n.wipeDisks(targets)
	}
	n.declareLost(targets...)
	return func() { n.destroyNodes(targets) }
}

func (n *injector) destroyNodes(targets []*world.Node) func() {
	if !n.canLoseNodes(targets) {
		return n.wipeDisks(targets)
	}
	n.destroyed = targets
	return onEachNode(n.destroyNode, nil)(n, targets)
}

func (c *cluster) wipeDisk(node *world.Node) {
	c.monitor.NoteDiskLoss(node)
	node.Disk.Wipe()
}

func (c *cluster) rollBackDisk(node *world.Node, image world.Image) {
	c.monitor.NoteDiskLoss(node)
	node.Disk.RollBack(image)
}

func (c *cluster) destroyNode(node *world.Node) {
	node.CutPower()
	c.wipeDisk(node)
	c.machines[node.Index].isDestroyed = true
}

// declareLost runs `bivane node remove --lost` for each of lost, at a random running node.
func (c *cluster) declareLost(lost ...*world.Node) {
	for _, node := range lost {
		c.monitor.NoteDeclaredLost(node)
		operator := drawOne(c, c.listNodes((*world.Node).IsRunning)...)
		operator.Do(func() { getFabric(operator).Membership().DeclareLost(node.Self.Site, node.Self.Name, nil) })
	}
}
