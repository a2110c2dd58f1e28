package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const loopDelay = 100 * time.Millisecond

// compareLoads returns the results of measure for the first node while it is idle, and while it is busy.
func compareLoads[T any](t *testing.T, measure func(w *linkWorld, node *linkNode) T) (idle, busy T) {
	measureAt := func(delay time.Duration) T {
		w := newLinkWorld(t)
		w.nodes[0].KeepBusy(delay)
		w.RunFor(2 * timeouts.Keepalive)
		return measure(w, w.nodes[0])
	}
	idle, busy = measureAt(0), measureAt(loopDelay)
	t.Logf("idle: %v, busy: %v", idle, busy)
	return idle, busy
}

// probeMissingNodes makes node dial count addresses that no node has.
func (n *linkNode) probeMissingNodes(count int) {
	n.Do(func() {
		for index := range count {
			name := fmt.Sprint("missing", index)
			n.links.GetPeer(&wire.Node{Name: name, Site: name, Address: name}).Probe()
		}
	})
}

func (w *linkWorld) countDials(node *linkNode, duration time.Duration) int {
	dialCount := node.links.Statistics().DialCount
	w.RunFor(duration)
	return int(node.links.Statistics().DialCount - dialCount)
}

func TestBusyNodeProbesASilentPeerLaterAndLessOften(t *testing.T) {
	idle, busy := compareLoads(t, func(w *linkWorld, node *linkNode) (probeDelays []time.Duration) {
		silent, calledAt := w.nodes[1], time.Duration(0)
		node.Do(func() {
			silent.Pause()
			calledAt = w.Now()
			node.getPeer(silent).SendAwaited(newMessage("key", ""))
		})
		w.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
			if calledAt > 0 && from == node.Node && to == silent.Node && frame.Ping {
				probeDelays = append(probeDelays, w.Now()-calledAt)
			}
			return true
		}
		require.True(t, w.RunUntil(2*timeouts.Failover, node.getPeer(silent).IsSuspected))
		return probeDelays
	})
	require.Less(t, len(busy), len(idle))
	require.GreaterOrEqual(t, busy[0], timeouts.BusyProbeDelay)
}

func TestBusyDistantPeerIsNotBypassed(t *testing.T) {
	idle, busy := compareLoads(t, func(w *linkWorld, node *linkNode) bool {
		observer := w.nodes[nearNodeCount]
		node.Pause()
		observer.Do(observer.getPeer(node).Probe)
		require.True(t, w.RunUntil(timeouts.Failover, observer.getPeer(node).IsOverdue))
		return observer.getPeer(node).ShouldBypass()
	})
	require.True(t, idle)
	require.False(t, busy)
}

func TestBusyNodeGivesItsDiskMoreTime(t *testing.T) {
	idle, busy := compareLoads(t, func(w *linkWorld, node *linkNode) (isStalled bool) {
		node.Disk.SetExtraDelay(timeouts.DiskStall + 6*loopDelay)
		w.startCalls(w.nodes[1], node, 10*time.Millisecond)
		node.Do(func() { node.env.Disk.AfterSync(func() {}) })
		return w.RunUntil(3*time.Second, func() bool { return !w.nodes[1].getPeer(node).IsAvailable() })
	})
	require.True(t, idle)
	require.False(t, busy)
}

func TestBusyNodeKeepsASilentConnectionLonger(t *testing.T) {
	idle, busy := compareLoads(t, func(w *linkWorld, node *linkNode) (dialCount int) {
		w.Isolate(w.nodes[1].Node)
		return w.countDials(node, time.Minute)
	})
	require.Less(t, busy, idle*4/5)
}

func TestBusyNodeRedialsFailedPeersAtAFixedRate(t *testing.T) {
	idle, busy := compareLoads(t, func(w *linkWorld, node *linkNode) (dialCount int) {
		node.probeMissingNodes(100)
		w.RunFor(10 * time.Second)
		return w.countDials(node, 10*time.Second)
	})
	require.Greater(t, idle, 150)
	require.LessOrEqual(t, busy, 51)
}

func TestSlowDialsShrinkTheWindow(t *testing.T) {
	w := newLinkWorld(t)
	w.IsUnusedAddressSilent = true
	node := w.nodes[0]
	dialCount := node.links.Statistics().DialCount
	node.probeMissingNodes(100)
	initialWindow := node.links.Statistics().DialCount - dialCount
	dialCount += initialWindow
	require.True(t, w.RunUntil(time.Minute, func() bool { return node.links.Statistics().DialCount > dialCount }))
	require.LessOrEqual(t, node.links.Statistics().DialCount-dialCount, initialWindow/4)
}
