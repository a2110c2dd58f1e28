package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// injector injects the faults of one run, in rounds. The fault model allows any number of faults
// that lose no synced data. For each other fault, the injector first asks the monitor whether it
// stays within the fault bound.
type injector struct {
	*cluster
	// These hold the kinds that the run enables.
	outages, disturbances, nodeRemovals, diskLosses []weighted[fault]
	// healCount counts the calls of healOthers.
	healCount int
	// onFault runs when a fault has started.
	onFault func()
	active  []*activeFault
	// changedAt is when a fault last started or ended.
	changedAt time.Duration
	// triggers holds the faults that wait for each protocol step.
	triggers map[string][]func(target *world.Node)
	// droppedSteps counts the faults that drop half of a step's frames, and blockedSteps those that drop all.
	droppedSteps, blockedSteps map[string]int
	// images holds earlier copies of all disks, oldest first, by node name.
	images   []map[string]world.Image
	removals []*removal
}

type activeFault struct{ heal func() }

func newInjector(c *cluster) *injector {
	n := &injector{
		cluster: c, onFault: func() {}, triggers: map[string][]func(*world.Node){}, droppedSteps: map[string]int{}, blockedSteps: map[string]int{},
	}
	c.onStep = n.handleStep
	return n
}

func (c *cluster) drawLogUniform(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), c.Random.Float64())).Round(time.Microsecond)
}

// enableRandomFaults draws the kinds of fault of the run. A failure that needs three particular
// kinds in a row is far likelier in a run that has few others.
func (n *injector) enableRandomFaults() {
	n.outages, n.disturbances = drawSubset(n.cluster, outages), drawSubset(n.cluster, disturbances)
	n.nodeRemovals, n.diskLosses = drawSubset(n.cluster, nodeRemovals), drawSubset(n.cluster, diskLosses)
	if n.DrawBool(0.4) {
		n.disturbances = append(drawSubset(n.cluster, overloads), n.disturbances...)
	}
	n.IsUnusedAddressSilent = n.DrawBool(0.5)
	n.mayExceedFaultBound, n.monitor.OnBoundChange = true, n.checkFaultBound
	n.repeatEvery(pollInterval, n.monitor.NoteRepairs)
}

// checkFaultBound ends a run that has left the bound without a further fault, as when a move that was
// already proposed promotes a learner whose disk is lost.
func (n *injector) checkFaultBound() {
	if !n.hasEnded() && !n.monitor.IsWithinFaultBound(nil) {
		n.endBeyondBound("fault")
	}
}

// scheduleOnTarget runs action at a random time, or at a random protocol step after that time.
func (n *injector) scheduleOnTarget(duration time.Duration, action func(target *world.Node)) {
	n.scheduleFault(n.DrawDuration(0, duration), func() {
		if n.DrawBool(0.4) {
			action(n.drawTarget(drawOne(n.cluster, n.documents...).group.Configuration()))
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

// scheduleFault runs action after delay, unless the round has ended by then.
func (n *injector) scheduleFault(delay time.Duration, action func()) {
	healCount := n.healCount
	n.AfterFunc(delay, func() {
		if n.healCount == healCount {
			action()
		}
	})
}

// repeatAction runs action at exponentially distributed intervals until the round ends.
func (n *injector) repeatAction(meanInterval time.Duration, action func()) {
	n.scheduleFault(time.Duration(n.Random.ExpFloat64()*float64(meanInterval)), func() {
		action()
		n.repeatAction(meanInterval, action)
	})
}

// drawTarget prefers the members of configuration, which may be nil.
func (n *injector) drawTarget(configuration *wire.Configuration) *world.Node {
	if members := configuration.GetMembers(); len(members) > 0 && n.DrawBool(0.7) {
		return n.getNamedNode(drawOne(n.cluster, members[0], drawOne(n.cluster, members...)).Node.Name)
	}
	return n.drawNode()
}

// drawScope returns target, its site or its failure domain.
func (n *injector) drawScope(target *world.Node) []*world.Node {
	return n.listNodes(drawOne(n.cluster,
		func(node *world.Node) bool { return node == target },
		func(node *world.Node) bool { return node.Self.Site == target.Self.Site },
		func(node *world.Node) bool {
			return n.FailureDomains[node.Self.Site] == n.FailureDomains[target.Self.Site]
		}))
}

// injectFault starts a fault on targets. It returns nil if that is impossible now.
func (n *injector) injectFault(chosen fault, targets []*world.Node) *activeFault {
	if len(targets) == 0 {
		return nil
	}
	n.tracef("FAULT %s %v", chosen.name, targets)
	heal := chosen.inject(n, targets)
	if heal == nil {
		n.counters["fault.skipped"]++
		n.tracef("FAULT %s is skipped", chosen.name)
		return nil
	}
	n.counters["fault."+chosen.name]++
	n.onFault()
	return n.addActiveFault(func() {
		// The targets' view is most outdated now. The documents that a round has added stay closed.
		for _, d := range n.documents[:min(len(n.documents), len(n.config.documentIDs))] {
			d.readPage(drawOne(n.cluster, targets...), d.history.BeginRead("a read", 0), new(uint32(0)), func(*wire.Response) {})
		}
		n.tracef("HEAL %s %v", chosen.name, targets)
		heal()
	})
}

// addActiveFault makes sure that heal runs once, at the end of the round at the latest.
func (n *injector) addActiveFault(heal func()) *activeFault {
	n.changedAt = n.Now()
	n.active = append(n.active, &activeFault{heal})
	return n.active[len(n.active)-1]
}

// healFault ends a fault, unless it is nil or has ended.
func (n *injector) healFault(ending *activeFault) {
	if index := slices.Index(n.active, ending); index >= 0 {
		n.changedAt = n.Now()
		n.active = slices.Delete(n.active, index, index+1)
		ending.heal()
	}
}

func (n *injector) healAfter(duration time.Duration, ending *activeFault) {
	n.AfterFunc(duration, func() { n.healFault(ending) })
}

// healOthers ends every fault but lasting, which may be nil, and cancels the scheduled ones.
func (n *injector) healOthers(lasting *activeFault) {
	n.healCount++
	clear(n.triggers)
	n.MessageFaults, n.changedAt = world.MessageFaults{}, n.Now()
	for _, ending := range slices.Clone(n.active) {
		if ending != lasting {
			n.healFault(ending)
		}
	}
}

// healAll ends the round. Afterwards every node that is not destroyed runs and is reachable.
func (n *injector) healAll() {
	n.healOthers(nil)
	for _, node := range n.listAllNodes() {
		setDraining(node, false)
	}
	// A copy of a disk has its latent damage too.
	scrubDisks(n.listAllNodes())
	n.completeRemovals()
	n.tracef("HEAL all")
}
