package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// countStep returns a counter of the matching messages that are sent from now on.
func (s *script) countStep(step, from, to string) *int {
	count := new(int)
	s.addRule(step, from, to, func(_, _ *world.Node, _ *wire.Message) bool {
		*count++
		return true
	})
	return count
}

func TestMinimumPositionCoversMoveThatCommitsDuringRecovery(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "CBD")
	heals := []func(){s.dropStep(stepEnterJoint, "A", "CD")}
	s.runUntilStep(stepEnterJoint, "A", "B")
	heals = append(heals, s.dropStep(stepAppend, "A", "CD"))
	healAcks := s.dropStep(stepAck, "B", "A")
	s.runFor(20 * time.Millisecond)
	rollBack := s.copyDisk("B")
	// A and B commit the joint configuration and this edit at once, so C and D need neither.
	isAcknowledged := s.startWrite("A")
	s.runFor(20 * time.Millisecond)
	healAcks()
	s.runUntil(isAcknowledged)
	committed := s.group.LastCommitted()

	s.runFor(50 * time.Millisecond)
	// The partition is short, so it only delays the query to A.
	deliverQuery := s.partitionSites("A", "B")
	rollBack()
	reportCount := s.countStep(stepReport, "CD", "B")
	s.runUntil(func() bool { return *reportCount == 2 })
	for _, heal := range heals {
		heal()
	}
	s.sendRequest("A", "A", wire.NewLocateRequest(), func(*wire.Response) {}) // Its heartbeat restarts replication.
	s.dropStep(stepHandover, "A", anySite)
	s.runUntilStep(stepHandover, "A", anySite)
	deliverQuery()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Equal(t, 4, *reportCount, "C and D must each report in exactly two rounds")
	require.GreaterOrEqual(t, s.getState("B").MinimumIndex, committed.Index)
	s.healAndVerify()
}

func TestOnlyFollowerThatLostAcknowledgedEntriesCausesNewTerm(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	term := s.getState("A").Term
	s.getNode("B").CutPower()
	s.writeAt("A")
	s.getNode("B").Start()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.waitForConvergence()
	require.Equal(t, term, s.getState("A").Term)

	rollBack()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Greater(t, s.getState("A").Term, term)
	s.healAndVerify()
}

func TestStalledFollowerGetsFewHeartbeatsAndOthersNone(t *testing.T) {
	s := newScript(t)
	s.partitionSites("B", "C")
	s.restartNodes(s.getNode("C"))
	s.runFor(time.Second)
	s.writeAt("A")
	stalledCount := s.countStep(stepHeartbeat, "A", "C")
	currentCount := s.countStep(stepHeartbeat, "A", "B")
	s.runFor(5 * time.Second)
	require.True(t, s.isRecovering("C"))
	require.Nil(t, s.getReplica("C"), "a message that nothing waits for loaded the recovering replica")
	require.Positive(t, *stalledCount)
	require.Less(t, *stalledCount, 10)
	require.Zero(t, *currentCount)
	s.healAndVerify()
}

func TestRecoveringVoterAnswersCampaignWithoutItsRepetition(t *testing.T) {
	s := newScript(t)
	s.closeWithoutResumption()
	term := s.getState("A").Term
	s.getNode("C").Disk.SetExtraDelay(60 * time.Millisecond)
	s.restartNodes(s.getNode("B"))
	s.runUntilStep(stepReport, "A", "B")
	s.dropStep(stepPreVote, "A", "C")
	s.dropStep(stepVote, "A", "C")
	require.Less(t, s.writeAt("A"), 100*time.Millisecond)
	require.Equal(t, term+1, s.getState("A").Term)
	s.healAndVerify()
}
