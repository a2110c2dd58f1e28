package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

// fault is a kind of failure.
type fault struct {
	name string
	// inject starts the fault on targets and returns the function that ends it. It returns nil if the
	// fault is impossible now, or would exceed the fault bound.
	inject func(n *injector, targets []*world.Node) (heal func())
}

var (
	crashFault            = fault{"crash", onEachNode((*world.Node).Crash, (*world.Node).Start)}
	powerLossFault        = fault{"power_loss", onEachNode((*world.Node).CutPower, (*world.Node).Start)}
	pauseFault            = fault{"pause", onEachNode((*world.Node).Pause, (*world.Node).Resume)}
	isolationFault        = fault{"isolate", (*injector).isolateNodes}
	cutLinkFault          = fault{"cut_link", (*injector).cutLink}
	partialPartitionFault = fault{"partial_partition", (*injector).blockSomePeers}
	cloneFault            = fault{"clone", (*injector).startClones}
	runningRemovedFault   = fault{"declared_lost_while_running", (*injector).declareRunningNodesLost}
	regionFault           = fault{"cut_off_region", (*injector).isolateRegion}
	laggingShardFault     = fault{"lagging_home_shard", (*injector).blockPublications}
	drainFault            = fault{"drain", onEachNode(
		func(node *world.Node) { setDraining(node, true) }, func(node *world.Node) { setDraining(node, false) })}
)

// outages holds the faults that take a node away, and return it with its disk.
var outages = []weighted[fault]{
	{4, crashFault},
	{4, powerLossFault},
	{3, pauseFault},
	{3, isolationFault},
	{5, fault{"planned_restart", (*injector).stopCleanly}},
}

// disturbances holds the other faults that lose no synced data.
var disturbances = []weighted[fault]{
	{2, fault{"one_way_partition", (*injector).blockOneWay}},
	{2, partialPartitionFault},
	{2, fault{"random_partition", (*injector).splitCluster}},
	{2, fault{"wan_loss", (*injector).blockWAN}},
	{2, fault{"flapping", (*injector).flapFault}},
	{2, fault{"slow_link", (*injector).slowLinks}},
	{2, fault{"slow_disk", (*injector).slowDisks}},
	{2, fault{"full_disk", (*injector).fillDisks}},
	{2, fault{"hung_disk", onEachNode(func(node *world.Node) { node.Disk.SetHung(true) }, func(node *world.Node) {
		node.Disk.SetHung(false)
	})}},
	{2, fault{"connection_reset", onEachNode(func(node *world.Node) { node.ResetConnections(nil) }, func(*world.Node) {})}},
	{3, fault{"dropped_step", (*injector).dropStep}},
	{1, fault{"clock_skew", (*injector).skewClocks}},
	{1, drainFault},
	{3, fault{"late_delivery", (*injector).holdConnections}},
	{2, cutLinkFault},
	{2, regionFault},
	{2, laggingShardFault},
	{2, fault{"new_address", (*injector).assignNewAddresses}},
	{1, fault{"swapped_address", (*injector).swapAddresses}},
	{1, fault{"wrong_failure_domain", (*injector).misconfigureFailureDomain}},
	{1, fault{"replica_count", (*injector).changeReplicaCount}},
	{3, fault{"previous_release", (*injector).runPreviousRelease}},
	{3, fault{"finalization", (*injector).finalizeUpgrade}},
	{1, fault{"new_node", (*injector).growSite}},
	{1, fault{"cluster_power_loss", (*injector).cutAllPower}},
}

// degradations holds the faults that can last for long unnoticed, because every node runs and serves.
var degradations = []weighted[fault]{{3, cutLinkFault}, {1, partialPartitionFault}, {4, cloneFault}, {1, runningRemovedFault}}

func onEachNode(start, end func(*world.Node)) func(*injector, []*world.Node) func() {
	return func(n *injector, targets []*world.Node) func() {
		for _, node := range targets {
			start(node)
		}
		return func() {
			for _, node := range targets {
				if !n.machines[node.Index].isDestroyed {
					end(node)
				}
			}
		}
	}
}

func restartNode(node *world.Node) {
	node.Crash()
	node.Start()
}

func handOver(node *world.Node) { node.Do(func() { getFabric(node).HandOver() }) }

