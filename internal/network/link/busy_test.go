package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// startOverload gives busy twice the work that it can do, so its queue grows without end. observer waits for it.
func startOverload(t *testing.T) (w *linkWorld, busy, observer *linkNode) {
	w = newLinkWorld(t)
	busy, observer = w.nodes[0], w.nodes[1]
	busy.SetCPUSlowdown(1)
	busy.messageCost = 20 * time.Millisecond
	w.startCalls(w.nodes[2], busy, 20*time.Millisecond)
	w.startCalls(w.nodes[3], busy, 20*time.Millisecond)
	w.startCalls(observer, busy, time.Second)
	return w, busy, observer
}

func TestBusyNodeIsNotSuspectedAndSuspectsNobody(t *testing.T) {
	const duration = 10 * time.Second
	w, busy, observer := startOverload(t)
	w.startCalls(busy, observer, time.Second)
	peer, dialCount, probeCount := observer.getPeer(busy), observer.links.Statistics().DialCount, 0
	w.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		if from == observer.Node && to == busy.Node && frame.Ping {
			probeCount++
		}
		return true
	}
	for range duration / (10 * time.Millisecond) {
		observer.Do(func() { peer.ConfirmSilence(timeouts.ClientSilence) })
		require.False(t, w.RunUntil(10*time.Millisecond, peer.IsOverdue))
	}
	w.requireNoSuspicion()
	require.True(t, peer.IsBusy())
	require.Greater(t, peer.GetDelay(), 2*time.Second)
	require.Less(t, probeCount, int(duration/timeouts.BusyProbeDelay)+10)
	require.Equal(t, dialCount, observer.links.Statistics().DialCount)
	for _, measured := range []*link.Peer{peer, busy.getPeer(observer)} {
		rtt, _ := measured.RTT()
		require.Less(t, rtt, nearRTT+busy.messageCost, "the RTT excludes the wait for an event loop")
	}

	busy.messageCost = 0
	require.True(t, w.RunUntil(2*timeouts.BusyLifetime, func() bool { return !peer.IsBusy() }))
	require.Zero(t, peer.GetDelay())
}

func TestBusyNodeThatStopsIsSuspectedInTime(t *testing.T) {
	for name, stop := range map[string]func(*linkWorld, *world.Node){
		"pause":     func(_ *linkWorld, node *world.Node) { node.Pause() },
		"hung loop": func(_ *linkWorld, node *world.Node) { node.SetLoopHung(true) },
		"one-way partition": func(w *linkWorld, node *world.Node) {
			w.Block(func(from, _ *world.Node) bool { return from == node })
		},
	} {
		for offset := time.Duration(0); offset < timeouts.BusyProbeDelay; offset += 30 * time.Millisecond {
			w, busy, observer := startOverload(t)
			w.RunFor(3*time.Second + offset)
			require.True(t, observer.getPeer(busy).IsBusy())
			stop(w, busy.Node)
			require.True(t, w.RunUntil(timeouts.BusySuspicion+busy.messageCost+5*nearRTT, observer.getPeer(busy).IsSuspected), "%s at %v", name, offset)
		}
	}
}

func TestBusyNodeMayWaitLongerForTheCPU(t *testing.T) {
	w, busy, _ := startOverload(t)
	for range 10 {
		w.RunFor(530 * time.Millisecond)
		busy.Pause()
		w.RunFor(400 * time.Millisecond)
		busy.Resume()
	}
	w.requireNoSuspicion()
}

func TestNodeWhoseGoroutinesWaitForTheCPUIsNotSuspected(t *testing.T) {
	w, busy, observer := startOverload(t)
	w.RunFor(time.Second)
	for range 3 {
		for range 2000 {
			busy.NewGoroutine().Run(time.Millisecond, func() {})
		}
		w.RunFor(1900 * time.Millisecond)
	}
	w.requireNoSuspicion()
	busy.Pause()
	require.True(t, w.RunUntil(timeouts.BusySuspicion+5*nearRTT, observer.getPeer(busy).IsSuspected))
}

func TestDialOfABusyNodeIsNotRepeated(t *testing.T) {
	w, busy, _ := startOverload(t)
	w.RunFor(4 * time.Second)
	restarted := w.nodes[nearNodeCount]
	restarted.Crash()
	restarted.Start()
	restarted.Do(restarted.getPeer(busy).Watch)
	require.True(t, w.RunUntil(10*time.Second, restarted.getPeer(busy).IsConnected))
	require.Zero(t, restarted.links.Statistics().SuspicionCount)
	require.EqualValues(t, 1, restarted.links.Statistics().DialCount)
}

func TestBusyLoopIsNoStalledDisk(t *testing.T) {
	w, busy, _ := startOverload(t)
	w.RunFor(2 * time.Second)
	isSynced := false
	busy.Do(func() { busy.env.Disk.AfterSync(func() { isSynced = true }) })
	require.True(t, w.RunUntil(time.Minute, func() bool {
		require.Less(t, busy.env.Disk.StallDuration(), timeouts.ProbeStep)
		return isSynced
	}))
}

func TestExtendedCallOutlastsABusyPeriod(t *testing.T) {
	w, busy, observer := startOverload(t)
	w.RunFor(3 * time.Second)
	plain, extended := &callResult{}, &callResult{}
	observer.Do(func() {
		observer.getPeer(busy).Call(newMessage("", ""), time.Second, plain.recordReply)
		observer.getPeer(busy).Call(newMessage("", ""), time.Second, extended.recordReply).ExtendWhileBusy()
	})
	require.True(t, w.RunUntil(time.Minute, extended.isDone))
	require.ErrorIs(t, plain.err, link.ErrTimeout)
	require.NoError(t, extended.err)
}
