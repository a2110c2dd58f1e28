package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// One seed in repairRoundInterval ends with runRepairRound.
	repairRoundInterval = 5
	// batchWaitTimeout covers the delay of a repair, and that of a return after the heal.
	batchWaitTimeout = 2 * timeouts.ClosedRepair
)

// runRepairRound has batches of closed documents repaired and returned, and disturbs the steps of both. The other rounds
// have too few closed documents for a batch.
func (c *cluster) runRepairRound(clients *workload, injected *injector) {
	clients.closeClients()
	var added []*document
	for range drawOne(c, 4, 12, 24) {
		added = append(added, c.addDocument())
	}
	c.checkWritable(added...)
	c.advanceTime(timeouts.ClosedRepair)
	if c.hasEnded() {
		return
	}
	onFault := injected.onFault
	// A write at each fault would open every document again.
	injected.onFault = func() {}
	injected.copyDisks()
	target := injected.drawTarget(added[0].group.Configuration())
	outage := injected.injectFault(drawOne(c, injected.outages...).choice, injected.drawScope(target))
	injected.disturbNextBatch(clients, added)
	injected.healOthers(outage)
	clients.closeClients()
	c.advanceTime(drawOne(c, 0, timeouts.Recovery))
	injected.healAll()
	injected.disturbNextBatch(clients, added)
	injected.healAll()
	injected.onFault = onFault
	c.waitForConvergence()
}

// disturbNextBatch waits for the first message of a move in the background, and then runs faults and requests during its steps.
func (n *injector) disturbNextBatch(clients *workload, documents []*document) {
	earlierCount := n.counters[countedBackground]
	if !n.RunUntil(batchWaitTimeout, func() bool { return n.hasEnded() || n.counters[countedBackground] > earlierCount }) || n.hasEnded() {
		return
	}
	duration := drawOne(n.cluster, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)
	if n.DrawBool(0.3) {
		n.startMessageFaults()
	}
	clients.scheduleActions(drawSubset(n.cluster, documents), duration, drawOne(n.cluster, 0, 5, 30), 0.2)
	n.scheduleOnTarget(duration, func(*world.Node) { n.copyDisks() })
	n.scheduleFaults(slices.Concat(n.outages, n.disturbances), drawOne(n.cluster, 0, 1, 2, 4), duration)
	n.scheduleFaults(slices.Concat(n.diskLosses, n.nodeRemovals), drawOne(n.cluster, 0, 0, 1, 2), duration)
	n.advanceTime(duration + drawOne(n.cluster, time.Second, timeouts.OpenRepair))
}
