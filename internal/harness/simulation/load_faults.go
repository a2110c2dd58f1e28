package simulation

import (
	"math"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// overloads holds the faults that make a resource short, or demand much of it.
var overloads = []weighted[fault]{
	{3, fault{"slow_cpu", (*injector).slowCPUs}},
	{2, fault{"narrow_uplink", (*injector).narrowUplinks}},
	{2, fault{"client_burst", (*injector).startClientBurst}},
	{1, fault{"hung_loop", onEachNode(
		func(node *world.Node) { node.SetLoopHung(true) }, func(node *world.Node) { node.SetLoopHung(false) })}},
}

func (n *injector) limitCPU(targets []*world.Node, slowdown float64) func() {
	return onEachNode(
		func(node *world.Node) { node.SetCPUSlowdown(slowdown) }, func(node *world.Node) { node.SetCPUSlowdown(0) })(n, targets)
}

func (n *injector) limitUplinks(targets []*world.Node, bytesPerSecond int) func() {
	for _, node := range targets {
		node.Uplink = &world.Uplink{BytesPerSecond: bytesPerSecond}
	}
	return func() {
		// A clone that was made meanwhile shares the uplink.
		for _, node := range n.listMachines(targets) {
			node.Uplink = nil
		}
	}
}

func (n *injector) slowCPUs(targets []*world.Node) func() {
	slowdown := math.Round(math.Pow(3000, n.Random.Float64()))
	targets = drawOne(n.cluster, targets, targets, n.listAllNodes())
	n.tracef("FAULT slowdown of %v: %v", targets, slowdown)
	return n.limitCPU(targets, slowdown)
}

func (n *injector) narrowUplinks(targets []*world.Node) func() {
	bytesPerSecond := int(2000 * math.Pow(1000, n.Random.Float64()))
	n.tracef("FAULT bytes a second: %d", bytesPerSecond)
	return n.limitUplinks(targets, bytesPerSecond)
}

// startClientBurst slows targets, where clients of the first release then open, read and edit documents for a few seconds.
func (n *injector) startClientBurst(targets []*world.Node) func() {
	const duration = 3 * time.Second
	burst := &workload{cluster: n.cluster}
	for range drawOne(n.cluster, 3, 10, 30) {
		d, home := drawOne(n.cluster, n.documents...), drawOne(n.cluster, targets...)
		added := d.addReleasedClient(drawOne(n.cluster, editorClient, editorClient, viewerClient), n.listNearestNodes(home))
		burst.clients = append(burst.clients, added)
		n.scheduleFault(n.DrawDuration(0, duration), func() { burst.startRead(d) })
		for range 8 {
			n.scheduleFault(n.DrawDuration(0, duration), func() { added.submitEdits(1, 0) })
		}
	}
	undoLimit := n.limitCPU(targets, drawOne(n.cluster, 30.0, 200, 1000))
	return func() {
		undoLimit()
		burst.closeClients()
	}
}
