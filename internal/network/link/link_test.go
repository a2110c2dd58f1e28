package link_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

func TestHelloAddsNoRoundTrip(t *testing.T) {
	n := newNetwork(t, 1)
	a, b := n.startNode("a"), n.startNode("b")
	result := a.startCall(b, "text")
	require.Equal(t, 3*rtt, n.waitUntil(time.Second, result.isDone))
	require.Equal(t, "text", result.reply.GetOutcome().Refusal)
	require.Equal(t, b.env.BootID, a.getLink(b).BootID())
	measured, _ := a.getLink(b).RTT()
	require.Equal(t, rtt, measured)
}

func TestCallInLostFirstFrameFailsAtOnce(t *testing.T) {
	n := newNetwork(t, 1)
	a, b := n.startNode("a"), n.startNode("b")
	n.getExtraDelays = func(*endpoint, *wire.Frame) []time.Duration {
		n.getExtraDelays = deliverOnce
		return nil
	}
	var failure error
	a.runTurn(func() {
		a.getLink(b).Call(&wire.Message{}, time.Minute, func(_ *wire.Message, err error) { failure = err })
	})
	n.runFor(2 * time.Second)
	require.Error(t, failure)
}

func TestCallsNeedNoExtraFramesAndRTTExcludesHoldTime(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls = true
	for index := range 20 {
		a.startCall(b, "")
		n.runFor(rtt/2 + 30*time.Millisecond)
		b.runTurn(func() { b.getLink(a).Reply(b.messages[index], wire.NewOutcome(nil)) })
		n.runFor(200 * time.Millisecond)
	}
	require.Equal(t, []int{20, 20}, []int{a.frameCount, b.frameCount})
	measured, _ := b.getLink(a).RTT()
	require.Equal(t, rtt, measured)
}

func TestLoopbackCallIsDeferred(t *testing.T) {
	a, result := newNetwork(t, 1).startNode("a"), &callResult{}
	a.runTurn(func() {
		a.Self().Call(newMessage("key", "text"), time.Second, result.recordReply)
		require.Empty(t, a.messages)
	})
	a.network.runFor(0)
	require.Equal(t, "text", result.reply.GetOutcome().Refusal)
	require.Zero(t, a.frameCount)
}

func TestCancelSuppressesAFailureThatIsAlreadyQueued(t *testing.T) {
	n, a, b := startPair(t)
	b.crash()
	n.runFor(time.Second)
	require.ErrorIs(t, a.runCall(b), link.ErrSuspected)
	result := &callResult{}
	a.runTurn(func() { a.getLink(b).Call(newMessage("", ""), time.Second, result.recordReply).Cancel() })
	n.runFor(2 * time.Second)
	require.False(t, result.isDone())
}

func TestKeepalivesAreOneExchangePerPair(t *testing.T) {
	n, a, b := startPair(t)
	n.runFor(5 * time.Minute)
	require.Zero(t, a.frameCount+b.frameCount)
	require.True(t, a.getLink(b).IsConnected())
	a.runTurn(a.getLink(b).Watch)
	b.runTurn(b.getLink(a).Watch)
	n.runFor(time.Minute)
	require.InDelta(t, 60, a.frameCount+b.frameCount, 3)
	a.runTurn(a.getLink(b).Unwatch)
	b.runTurn(b.getLink(a).Unwatch)
	n.runFor(time.Hour)
	require.Zero(t, a.Statistics().ConnectionCount+b.Statistics().ConnectionCount)
	require.NoError(t, a.runCall(b))
}

func TestSimultaneousDialsLeaveOneConnection(t *testing.T) {
	for offset := time.Duration(0); offset < 3*rtt; offset += rtt / 4 {
		for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
			n := newNetwork(t, 1)
			a, b := n.startNode(names[0]), n.startNode(names[1])
			first := a.startCall(b, "")
			n.runFor(offset)
			require.NoError(t, b.runCall(a))
			n.runFor(10 * time.Second)
			require.NoError(t, first.err)
			require.Equal(t, 2, a.Statistics().ConnectionCount+b.Statistics().ConnectionCount)
			require.Zero(t, a.resetCount+b.resetCount)
		}
	}
}

func TestLargeMessageDelaysOnlyItsOwnKey(t *testing.T) {
	n, a, b := startPair(t)
	n.getExtraDelays = func(from *endpoint, frame *wire.Frame) []time.Duration {
		if from.isBulk && frame.Number > 1 && from.owner == a {
			return []time.Duration{6 * time.Second}
		}
		return []time.Duration{0}
	}
	a.runTurn(func() {
		a.getLink(b).SendAwaited(newMessage("x", strings.Repeat(".", 4_000_000)))
		a.getLink(b).Send(newMessage("x", "."))
		a.getLink(b).Send(newMessage("y", "."))
	})
	n.runFor(7 * time.Second)
	a.runTurn(func() { a.getLink(b).Send(newMessage("x", "..")) })
	n.runFor(rtt)
	require.Equal(t, []string{"y:1", "x:4000000", "x:1", "x:2"}, b.describeMessages())
	require.Zero(t, a.Statistics().SuspicionCount)
	require.Zero(t, a.resetCount+b.resetCount)
}

