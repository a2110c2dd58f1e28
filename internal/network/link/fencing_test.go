package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSupersededPair returns a node, and two running processes of another. The first has accepted the clone.
func startSupersededPair(t *testing.T) (n *network, a, original, clone *process) {
	n, a, original = startPair(t)
	original.pauseFor(2 * time.Second)
	clone = original.startCopyAt("b:2")
	require.NoError(t, clone.runCall(a))
	n.runFor(2 * time.Second)
	return n, a, original, clone
}

func TestSupersededBootIsRefusedAfterThePeerRestarts(t *testing.T) {
	n, a, original, clone := startSupersededPair(t)
	a.crash()
	a = a.startCopyAt("a:1")
	clone.pauseFor(time.Second)
	original.runTurn(original.getLink(a).Watch)
	require.Error(t, original.runCall(a))
	n.runFor(time.Minute)
	require.Empty(t, a.messages)
	require.ErrorContains(t, original.CheckOwnAdmission(), "is already running at b:2")
	require.False(t, original.isDead)
	require.NoError(t, clone.runCall(a))
	require.NoError(t, clone.CheckOwnAdmission())
}

func TestFencePrecedesTheMessagesOfAThirdNode(t *testing.T) {
	for _, fenceAge := range []time.Duration{0, time.Minute} {
		n, a, original := startPair(t)
		third := n.startNode("c")
		require.NoError(t, original.startCopyAt("b:2").runCall(third))
		n.runFor(fenceAge)
		require.NoError(t, original.runCall(a))
		require.NoError(t, third.runCall(a))
		a.messages = nil
		require.Error(t, original.runCall(a))
		require.Empty(t, a.messages)
	}
}

func TestSupersededBootHandlesNoMessageForItsSuccessor(t *testing.T) {
	n, a, original, clone := startSupersededPair(t)
	require.Error(t, original.runCall(a))
	n.runFor(rtt)
	clone.crash()
	n.listeners["b:2"] = original
	n.runFor(rtt)
	require.Error(t, a.runCall(clone))
	require.Empty(t, original.messages)
}

func TestSupersededBootTakesOverWhenItsSuccessorStops(t *testing.T) {
	n, a, original, clone := startSupersededPair(t)
	original.runTurn(original.getLink(a).Watch)
	n.runFor(time.Minute)
	clone.cutPower()
	n.waitUntil(5*time.Second, func() bool { return original.isDead })
	require.NoError(t, n.listeners["b:1"].runCall(a))
}

func TestEmptyDiskRestartsAtOnceAboveTheKnownCounter(t *testing.T) {
	n, a, b := startPair(t)
	for range 3 {
		b.crash()
		b = b.startCopyAt("b:1")
		require.NoError(t, b.runCall(a))
	}
	b.cutPower()
	wiped := n.startNode("b")
	wiped.startCall(a, "")
	n.waitUntil(time.Second, func() bool { return wiped.isDead })
	require.NoError(t, n.listeners["b:1"].runCall(a))
}

func TestEmptyDisksThatAcceptEachOtherRestartAtOnce(t *testing.T) {
	n, a, b := startPair(t)
	b.crash()
	b = b.startCopyAt("b:1")
	require.NoError(t, b.runCall(a))
	b.cutPower()
	a.runTurn(func() { a.FoundCluster(1) })
	wiped, sibling := n.startNode("b"), n.startNode("c")
	for _, joining := range []*process{wiped, sibling} {
		joining.runTurn(func() { joining.JoinCluster(1) })
	}
	require.NoError(t, wiped.runCall(sibling))
	wiped.startCall(a, "")
	n.waitUntil(time.Second, func() bool { return wiped.isDead })
}

func TestStalledDiskDoesNotHoldMessagesBehindAFence(t *testing.T) {
	n, a, _ := startPair(t)
	a.isDiskHung = true
	require.NoError(t, n.startNode("c").runCall(a))
}

func TestSupersededBootTakesOverWhenItKnowsALaterBootThanItsPeer(t *testing.T) {
	n, a, original, clone := startSupersededPair(t)
	clone.crash()
	third, later := n.startNode("c"), clone.startCopyAt("b:3")
	require.NoError(t, later.runCall(third))
	require.Error(t, original.runCall(third))
	later.crash()
	third.crash()
	original.runTurn(original.getLink(a).Watch)
	n.waitUntil(10*time.Second, func() bool { return original.isDead })
}
