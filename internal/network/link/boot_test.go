package link_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

func TestRestartAtAnyAddressReplacesTheBoot(t *testing.T) {
	for _, address := range []string{"b:1", "b:2"} {
		_, a, old := startPair(t)
		old.cutPower()
		b := old.startCopyAt(address)
		require.NoError(t, b.runCall(a))
		require.Equal(t, 1, a.restartCount)
		require.Equal(t, b.env.BootID, a.getLink(old).BootID())
		require.Equal(t, address, a.getLink(old).Node().Address)
		require.NoError(t, a.runCall(b))
	}
}

func TestChangedAddressIsLearnedFromAThirdNode(t *testing.T) {
	n, a, old := startPair(t)
	old.crash()
	n.runFor(time.Second)
	require.Error(t, a.runCall(old))
	third, b := n.startNode("c"), old.startCopyAt("b:2")
	require.NoError(t, b.runCall(third))
	require.NoError(t, third.runCall(a))
	// Stored configurations keep naming the addresses of earlier boots.
	n.waitUntil(2*time.Second, func() bool {
		for _, address := range []string{"b:3", "b:4", "b:5", "b:6"} {
			a.runTurn(a.GetPeer(&wire.Node{Name: "b", Site: "b", Address: address}).Probe)
		}
		return a.getLink(old).IsAvailable()
	})
}

func TestNewBootThatNothingWaitsForEndsItsSuspicionWithoutADial(t *testing.T) {
	n, a, old := startPair(t)
	old.crash()
	n.runFor(time.Second)
	require.Error(t, a.runCall(old))
	third := n.startNode("c")
	n.runFor(5 * time.Second)
	require.True(t, a.getLink(old).IsSuspected())
	b := old.startCopyAt("b:2")
	require.NoError(t, b.runCall(third))
	require.NoError(t, third.runCall(a))
	require.False(t, a.getLink(old).IsSuspected())
	n.runFor(10 * time.Second)
	require.False(t, a.getLink(old).IsConnected())
	require.NoError(t, a.runCall(b))
}

func TestReplyNeverReachesAnotherBoot(t *testing.T) {
	for _, isRestartKnown := range []bool{false, true} {
		n := newNetwork(t, 1)
		a, b := n.startNode("a"), n.startNode("b")
		b.holdsCalls = true
		a.startCall(b, "old")
		n.runFor(time.Second)
		a.crash()
		n.runFor(time.Second)
		a = a.startCopyAt("a:1")
		result := a.startCall(b, "new")
		if isRestartKnown {
			n.runFor(time.Second)
		}
		b.runTurn(func() { b.getLink(a).Reply(b.messages[0], b.messages[0]) })
		n.runFor(time.Second)
		require.Nil(t, result.reply)
	}
}

func TestDuplicateNameIsRefused(t *testing.T) {
	n, a, b := startPair(t)
	duplicate := n.startNodeAt("b", "b:2")
	require.Error(t, duplicate.runCall(a))
	require.Contains(t, duplicate.log.String(), "is already running at b:1")
	require.Empty(t, a.messages)
	require.NoError(t, a.runCall(b))
	require.Zero(t, a.restartCount+a.resetCount)
}

func TestSupersededBootIsNeverReinstated(t *testing.T) {
	n, a, old := startPair(t)
	old.pauseFor(5 * time.Second)
	b := old.startCopyAt("b:2")
	require.NoError(t, b.runCall(a))
	n.runFor(10 * time.Second)
	require.Error(t, old.runCall(a))
	require.Contains(t, old.log.String(), "superseded")
	require.Equal(t, b.env.BootID, a.getLink(b).BootID())
	require.Len(t, a.messages, 1)
}

func TestDelayedHelloOfDeadBootIsIgnored(t *testing.T) {
	n := newNetwork(t, 1)
	a, dead := n.startNode("a"), n.startNode("b")
	n.getExtraDelays = func(*endpoint, *wire.Frame) []time.Duration { return []time.Duration{2 * time.Second} }
	dead.startCall(a, "stale")
	n.runFor(3 * rtt)
	dead.cutPower()
	n.getExtraDelays = deliverOnce
	b := dead.startCopyAt("b:1")
	require.NoError(t, b.runCall(a))
	// The live boot is suspected when the hello arrives, so only its start counter protects it.
	b.pauseFor(3 * time.Second)
	a.runTurn(a.getLink(b).Probe)
	n.runFor(5 * time.Second)
	require.Equal(t, []string{"key:0"}, a.describeMessages())
	require.Zero(t, a.restartCount)
	require.NoError(t, b.runCall(a))
}

func TestRefusalsReachTheLog(t *testing.T) {
	for reason, configure := range map[string]func(a, b *process){
		"belongs to cluster": func(a, b *process) {
			require.NoError(t, b.runCall(a))
			a.runTurn(func() { a.FoundCluster(1) })
			b.runTurn(func() { b.FoundCluster(2) })
		},
		"store is lost": func(a, _ *process) {
			a.runTurn(func() { a.SetAdmission(func(*wire.Node) error { return errors.New("store is lost") }) })
		},
	} {
		n, a, b := startPair(t)
		configure(a, b)
		n.runFor(time.Second)
		a.messages = nil
		require.ErrorIs(t, b.runCall(a), link.ErrSuspected)
		require.ErrorIs(t, a.runCall(b), link.ErrSuspected)
		n.runFor(time.Minute)
		require.Contains(t, b.log.String(), reason)
		require.Empty(t, append(a.messages, b.messages...))
	}
}

func TestHelloMustMatchCertificateAndDialledNode(t *testing.T) {
	n := newNetwork(t, 1)
	a, b := n.startNode("a"), n.startNode("b")
	b.crash()
	c := n.startNodeAt("c", "b:1")
	require.Error(t, a.runCall(b))
	require.Contains(t, a.log.String(), "now belongs to node")
	c.env.Self.Site = "elsewhere"
	require.Error(t, c.runCall(n.startNode("d")))
	require.Contains(t, n.listeners["d:1"].log.String(), "has a certificate for")
	require.Empty(t, c.messages)
}