// stopCleanly hands over and halts targets, unless the heal restarts them first. Operators copy the
// disks of stopped nodes, and such a copy has the token.
func (n *injector) stopCleanly(targets []*world.Node) func() {
	return onEachNode(func(node *world.Node) {
		handOver(node)
		boot := testbed.ConnectTo(node)
		n.AfterFunc(n.drawLogUniform(time.Millisecond, time.Second), func() { n.haltBoot(boot) })
	}, restartNode)(n, targets)
}

func (n *injector) haltBoot(boot testbed.Connection) {
	node := boot.Node
	if !boot.IsOpen() || n.machines[node.Index].haltedBoot == boot {
		return
	}
	n.machines[node.Index].haltedBoot = boot
	exitProcess := func() {
		if !boot.IsOpen() {
			return
		}
		n.counters["fault.clean_stop"]++
		n.tracef("FAULT %s has stopped cleanly", node)
		node.Crash()
		if n.DrawBool(0.7) {
			n.copyDisks()
		}
	}
	node.Do(func() { getFabric(node).Halt(exitProcess) })
}

func setDraining(node *world.Node, isDraining bool) {
	node.Do(func() { getFabric(node).Operations().SetLocalDraining(isDraining, 0) })
}

func (n *injector) isolateNodes(targets []*world.Node) func() { return n.Isolate(targets...).Heal }

func (n *injector) blockOneWay(targets []*world.Node) func() {
	isOutbound := n.DrawBool(0.5)
	return n.Block(func(from, to *world.Node) bool {
		return slices.Contains(targets, from) == isOutbound && slices.Contains(targets, to) != isOutbound
	}).Heal
}

// blockWAN cuts targets off from all other sites, in one direction or in both.
func (n *injector) blockWAN(targets []*world.Node) func() {
	blocksSent := n.DrawBool(2.0 / 3)
	blocksReceived := !blocksSent || n.DrawBool(0.5)
	return n.Block(func(from, to *world.Node) bool {
		return from.Self.Site != to.Self.Site && (blocksSent && slices.Contains(targets, from) || blocksReceived && slices.Contains(targets, to))
	}).Heal
}

// flapFault starts and ends a fault of the links or the disks of targets again and again.
func (n *injector) flapFault(targets []*world.Node) func() {
	start, halfPeriod := drawOne(n.cluster, n.blockWAN, n.slowLinks, n.slowDisks), n.drawLogUniform(200*time.Millisecond, 3*time.Second)
	heal, hasEnded := start(targets), false
	var toggleFault func()
	toggleFault = func() {
		switch {
		case hasEnded:
			return
		case heal == nil:
			heal = start(targets)
		default:
			heal()
			heal = nil
		}
		n.AfterFunc(halfPeriod, toggleFault)
	}
	n.AfterFunc(halfPeriod, toggleFault)
	return func() {
		if hasEnded = true; heal != nil {
			heal()
		}
	}
}

func (n *injector) drawHalf() []*world.Node {
	return n.listNodes(func(*world.Node) bool { return n.DrawBool(0.5) })
}

func (n *injector) blockSomePeers(targets []*world.Node) func() {
	return n.blockPeers(targets, n.drawHalf())
}

// cutLink separates targets from one other site, which usually holds a replica.
func (n *injector) cutLink(targets []*world.Node) func() {
	site := n.drawTarget(drawOne(n.cluster, n.documents...).group.Configuration()).Self.Site
	return n.blockPeers(targets, n.listNodes(func(node *world.Node) bool { return node.Self.Site == site && !slices.Contains(targets, node) }))
}

// isolateRegion cuts off the nodes that are near targets.
func (n *injector) isolateRegion(targets []*world.Node) func() {
	maxRTT := n.GetRTT(targets[0], n.drawNode())
	region := n.listNodes(func(node *world.Node) bool { return n.GetRTT(targets[0], node) <= maxRTT })
	n.tracef("FAULT region: %v", region)
	return n.isolateNodes(region)
}

