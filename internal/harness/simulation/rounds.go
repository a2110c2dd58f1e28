package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// runBurst runs a round of short faults that overlap at random, many of them at protocol steps.
func (n *injector) runBurst(clients *workload) {
	// The longest bursts close documents and start their repair.
	duration := drawOne[time.Duration](n.cluster, 1, 2, 4, 4, 8, 8, 15, 45) * time.Second
	clients.scheduleActions(n.documents[:1+n.Random.IntN(len(n.documents))],
		drawOne(n.cluster, duration, duration, duration/4), drawOne(n.cluster, 5, 30, 100, 200), 0.15)
	if n.DrawBool(0.5) {
		n.startMessageFaults()
	}
	n.copyDisks()
	for range 4 {
		n.scheduleOnTarget(duration, func(*world.Node) { n.copyDisks() })
	}
	n.scheduleFaults(slices.Concat(n.outages, n.disturbances), drawOne(n.cluster, 0, 1, 2, 4, 8, 16), duration)
	n.scheduleFaults(slices.Concat(n.diskLosses, n.nodeRemovals), drawOne(n.cluster, 0, 0, 1, 1, 1, 2, 4), duration)
	n.advanceTime(duration)
}

// runDegradedBurst runs a burst within one long fault, and then serves requests under that fault
// alone. A heal of everything at once would hide a node that only the last fault keeps outdated.
func (n *injector) runDegradedBurst(clients *workload) {
	n.openDocuments(clients)
	target := n.drawTarget(drawOne(n.cluster, n.documents...).group.Configuration())
	lasting := n.injectFault(drawOne(n.cluster, drawMix(n.cluster, degradations)...), n.drawScope(target))
	n.pauseSequence(clients)
	n.runBurst(clients)
	n.healOthers(lasting)
	n.pauseSequence(clients)
	if n.DrawBool(0.6) {
		n.runFailoverWithoutTraffic(clients)
	}
	clients.scheduleActions(n.documents, 2*time.Second, drawOne(n.cluster, 0, 30), 0.3)
	n.advanceTime(2 * time.Second)
}

// runFailoverWithoutTraffic interrupts the owner until the election that one write causes, and then sends nothing. Any request
// through a deposed owner would tell it so, and hide that nothing else does.
func (n *injector) runFailoverWithoutTraffic(clients *workload) {
	d := drawOne(n.cluster, n.documents...)
	owners := n.listNodes(func(node *world.Node) bool {
		return node.IsRunning() && getFabric(node).Engine().Find(d.key) != nil && getFabric(node).Engine().Find(d.key).IsOwner()
	})
	for _, owner := range owners {
		viewer := d.addClient(viewerClient, func() *world.Node { return owner })
		viewer.ChooseNode, clients.clients = d.drawEntryNode, append(clients.clients, viewer)
	}
	n.advanceTime(time.Second)
	outage := n.injectFault(drawOne(n.cluster, pauseFault, drawOne(n.cluster, n.outages...).choice), owners)
	d.submitOnce(d.newOneTimeWriter()(), func() {})
	step := drawOne(n.cluster, stepPreVote, stepVote, stepVoteResponse)
	stepCount := n.counters[step]
	n.RunUntil(2*time.Second, func() bool { return n.counters[step] > stepCount })
	n.advanceTime(drawOne(n.cluster, 0, n.drawLogUniform(100*time.Microsecond, time.Second)))
	n.healFault(outage)
	n.advanceTime(maxSubscriberSilence + 2*time.Second)
}

// openDocuments gives each document a client and an edit, and then copies the disks.
func (n *injector) openDocuments(clients *workload) {
	for _, d := range n.documents {
		clients.startClient(d)
		clients.submitEdits(d)
	}
	n.advanceTime(2 * time.Second)
	n.copyDisks()
}

func (n *injector) startMessageFaults() {
	n.MessageFaults = world.MessageFaults{
		DropProbability: drawOne(n.cluster, 0, 0.002, 0.02, 0.1), DelayProbability: drawOne(n.cluster, 0, 0.5),
		DuplicateProbability: drawOne(n.cluster, 0, 0.02, 0.2), ReorderProbability: drawOne(n.cluster, 0, 0.05, 0.3),
	}
	n.tracef("FAULT messages %+v", n.MessageFaults)
}

func (n *injector) scheduleFaults(kinds []weighted[fault], count int, duration time.Duration) {
	mix := drawMix(n.cluster, kinds)
	for range count {
		chosen := drawOne(n.cluster, mix...)
		n.scheduleOnTarget(duration, func(target *world.Node) {
			faultDuration := drawOne(n.cluster, n.drawLogUniform(time.Millisecond, time.Second), n.drawLogUniform(300*time.Millisecond, time.Minute))
			started := n.injectFault(chosen, n.drawScope(target))
			n.healAfter(faultDuration, started)
			// A node that returns in the middle of a protocol step is as hard a case as one that fails there.
			if n.DrawBool(0.3) {
				n.scheduleOnTarget(min(faultDuration, time.Second), func(*world.Node) { n.scheduleFault(0, func() { n.healFault(started) }) })
			}
		})
	}
}