func TestFrequentMediumMessagesSwitchToBulkWithoutWaiting(t *testing.T) {
	n, a, b := startPair(t)
	var usedBulk []bool
	n.getExtraDelays = func(from *endpoint, frame *wire.Frame) []time.Duration {
		if len(frame.Messages) > 0 {
			usedBulk = append(usedBulk, from.isBulk)
		}
		return []time.Duration{0}
	}
	for index := range 4 {
		a.runTurn(func() { a.getLink(b).Send(newMessage("x", strings.Repeat(".", 50_000))) })
		n.runFor(2 * rtt)
		require.Len(t, b.messages, index+1)
	}
	require.Equal(t, []bool{false, false, true, true}, usedBulk)
}

func TestSilentBulkConnectionIsReplaced(t *testing.T) {
	n, a, b := startPair(t)
	b.runTurn(b.getLink(a).PrepareBulk)
	n.runFor(time.Second)
	runBulkCall := func() error {
		result := &callResult{}
		a.runTurn(func() {
			a.getLink(b).Call(newMessage("", strings.Repeat(".", 200_000)), time.Minute, result.recordReply)
		})
		n.waitUntil(6*time.Second, result.isDone)
		return result.err
	}
	require.NoError(t, runBulkCall())
	require.Len(t, a.endpoints, 2)
	a.endpoints[1].isStalled = true
	require.ErrorIs(t, runBulkCall(), link.ErrReset)
	require.NoError(t, runBulkCall())
	require.Positive(t, b.resetCount)
	require.Zero(t, a.Statistics().SuspicionCount)
}

func TestDialSeed(t *testing.T) {
	n, a, b := startPair(t)
	c := n.startNode("c")
	found := map[string]*link.Peer{}
	for _, address := range []string{"a:1", "b:1", "c:1", "unused:1"} {
		a.runTurn(func() {
			a.DialSeed(address, func(peer *link.Peer, err error) {
				require.Equal(t, peer == nil, err != nil)
				found[address] = peer
			})
		})
	}
	n.runFor(10 * time.Second)
	require.Equal(t, map[string]*link.Peer{"a:1": a.Self(), "b:1": a.getLink(b), "c:1": a.getLink(c), "unused:1": nil}, found)
	require.Equal(t, 2, a.Statistics().ConnectionCount)
	require.Zero(t, a.resetCount+b.resetCount)
}

func TestMutualSeedDialsWithEqualRanksLeaveOneConnection(t *testing.T) {
	n := newNetwork(t, 1)
	a, b := n.startNode("a"), n.startNode("b")
	requireSuccess := func(_ *link.Peer, err error) { require.NoError(t, err) }
	a.runTurn(func() { a.DialSeed("b:1", requireSuccess) })
	// Each real process numbers its own connections.
	n.lastID = 0
	b.runTurn(func() { b.DialSeed("a:1", requireSuccess) })
	n.runFor(10 * time.Second)
	require.Equal(t, 2, a.Statistics().ConnectionCount+b.Statistics().ConnectionCount)
	require.NoError(t, a.runCall(b))
	require.Zero(t, a.resetCount+b.resetCount)
}

func TestQueuedRequestOfACancelledCallIsNotSent(t *testing.T) {
	n, a, b := startPair(t)
	var last callResult
	a.runTurn(func() {
		request := newMessage("notes", strings.Repeat("x", 256<<10))
		for range 100 {
			a.getLink(b).Call(request, time.Minute, last.recordReply).Cancel()
		}
		a.getLink(b).Call(request, time.Minute, last.recordReply)
	})
	n.waitUntil(time.Minute, last.isDone)
	require.Less(t, len(b.describeMessages()), 20, "only the first window leaves before its cancellation")
}

func TestCallIsExtendedOnlyWhileItsPeerReportsProgress(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls = true
	result := &callResult{}
	a.runTurn(func() {
		a.getLink(b).Call(newMessage("", "slow"), time.Second, result.recordReply).ExtendWhileProgressing(time.Hour)
	})
	n.runFor(500 * time.Millisecond)
	request := b.messages[len(b.messages)-1]
	for range 10 {
		b.runTurn(func() { b.getLink(a).ReportProgress(request) })
		n.runFor(2500 * time.Millisecond)
		require.False(t, result.isDone())
	}
	n.waitUntil(4*time.Second, result.isDone)
	require.ErrorIs(t, result.err, link.ErrTimeout)
}
