package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// measureBacklogDuration submits requestCount requests of floodingTenant at each of entryNodes, with up to maxInFlightCount
// in progress at each. It repeats those that fail, and returns the time until all have succeeded.
func (s *script) measureBacklogDuration(entryNodes []*world.Node, requestCount, maxInFlightCount int) time.Duration {
	startedAt, remainingCount := s.Now(), requestCount*len(entryNodes)
	for _, node := range entryNodes {
		unsentCount := requestCount - maxInFlightCount
		var submit func()
		submit = func() {
			request := wire.NewLocateRequest()
			request.Tenant = uint32(floodingTenant)
			testbed.ConnectTo(node).Submit(s.id, request, func(response *wire.Response) {
				if response.Error != nil {
					s.AfterFunc(time.Duration(response.Error.RetryAfterMs)*time.Millisecond, submit)
				} else if remainingCount--; unsentCount > 0 {
					unsentCount--
					s.AfterFunc(0, submit)
				}
			})
		}
		for range maxInFlightCount {
			submit()
		}
	}
	s.runUntil(func() bool { return remainingCount == 0 })
	return s.Now() - startedAt
}

// newScriptWithBusyOwner returns a cluster in which other work saturates A, which another tenant uses too.
func newScriptWithBusyOwner(t *testing.T, ownerDelay time.Duration) *script {
	s := newScript(t)
	s.repeatRequest(s.getNode("B"), new(otherTenant), func(time.Duration) {})
	s.getNode("A").KeepBusy(ownerDelay)
	s.runFor(time.Second)
	return s
}

// A third of a core serves backlogRequestCount requests in 3.6 s.
const backlogRequestCount, maxBacklogDuration = 12000, 4500 * time.Millisecond

func TestBacklogThroughOtherSitesDrainsAtTheShareOfABusyOwner(t *testing.T) {
	for _, test := range []struct {
		ownerDelay time.Duration
		entrySites string
	}{{80 * time.Millisecond, "D"}, {40 * time.Millisecond, "X"}, {40 * time.Millisecond, "DEFGXY"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s := newScriptWithBusyOwner(t, test.ownerDelay)
			duration := s.measureBacklogDuration(s.getNodes(test.entrySites), backlogRequestCount/len(test.entrySites), 2000)
			require.Less(t, duration, maxBacklogDuration)
		})
	}
}

func TestWindowOfAnEarlierBacklogSoonLetsANewOnePass(t *testing.T) {
	s := newScriptWithBusyOwner(t, 40*time.Millisecond)
	s.writeAt("X")
	isMarked := false
	onReceive := s.OnReceive
	s.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			isMarked = isMarked || isAtSite(to, "X") && message.GetResponse().GetIsThrottled()
		}
		onReceive(from, to, frame)
	}
	s.AfterFunc(500*time.Millisecond, func() {
		request := wire.NewLocateRequest()
		request.Tenant = uint32(floodingTenant)
		testbed.ConnectTo(s.getNode("X")).Submit(s.id, request, func(*wire.Response) {})
	})
	s.measureBacklogDuration(s.getNodes("D"), backlogRequestCount, backlogRequestCount/2)
	s.runFor(2 * time.Second)
	require.True(t, isMarked, "X has a window")
	duration := s.measureBacklogDuration(s.getNodes("X"), backlogRequestCount, 2000)
	require.Less(t, duration, maxBacklogDuration+time.Second, "the window first doubles for five round trips")
}
