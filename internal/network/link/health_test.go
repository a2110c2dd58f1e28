package link_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/network/link"
)

func TestCrashOfWatchedPeerIsKnownWithinTwoRTTs(t *testing.T) {
	n, a, b := startPair(t)
	a.runTurn(a.getLink(b).Watch)
	b.crash()
	n.waitUntil(2*rtt, a.getLink(b).IsSuspected)
	n.runFor(time.Minute)
	require.Equal(t, time.Minute, a.getLink(b).DownDuration().Round(5*time.Second))
	b = n.startNode("b")
	n.waitUntil(1200*time.Millisecond, a.getLink(b).IsAvailable)
	require.Equal(t, 1, a.restartCount)
}

func TestPartitionIsFoundAndHeals(t *testing.T) {
	for _, direction := range [][2]string{{"a", "b"}, {"b", "a"}} {
		n, a, b := startPair(t)
		n.blocked[direction] = true
		result := a.startCall(b, "")
		n.waitUntil(2*rtt+130*time.Millisecond, a.getLink(b).IsOverdue)
		require.False(t, a.getLink(b).IsSuspected())
		n.waitUntil(210*time.Millisecond, result.isDone)
		require.ErrorIs(t, result.err, link.ErrSuspected)
		n.runFor(time.Minute)
		clear(n.blocked)
		n.waitUntil(3*time.Second, a.getLink(b).IsAvailable)
		require.NoError(t, a.runCall(b))
		require.NoError(t, b.runCall(a))
	}
}

func TestSlowReplyIsNotSuspicionButAPauseIs(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls = true
	require.ErrorIs(t, a.runCall(b), link.ErrTimeout)
	require.Zero(t, a.Statistics().SuspicionCount)
	result := a.startCall(b, "")
	n.runFor(5 * time.Second)
	b.pauseFor(time.Second)
	n.waitUntil(3*rtt+330*time.Millisecond, result.isDone)
	require.ErrorIs(t, result.err, link.ErrSuspected)
	n.waitUntil(time.Second, a.getLink(b).IsAvailable)
	require.Zero(t, a.resetCount)
}

func TestLocalPauseCausesNoSuspicion(t *testing.T) {
	for pause := 100 * time.Millisecond; pause < time.Minute; pause += pause / 3 {
		n, a, b := startPair(t)
		c := n.startNode("c")
		a.runTurn(a.getLink(b).Probe)
		a.runTurn(a.getLink(c).Probe)
		a.pauseFor(pause)
		n.runFor(pause + 5*time.Second)
		require.Zero(t, a.Statistics().SuspicionCount, "pause=%v", pause)
	}
}

func TestDiskStallReachesPeers(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls, b.isDiskHung = true, true
	b.runTurn(func() { b.env.Disk.AfterSync(func() {}) })
	a.startCall(b, "")
	elapsed := n.waitUntil(time.Second, func() bool { return !a.getLink(b).IsAvailable() })
	require.Equal(t, 500*time.Millisecond+rtt/2, elapsed)
	require.False(t, a.getLink(b).IsSuspected())
	require.False(t, b.Self().IsAvailable())
	b.runTurn(func() { b.env.Disk.HandleSynced(b.lastSyncID) })
	n.waitUntil(rtt, a.getLink(b).IsAvailable)
}

func TestIsolationIsDistinguishedFromPeerFailure(t *testing.T) {
	n, a, b := startPair(t)
	var others []*process
	for index := range 8 {
		others = append(others, n.startNode(fmt.Sprint("other", index)))
		require.NoError(t, a.runCall(others[index]))
	}
	n.blocked[[2]string{"a", "b"}] = true
	require.Error(t, a.runCall(b))
	require.False(t, a.IsIsolated())
	n.runFor(time.Second)
	for _, other := range others {
		n.blocked[[2]string{"a", other.env.Self.Name}] = true
	}
	require.Error(t, a.runCall(others[0]))
	require.True(t, a.IsIsolated())
	n.runFor(20 * time.Second)
	clear(n.blocked)
	n.waitUntil(3*time.Second, func() bool { return !a.IsIsolated() })
}

// failNearbyRegion cuts a off from its 21 nearest peers, but not from distant, and counts its verdicts of isolation.
func failNearbyRegion(t *testing.T) (n *network, a, distant *process, verdictCount int) {
	n, a, _ = startPair(t)
	var region []*process
	for index := range 20 {
		region = append(region, n.startNode(fmt.Sprint("near", index)))
		require.NoError(t, a.runCall(region[index]))
	}
	n.getExtraDelays = func(*endpoint, *wire.Frame) []time.Duration { return []time.Duration{20 * time.Millisecond} }
	distant = n.startNode("distant")
	require.NoError(t, a.runCall(distant))
	n.blocked[[2]string{"a", "b"}] = true
	for _, near := range region {
		n.blocked[[2]string{"a", near.env.Self.Name}] = true
	}
	for _, near := range region {
		_ = a.runCall(near)
		n.runFor(300 * time.Millisecond)
		if a.IsIsolated() {
			verdictCount++
			require.NoError(t, a.runCall(distant))
		}
	}
	return n, a, distant, verdictCount
}

