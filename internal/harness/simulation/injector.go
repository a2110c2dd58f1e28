package simulation

import (
	"math"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// injector injects the faults of one run, in rounds. The fault model allows any number of faults
// that lose no synced data, and the loss or rollback of the disks of one failure domain until the
// cluster has repaired that. So the disk losses of a round are in one failure domain.
type injector struct {
	*cluster
	// roundEnd is when the faults of the current round heal.
	roundEnd time.Duration
	heals    []func()
	// triggers holds the faults that wait for each protocol step.
	triggers     map[string][]func(target *world.Node)
	droppedSteps map[string]int
	// images holds earlier copies of each node's disk.
	images    map[*world.Node][]world.Image
	destroyed []*world.Node
}

func newInjector(c *cluster) *injector {
	n := &injector{
		cluster: c, triggers: map[string][]func(*world.Node){}, droppedSteps: map[string]int{}, images: map[*world.Node][]world.Image{},
	}
	c.onStep = n.handleStep
	return n
}

func (c *cluster) drawLogUniform(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), c.Random.Float64())).Round(time.Microsecond)
}

// startRound schedules the faults of the next duration.
func (n *injector) startRound(duration time.Duration) {
	n.roundEnd = n.Now() + duration
	if n.DrawBool(0.5) {
		n.MessageFaults = world.MessageFaults{
			DropProbability: drawOne(n.cluster, 0, 0.002, 0.02, 0.1), DelayProbability: drawOne(n.cluster, 0, 0.5),
			DuplicateProbability: drawOne(n.cluster, 0, 0.02, 0.2), ReorderProbability: drawOne(n.cluster, 0, 0.05, 0.3),
		}
		n.tracef("FAULT messages %+v", n.MessageFaults)
	}
	n.copyDisks()
	for range 4 {
		n.scheduleOnTarget(duration, func(*world.Node) { n.copyDisks() })
	}
	mix := drawMix(n.cluster, faults)
	for range drawOne(n.cluster, 0, 1, 2, 4, 8, 16) {
		chosen := drawOne(n.cluster, mix...)
		n.scheduleOnTarget(duration, func(target *world.Node) { n.injectFault(chosen, target) })
	}
	if n.DrawBool(0.7) {
		chosen := drawOne(n.cluster, diskLosses...)
		n.scheduleOnTarget(duration, func(target *world.Node) { n.injectFault(chosen, target) })
	}
}

// scheduleOnTarget runs action at a random time, or at a random protocol step after that time.
func (n *injector) scheduleOnTarget(duration time.Duration, action func(target *world.Node)) {
	n.scheduleFault(n.DrawDuration(0, duration), func() {
		if n.DrawBool(0.4) {
			action(n.drawTarget())
			return
		}
		isDone := false
		for range 3 {
			step := drawOne(n.cluster, triggerSteps...)
			n.triggers[step] = append(n.triggers[step], func(target *world.Node) {
				if !isDone {
					isDone = true
					action(target)
				}
			})
		}
	})
}

func (n *injector) scheduleFault(delay time.Duration, action func()) {
	if n.Now()+delay < n.roundEnd {
		n.AfterFunc(delay, action)
	}
}

// drawTarget prefers the nodes that hold a document.
func (n *injector) drawTarget() *world.Node {
	if members := drawOne(n.cluster, n.documents...).group.Configuration().GetMembers(); len(members) > 0 && n.DrawBool(0.7) {
		return n.getNamedNode(drawOne(n.cluster, members[0], drawOne(n.cluster, members...)).Node.Name)
	}
	return n.drawNode()
}

// injectFault starts a fault on target, its site or its failure domain.
func (n *injector) injectFault(chosen fault, target *world.Node) {
	targets := n.listNodes(drawOne(n.cluster,
		func(node *world.Node) bool { return node == target },
		func(node *world.Node) bool { return node.Self.Site == target.Self.Site },
		func(node *world.Node) bool { return node.Self.FailureDomain == target.Self.FailureDomain }))
	n.counters["fault."+chosen.name]++
	n.tracef("FAULT %s %v", chosen.name, targets)
	end := chosen.inject(n, targets)
	n.healAfter(drawOne(n.cluster, n.drawLogUniform(time.Millisecond, time.Second), n.drawLogUniform(300*time.Millisecond, time.Minute)), func() {
		// The target's view is most outdated now.
		for _, d := range n.documents {
			d.readPage(target, d.history.BeginRead("a read", 0), new(uint32(0)), func(*wire.Response) {})
		}
		n.tracef("HEAL %s %v", chosen.name, targets)
		end()
	})
}

// healAfter runs end after duration, or at the end of the round if that is earlier.
func (n *injector) healAfter(duration time.Duration, end func()) {
	heal := sync.OnceFunc(end)
	n.heals = append(n.heals, heal)
	n.AfterFunc(duration, heal)
}

// healAll ends the round. Afterwards every node that is not destroyed runs and is reachable.
func (n *injector) healAll() {
	clear(n.triggers)
	n.MessageFaults = world.MessageFaults{}
	for _, heal := range n.heals {
		heal()
	}
	n.heals = nil
	for _, node := range n.listAllNodes() {
		setDraining(node, false)
	}
	n.declareLost(n.destroyed...)
	n.destroyed = nil
	n.tracef("HEAL all")
}
