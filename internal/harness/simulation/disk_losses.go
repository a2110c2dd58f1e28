package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// diskLosses holds the faults that lose synced data, or that make a node's answers worthless.
var diskLosses = []weighted[fault]{
	{6, fault{"rollback", (*injector).rollBackDisks}},
	{2, fault{"wipe", (*injector).wipeDisks}},
	{2, fault{"repeated_disk_loss", (*injector).loseDisksRepeatedly}},
	{3, cloneFault},
	{4, fault{"damaged_block", (*injector).damageBlocks}},
}

func (n *injector) copyDisks() {
	images := map[string]world.Image{}
	for _, node := range n.listAllNodes() {
		images[node.Self.Name] = node.Disk.CopyImage()
	}
	n.images = append(n.images, images)
}

// drawImages returns the copies from one time, which is often the last.
func (n *injector) drawImages() map[string]world.Image {
	return drawOne(n.cluster, n.images[len(n.images)-1], drawOne(n.cluster, n.images...))
}

func (n *injector) wipeDisks(targets []*world.Node) func() { return n.replaceDisks(targets, nil) }

// rollBackDisks restores copies from one time, or from a different time for each of targets.
func (n *injector) rollBackDisks(targets []*world.Node) func() {
	images, isSimultaneous := map[string]world.Image{}, n.DrawBool(0.7)
	var source map[string]world.Image
	for _, node := range targets {
		if source == nil || !isSimultaneous {
			source = n.drawImages()
		}
		if image, found := source[node.Self.Name]; found {
			images[node.Self.Name] = image
		}
	}
	return n.replaceDisks(targets, images)
}

// replaceDisks stops targets and gives each the image with its name, or else an empty disk.
func (n *injector) replaceDisks(targets []*world.Node, images map[string]world.Image) func() {
	planned := invariant.Losses{}
	for _, node := range targets {
		planned[node.Self.Name] = nil
	}
	for name, image := range images {
		planned[name] = image.Contents()
	}
	if !n.monitor.IsWithinFaultBound(planned) {
		return nil
	}
	return onEachNode(func(node *world.Node) {
		if image, found := images[node.Self.Name]; found {
			n.rollBackDisk(node, image)
		} else {
			n.wipeDisk(node)
		}
	}, (*world.Node).Start)(n, targets)
}

// loseDisksRepeatedly wipes targets, and later wipes them again or restores any of their copies.
func (n *injector) loseDisksRepeatedly(targets []*world.Node) func() {
	for range 1 + n.Random.IntN(3) {
		n.scheduleOnTarget(n.drawLogUniform(50*time.Millisecond, 5*time.Second), func(*world.Node) {
			loss := fault{"another_disk_loss", drawOne(n.cluster, (*injector).wipeDisks, (*injector).rollBackDisks, (*injector).rollBackDisks)}
			remaining := n.listNodes(func(node *world.Node) bool { return slices.Contains(targets, node) })
			n.healAfter(n.drawLogUniform(time.Millisecond, time.Second), n.injectFault(loss, remaining))
		})
	}
	n.copyDisks()
	return n.wipeDisks(targets)
}

// startClones does what a hypervisor does with machines that it believes dead: it starts present or
// old copies of their disks elsewhere. The originals, which were paused or fine, run too. The heal
// destroys one machine of each pair.
func (n *injector) startClones(targets []*world.Node) func() {
	n.copyDisks()
	planned, images := invariant.Losses{}, n.drawImages()
	for _, node := range targets {
		image, found := images[node.Self.Name]
		if !found {
			return nil
		}
		planned[node.Self.Name] = image.Contents()
	}
	if len(n.listMachines(targets)) > len(planned) || !n.monitor.IsWithinFaultBound(planned) {
		return nil
	}
	if n.DrawBool(0.8) {
		n.healAfter(n.drawLogUniform(300*time.Millisecond, 20*time.Second), n.injectFault(pauseFault, targets))
	}
	var duplicates []*world.Node
	for _, original := range targets {
		clone := n.cloneNode(original)
		clone.Disk.RollBack(images[original.Self.Name])
		clone.Start()
		duplicates = append(duplicates, drawOne(n.cluster, original, clone))
	}
	destroyDuplicates := onEachNode(func(*world.Node) {}, n.destroyNode)(n, duplicates)
	return func() {
		destroyDuplicates()
		n.repairSeeds()
	}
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
	c.tracef("FAULT %s is destroyed", node)
	node.CutPower()
	c.wipeDisk(node)
	c.monitor.NoteDestruction(node)
	c.machines[node.Index].isDestroyed = true
}