// journal/decisions/parallel-detection.md
func TestNodeBesideAFailedRegionIsNeverIsolated(t *testing.T) {
	var symptom error
	if _, _, _, verdictCount := failNearbyRegion(t); verdictCount > 0 {
		symptom = fmt.Errorf("%d verdicts of isolation, although a distant peer answers", verdictCount)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestNodeBesideAFailedRegionTakesItselfForIsolatedAtMostOnce(t *testing.T) {
	n, a, distant, verdictCount := failNearbyRegion(t)
	require.LessOrEqual(t, verdictCount, 1)

	n.blocked[[2]string{"a", "distant"}] = true
	require.Error(t, a.runCall(distant))
	require.True(t, a.IsIsolated())
}

func TestOldAcknowledgementDoesNotEndASuspicion(t *testing.T) {
	n, a, b := startPair(t)
	require.NoError(t, b.runCall(a)) // b does not acknowledge the reply yet.
	n.blocked[[2]string{"a", "b"}] = true
	require.ErrorIs(t, a.runCall(b), link.ErrSuspected)
	b.startCall(a, "")
	n.runFor(rtt)
	require.True(t, a.getLink(b).IsSuspected())
}

func TestBusyLinkThatFallsSilentIsSuspectedWithoutARequest(t *testing.T) {
	n, a, b := startPair(t)
	a.runTurn(a.getLink(b).Watch)
	for range 100 {
		b.startCall(a, "")
		n.runFor(20 * time.Millisecond)
	}
	b.pauseFor(time.Second)
	n.waitUntil(2*rtt+250*time.Millisecond, a.getLink(b).IsSuspected)
}

func TestIsolationDoesNotWaitForASlowFirstPeer(t *testing.T) {
	n, a, b := startPair(t)
	require.NoError(t, a.runCall(n.startNode("c")))
	// The notice lengthens the timeouts of b.
	a.runTurn(func() {
		a.HandleFrame(a.endpoints[0].id, &wire.Frame{BusyDelayMs: 100, BusyNotice: &wire.BusyNotice{}})
	})
	n.blocked[[2]string{"a", "b"}], n.blocked[[2]string{"a", "c"}] = true, true
	a.startCall(b, "")
	n.waitUntil(time.Second, a.IsIsolated)
	require.False(t, a.getLink(b).IsSuspected())
}

func TestLinkThatWasVerySlowRecoversSoonAfterAPartition(t *testing.T) {
	for partitionDuration := time.Second; partitionDuration < time.Minute; partitionDuration += 3 * time.Second {
		n, a, b := startPair(t)
		a.runTurn(a.getLink(b).Watch)
		for _, delay := range []time.Duration{350 * time.Millisecond, time.Second, 2500 * time.Millisecond, 6 * time.Second} {
			n.getExtraDelays = func(*endpoint, *wire.Frame) []time.Duration { return []time.Duration{delay} }
			n.runFor(10*time.Second + 4*delay)
		}
		n.blocked[[2]string{"a", "b"}], n.getExtraDelays = true, deliverOnce
		n.runFor(partitionDuration)
		clear(n.blocked)
		n.waitUntil(8*time.Second, func() bool { return a.runCall(b) == nil })
		measured, _ := a.getLink(b).RTT()
		require.Equal(t, rtt, measured, "partitionDuration=%v", partitionDuration)
	}
}

func TestBulkTimeoutDependsOnProgressAndNotOnSize(t *testing.T) {
	n, a, b := startPair(t)
	a.runTurn(a.getLink(b).PrepareBulk)
	n.runFor(time.Second)
	a.endpoints[1].isStalled, b.endpoints[1].isStalled = true, true
	result := a.startCall(b, strings.Repeat(".", 16<<20))
	for range 10 {
		b.runTurn(func() { b.HandleProgress(b.endpoints[1].id) })
		n.runFor(time.Second)
	}
	require.False(t, result.isDone())
	n.waitUntil(5*time.Second, result.isDone)
	require.ErrorIs(t, result.err, link.ErrReset)

	// The reply must not take the other end's half of the silent connection.
	result = a.startCall(b, strings.Repeat(".", 1<<20))
	n.waitUntil(time.Second, result.isDone)
	require.NoError(t, result.err)
}