// holdConnections delays what the present connections carry from targets, or toward them. Routers
// repeat their requests on other connections, and the abandoned attempts arrive at the heal.
func (n *injector) holdConnections(targets []*world.Node) func() {
	senders, receivers := targets, drawOne(n.cluster, n.listAllNodes(), n.drawHalf())
	if n.DrawBool(0.7) {
		senders, receivers = receivers, senders
	}
	n.tracef("FAULT held from %v to %v", senders, receivers)
	var releases []func()
	for _, sender := range senders {
		for _, receiver := range receivers {
			releases = append(releases, sender.HoldConnections(receiver))
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

func (n *injector) blockPeers(targets, peers []*world.Node) func() {
	n.tracef("FAULT blocked peers: %v", peers)
	return n.Block(func(from, to *world.Node) bool {
		return slices.Contains(targets, from) && slices.Contains(peers, to) || slices.Contains(targets, to) && slices.Contains(peers, from)
	}).Heal
}

func (n *injector) splitCluster(targets []*world.Node) func() {
	side := append(n.drawHalf(), targets...)
	n.tracef("FAULT one side: %v", side)
	return n.isolateNodes(side)
}

func (n *injector) slowLinks(targets []*world.Node) func() {
	extraRTT := n.drawLogUniform(10*time.Millisecond, 2*time.Second)
	return onEachNode(
		func(node *world.Node) { n.machines[node.Index].extraRTT = extraRTT },
		func(node *world.Node) { n.machines[node.Index].extraRTT = 0 })(n, targets)
}

func (n *injector) slowDisks(targets []*world.Node) func() {
	delay := n.drawLogUniform(5*time.Millisecond, time.Second)
	return onEachNode(
		func(node *world.Node) { node.Disk.SetExtraDelay(delay) },
		func(node *world.Node) { node.Disk.SetExtraDelay(0) })(n, targets)
}

// fillDisks ends early at a node that restarts.
func (n *injector) fillDisks(targets []*world.Node) func() {
	pressure := host.PressureCritical - host.DiskPressure(n.Random.IntN(5))
	return onEachNode(
		func(node *world.Node) { testbed.SetDiskPressure(node, pressure) },
		func(node *world.Node) { testbed.SetDiskPressure(node, host.PressureNone) })(n, targets)
}

func (n *injector) skewClocks(targets []*world.Node) func() {
	return onEachNode(
		func(node *world.Node) { node.SetClockOffset(n.DrawDuration(-48*time.Hour, 48*time.Hour)) },
		func(node *world.Node) { node.SetClockOffset(0) })(n, targets)
}

// stopAllCleanly stops every node, and starts all but targets a little later.
func (n *injector) stopAllCleanly(targets []*world.Node) func() {
	others := n.listNodes(func(node *world.Node) bool { return !slices.Contains(targets, node) })
	n.healAfter(n.drawLogUniform(500*time.Millisecond, 3*time.Second), n.addActiveFault(n.stopCleanly(others)))
	return n.stopCleanly(targets)
}

func (n *injector) cutAllPower([]*world.Node) func() {
	return onEachNode((*world.Node).CutPower, (*world.Node).Start)(n, n.listAllNodes())
}

// dropStep drops half of the frames that carry one protocol step.
func (n *injector) dropStep([]*world.Node) func() {
	step := drawOne(n.cluster, triggerSteps...)
	n.tracef("FAULT dropped step: %s", step)
	return countStep(n.droppedSteps, step)
}

// blockPublications keeps every new record from the home shards, which still answer reads.
func (n *injector) blockPublications([]*world.Node) func() {
	return countStep(n.blockedSteps, stepPublish)
}

func countStep(counts map[string]int, step string) (undo func()) {
	counts[step]++
	return func() {
		counts[step]--
		if counts[step] == 0 {
			delete(counts, step)
		}
	}
}

func (n *injector) handleStep(step string, from, to *world.Node, _ *wire.Message) bool {
	if armed := n.triggers[step]; len(armed) > 0 && n.DrawBool(0.3) {
		n.triggers[step] = armed[1:]
		target := drawOne(n.cluster, from, to)
		n.counters["fault.at_protocol_step"]++
		// Without a delay the message is lost with its sender. With one, the fault comes around its
		// arrival or its answer.
		if n.DrawBool(0.3) {
			armed[0](target)
		} else {
			n.scheduleFault(n.DrawDuration(0, n.GetRTT(from, to)+n.config.world.SyncDuration), func() { armed[0](target) })
		}
	}
	return n.blockedSteps[step] == 0 && (n.droppedSteps[step] == 0 || n.DrawBool(0.5))
}
