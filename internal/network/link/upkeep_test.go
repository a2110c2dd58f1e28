package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// countProbes runs the world for duration, and returns the number of pings between the two nodes, in the direction of to.
func (w *linkWorld) countProbes(from, to *linkNode, duration time.Duration) (count int) {
	w.OnSend = func(sender, receiver *world.Node, frame *wire.Frame) bool {
		if sender == from.Node && receiver == to.Node && frame.Ping {
			count++
		}
		return true
	}
	w.RunFor(duration)
	return count
}

func TestBusyNodeIsProbedRarelyUntilARequestDependsOnIt(t *testing.T) {
	w, busy, _ := startOverload(t)
	observer := w.nodes[nearNodeCount]
	w.RunFor(3 * time.Second)
	peer := observer.getPeer(busy)
	observer.Do(func() { peer.Call(newMessage("", ""), time.Minute, func(*wire.Message, error) {}) })
	require.LessOrEqual(t, w.countProbes(observer, busy, 3*time.Second), 3)
	require.True(t, peer.IsBusy())

	busy.Pause()
	observer.Do(func() { peer.Call(newMessage("key", ""), time.Minute, func(*wire.Message, error) {}) })
	require.True(t, w.RunUntil(timeouts.BusySuspicion+2*farRTT, peer.IsSuspected))
}

func TestUpkeepSlowsDownWhileTimersAreLate(t *testing.T) {
	w := newLinkWorld(t)
	node := w.nodes[0]
	require.Equal(t, time.Second, node.links.StretchInterval(time.Second, time.Minute))
	// The kernel gives the idle process the CPU once in 30 ms.
	for range 200 {
		node.Pause()
		w.RunFor(30 * time.Millisecond)
		node.Resume()
		w.RunFor(time.Microsecond)
	}
	require.Greater(t, node.links.StretchInterval(time.Second, time.Minute), 10*time.Second)
	require.Equal(t, 2*time.Second, node.links.StretchInterval(time.Second, 2*time.Second))
	w.RunFor(30 * time.Second)
	require.Equal(t, time.Second, node.links.StretchInterval(time.Second, time.Minute))
}

// stopWatching leaves the links of the world without keepalives.
func (w *linkWorld) stopWatching() {
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			from.Do(from.getPeer(to).Unwatch)
		}
	}
	w.RunFor(5 * time.Second)
}

func TestOnlyTheOverlaysMessagesMayStayUnacknowledged(t *testing.T) {
	w := newLinkWorld(t)
	w.stopWatching()
	sender, receiver := w.nodes[0], w.nodes[1]
	sender.Do(func() {
		sender.getPeer(receiver).Send(&wire.Message{Body: &wire.Message_Overlay{Overlay: &wire.OverlayMessage{}}})
	})
	require.Zero(t, w.countProbes(sender, receiver, 10*time.Second))
	sender.Do(func() { sender.getPeer(receiver).Send(newMessage("key", "")) })
	require.Equal(t, 1, w.countProbes(sender, receiver, 10*time.Second))
}