// runSequence runs a round of long faults, one after the other, and lets the cluster repair around
// each. Outages, removals and disk losses take turns among the nodes that formed one group at the
// start, so they follow those nodes as they become former members. Then they heal in a random order.
func (n *injector) runSequence(clients *workload) {
	n.openDocuments(clients)
	if n.DrawBool(0.1) {
		n.startMessageFaults()
	}
	d := drawOne(n.cluster, n.documents...)
	members := n.drawMemberOrder(drawOne(n.cluster, d.key, d.key, location.HomeShardKey(d.key)))
	var mixes [][]fault
	// In the given order each fault is harsher than the one before, as when an incident escalates.
	classes := [][]weighted[fault]{n.outages, n.nodeRemovals, n.diskLosses}
	for _, index := range drawOne(n.cluster, []int{0, 1, 2}, n.Random.Perm(len(classes))[:1+n.Random.IntN(len(classes))]) {
		mixes = append(mixes, drawMix(n.cluster, classes[index]))
	}
	var lasting *activeFault
	if n.DrawBool(0.25) {
		lasting = n.injectFault(drawOne(n.cluster, laggingShardFault, regionFault), members[:1])
	}
	disturbanceMix := drawMix(n.cluster, n.disturbances)
	for index := range drawOne(n.cluster, 3, 3, 4, 5, 6, 10) {
		if n.DrawBool(0.15) {
			clients.startMove(d)
			n.pauseSequence(clients)
		}
		if n.DrawBool(0.15) {
			n.copyDisks()
		}
		if n.DrawBool(0.4) {
			n.injectLongFault(disturbanceMix, n.drawSequenceTargets(members, n.Random.IntN(len(members))))
		}
		n.injectLongFault(mixes[index%len(mixes)], n.drawSequenceTargets(members, index))
		n.pauseSequence(clients)
		if len(n.active) > 0 && n.DrawBool(0.15) {
			n.healFault(drawOne(n.cluster, n.active...))
		}
	}
	for len(n.active) > 1 && n.DrawBool(0.6) {
		n.healFault(drawOne(n.cluster, n.active...))
		n.pauseSequence(clients)
	}
	if lasting != nil {
		n.healOthers(lasting)
		n.pauseSequence(clients)
	}
}

// injectLongFault starts a fault of mix, which usually lasts until the sequence heals it.
func (n *injector) injectLongFault(mix []fault, targets []*world.Node) {
	if started := n.injectFault(drawOne(n.cluster, mix...), targets); n.DrawBool(0.25) {
		n.healAfter(n.drawLogUniform(10*time.Millisecond, 3*time.Second), started)
	}
}

// drawMemberOrder returns the nodes of the group of key in a random order, or every node if it has none.
func (n *injector) drawMemberOrder(key string) (nodes []*world.Node) {
	members := n.monitor.GetGroup(key).Configuration().GetMembers()
	if len(members) == 0 {
		return n.listAllNodes()
	}
	for _, index := range n.Random.Perm(len(members)) {
		nodes = append(nodes, n.getNamedNode(members[index].Node.Name))
	}
	return nodes
}

func (n *injector) drawSequenceTargets(members []*world.Node, stepIndex int) []*world.Node {
	switch choice := n.Random.Float64(); {
	case choice < 0.1:
		return n.listMachines(members)
	case choice < 0.2:
		return n.drawScope(n.drawTarget(n.monitor.GetGroup(drawOne(n.cluster, n.listKeys()...)).Configuration()))
	case choice < 0.6:
		return n.drawScope(n.getNamedNode(members[stepIndex%len(members)].Self.Name))
	default:
		return n.listMachines(members[stepIndex%len(members):][:1])
	}
}

// pauseSequence runs a few requests. It then usually waits for the repairs, which may be impossible.
func (n *injector) pauseSequence(clients *workload) {
	duration := n.drawLogUniform(20*time.Millisecond, 5*time.Second)
	clients.scheduleActions(n.documents, duration, drawOne(n.cluster, 0, 3, 10, 20), 0.02)
	n.advanceTime(duration)
	if n.DrawBool(0.1) {
		n.advanceTime(maxSubscriberSilence + time.Second)
	}
	deadline := n.Now() + drawOne[time.Duration](n.cluster, 0, 10, 35, 35)*time.Second
	for !n.hasEnded() && n.Now() < deadline && slices.ContainsFunc(n.listKeys(), n.needsRepair) {
		n.advanceTime(time.Second)
	}
}

func (c *cluster) needsRepair(key string) bool {
	group := c.monitor.GetGroup(key)
	configuration := group.Configuration()
	if configuration == nil || configuration.Deleted {
		return false
	}
	first := c.getNamedNode(configuration.Members[0].Node.Name)
	return location.IsMoving(configuration) || slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
		node := c.getNamedNode(member.Node.Name)
		return !node.IsRunning() || node.IsPaused() || !c.CanReach(first, node) || c.machines[node.Index].isRemoved ||
			getFabric(node).Overlay().LocalNode().Draining || !group.IsStoredBy(node.Disk.Synced(), member)
	})
}
