package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// newScriptWithIdleOwner returns a document whose followers have closed it, and whose owner A has a subscriber.
func newScriptWithIdleOwner(t *testing.T) (s *script, subscriber *client) {
	s = newScript(t)
	subscriber = s.connectClient(viewerClient, "A")
	s.runFor(40 * time.Second)
	require.True(t, s.isOwner("A"))
	require.Nil(t, s.getReplica("C"))
	return s, subscriber
}

// restrictOwnerToFollower leaves A only its link to C. It then has a quorum, and no site for a repair.
func (s *script) restrictOwnerToFollower(blocksInbound, blocksOutbound bool) {
	s.injected.addActiveFault(s.Block(func(from, to *world.Node) bool {
		return blocksInbound && isAtSite(to, "A") && !isAtSite(from, "AC") || blocksOutbound && isAtSite(from, "A") && !isAtSite(to, "AC")
	}).Heal)
}

func TestSubscriberOfAnOwnerThatABatchHasReplacedIsTold(t *testing.T) {
	for name, test := range map[string]struct{ blocksInbound, blocksOutbound bool }{
		"both directions": {true, true}, "inbound": {true, false}, "outbound": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, subscriber := newScriptWithIdleOwner(t)
			s.restrictOwnerToFollower(test.blocksInbound, test.blocksOutbound)
			s.runFor(timeouts.ClosedRepair)
			s.runUntil(func() bool { return s.getMemberSites() == "BCD" })
			s.writeAt("B")
			s.runUntil(func() bool { return subscriber.isStalled || subscriber.reader.Position() == s.group.Seq() })
			s.healAndVerify()
		})
	}
}

func TestIdleOwnerSendsHeartbeatsOnlyWhileAVoterIsUnavailable(t *testing.T) {
	s, _ := newScriptWithIdleOwner(t)
	heartbeatCount := s.countSteps(stepHeartbeat, "A", "BC")
	s.runFor(time.Minute)
	require.Zero(t, *heartbeatCount)

	s.restrictOwnerToFollower(true, true)
	s.runFor(20 * time.Second)
	require.InDelta(t, 2, *heartbeatCount, 1)
	require.Nil(t, s.getReplica("C"), "a heartbeat must not load a closed follower")
	require.True(t, s.isOwner("A"))
}
