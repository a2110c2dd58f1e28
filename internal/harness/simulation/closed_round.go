package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	// closedRoundInterval seeds include one that ends with a closed round.
	closedRoundInterval = 3
	// closeDuration lets every replica of a document that nobody uses unload.
	closeDuration = 30 * time.Second
)

// restarts holds the faults after which a node recovers its replicas from its own disk.
var restarts = []weighted[fault]{
	{2, crashFault}, {2, powerLossFault}, {3, fault{"planned_restart", (*injector).stopCleanly}}, {2, fault{"cluster_power_loss", (*injector).cutAllPower}},
	{3, fault{"cluster_stop", (*injector).stopAllCleanly}},
}

// runClosedRound restarts nodes that hold many closed documents, from their own disks and from copies that lack the
// edits, elections and moves of some of those. The other rounds keep their few documents open.
func (c *cluster) runClosedRound(clients *workload, injected *injector) {
	clients.closeClients()
	var added []*document
	for range drawOne(c, 4, 8, 24) {
		added = append(added, c.addDocument())
	}
	c.checkWritable(added...)
	for range 1 + c.Random.IntN(3) {
		if c.hasEnded() {
			return
		}
		injected.runClosedBurst(clients)
		injected.healAll()
		c.waitForConvergence()
	}
}

func (n *injector) runClosedBurst(clients *workload) {
	n.advanceTime(closeDuration)
	n.copyDisks()
	clients.scheduleActions(drawSubset(n.cluster, n.documents), time.Second, drawOne(n.cluster, 0, 5, 20), 0.1)
	n.advanceTime(2 * time.Second)
	clients.closeClients()
	n.advanceTime(drawOne(n.cluster, 0, closeDuration, closeDuration))

	duration, onFault := drawOne[time.Duration](n.cluster, 1, 4, 15)*time.Second, n.onFault
	// A write at each fault would open every document again.
	n.onFault = func() {}
	defer func() { n.onFault = onFault }()
	clients.scheduleActions(drawSubset(n.cluster, n.documents), duration, drawOne(n.cluster, 0, 0, 5, 30), 0)
	n.scheduleOnTarget(duration, func(*world.Node) { n.copyDisks() })
	n.scheduleFaults(restarts, drawOne(n.cluster, 1, 2, 4), duration)
	n.scheduleFaults(slices.Concat(n.outages, n.disturbances), drawOne(n.cluster, 0, 0, 1, 4), duration)
	n.scheduleFaults(slices.Concat(n.diskLosses, n.nodeRemovals), drawOne(n.cluster, 0, 1, 1, 2, 4), duration)
	n.advanceTime(duration)
}
