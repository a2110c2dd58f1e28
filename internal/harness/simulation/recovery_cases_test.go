package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// Each test is an interleaving that breaks a simpler version of I6, I7 or I8.

func TestRolledBackVoterWaitsForTheCandidateItVotedFor(t *testing.T) {
	s := newScript(t, useFiveReplicas)
	rollBack := s.copyDisk("D")
	s.dropStep(stepVote, "E", "ABC")
	s.getNode("A").Do(func() { s.getReplica("A").HandOver(s.getState("E").ReplicaId) })
	s.runUntilStep(stepVoteResponse, "D", "E")
	s.runFor(10 * time.Millisecond)
	s.partitionSites("E", anySite)
	s.partitionSites("A", "C")
	rollBack()
	isAcknowledged := s.startWrite("A")
	s.runFor(150 * time.Millisecond)
	require.False(t, isAcknowledged())
	s.runFor(2 * time.Second)
	require.True(t, s.isRecovering("D"))
	s.healAndVerify()
}

func TestLostAnswerCountsOnlyAfterHomeShardRead(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("A")
	healB := s.partitionSites("B", anySite)
	s.moveTo("A", "DEF")
	s.writeAt("D")
	s.partitionSites("ABC", "DEF")
	s.restartOnEmptyDisk(s.getNode("C"))
	rollBack()
	healB()
	s.startWrite("B")
	s.runUntil(func() bool { return s.getState("A") == nil })
	s.healAndVerify()
}

func TestGroupElectsAfterNewVotersMissTheEndOfJointConfiguration(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "DEF")
	s.runUntilStep(stepHandover, "A", "D")
	s.restartNodes(s.getNodes("EF")...)
	s.getNode("D").CutPower()
	require.True(t, location.IsJoint(s.getState("E").Record.Configuration))
	s.runFor(3 * time.Second)
	require.NotNil(t, s.getState("B"), "a retired voter deleted its state")
	s.healAndVerify()
}

func TestReportCoversWritesWhoseSyncIsPending(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.dropStep(stepAppend, "A", "C")
	s.getNode("A").Disk.SetExtraDelay(300 * time.Millisecond)
	s.startWrite("A")
	_, _, ack := s.runUntilStep(stepAck, "B", "A")
	s.runFor(10 * time.Millisecond)
	s.dropStep(stepAppend, "A", "B")
	rollBack()
	s.runFor(200 * time.Millisecond)
	require.True(t, s.isRecovering("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.GreaterOrEqual(t, s.getState("B").MinimumIndex, ack.GetRaft().Index)
	s.partitionSites("A", anySite)
	isAcknowledged := s.startWrite("B")
	s.runFor(3 * time.Second)
	require.False(t, isAcknowledged())
	s.getNode("A").Disk.SetExtraDelay(0)
	s.healAndVerify()
}

func TestRecoveryAsksVotersOfUnappliedConfiguration(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("A")
	s.startMove("A", "ABD")
	s.runUntilStep(stepEnterJoint, "A", "B")
	s.dropStep(stepAppend, "A", anySite)
	s.dropStep(stepHeartbeat, "A", anySite)
	s.runFor(50 * time.Millisecond)
	require.False(t, location.IsJoint(s.getState("B").Record.Configuration))
	s.partitionSites("D", anySite)
	s.dropStep(stepVote, anySite, anySite)
	rollBack()
	s.runFor(3 * time.Second)
	require.True(t, s.isRecovering("A"))
	s.healAndVerify()
}

func TestPromotedLearnerRecoversFromItsLearnerDisk(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "ABD")
	s.runUntilStep(stepAck, "D", "A")
	rollBack := s.copyDisk("D")
	s.runUntil(func() bool { return s.getMemberSites() == "ABD" })
	s.runFor(time.Second)
	s.dropStep(stepAppend, "A", "B")
	s.writeAt("A")
	s.partitionSites("A", anySite)
	rollBack()
	isAcknowledged := s.startWrite("B")
	s.runFor(5 * time.Second)
	require.False(t, isAcknowledged())
	s.healAndVerify()
}

func TestRecoveredReplicasElectAfterTheirBestReporterIsDestroyed(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepAppend, "A", anySite)
	s.startWrite("A")
	s.runFor(10 * time.Millisecond)
	s.restartNodes(s.getNodes("BC")...)
	s.runUntil(func() bool { return !s.isRecovering("B") && !s.isRecovering("C") })
	require.Greater(t, s.getState("B").MinimumIndex, s.group.LastCommitted().Index)
	s.destroyNode(s.getNode("A"))
	s.declareLost(s.getNode("A"))
	s.healAndVerify()
}

func TestRetriedCreationCannotPrepareWipedReplica(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	isAcknowledged := s.startWrite("A")
	creator, wiped, prepare := s.runUntilStep(stepPrepare, "A", "B")
	s.runUntilStep(stepRegister, "A", anySite)
	s.partitionSites("A", "C")
	s.runUntil(isAcknowledged)
	s.dropStep(stepReserve, anySite, anySite)
	s.restartOnEmptyDisk(wiped)
	s.runFor(time.Second)
	var reply *wire.Message
	creator.Do(func() {
		getFabric(creator).Links().GetPeer(wiped.Self).Call(prepare, time.Second, func(received *wire.Message, _ error) {
			reply = received
		})
	})
	s.runUntil(func() bool { return reply != nil })
	require.NotEmpty(t, reply.GetOutcome().Refusal)
	s.healAndVerify()
}

func TestHeartbeatDoesNotCommitDivergentTail(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("A", anySite)
	writer := s.connectClient(editorClient, "A")
	for range 5 {
		writer.submitEdits(1, 0)
		s.runFor(10 * time.Millisecond)
	}
	rollBack := s.copyDisk("A")
	writer.Close()
	s.writeAt("B")
	heal()
	s.waitForConvergence()
	s.dropStep(stepAppend, anySite, "A")
	rollBack()
	s.runUntil(func() bool { return !s.isRecovering("A") })
	s.checkContents()
	s.runFor(time.Second)
	s.healAndVerify()
}

func TestGroupElectsWhenUnpromotedLearnerHasTheBestLog(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepEnterJoint, "A", "BC")
	s.startMove("A", "ABD")
	s.runUntilStep(stepEnterJoint, "A", "D")
	s.getNode("A").CutPower()
	s.runFor(100 * time.Millisecond)
	_, pending := getFabric(s.getNode("D")).Engine().InspectLog(s.key, s.getState("D"))
	require.NotEmpty(t, pending)
	s.restartNodes(s.getNodes("ABC")...)
	s.healAndVerify()
}

func TestGroupElectsWhenOnlyRetiredVotersKnowThatJointConfigurationEnded(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "DEF")
	s.runUntilStep(stepLeaveJoint, "A", "D")
	for _, step := range []string{stepAppend, stepHeartbeat, stepHandover} {
		s.dropStep(step, "A", "DEF")
	}
	s.startWrite("A")
	s.runUntilStep(stepHandover, "A", "D")
	s.runFor(20 * time.Millisecond)
	require.True(t, location.IsJoint(s.getState("D").Record.Configuration))
	require.False(t, location.IsJoint(s.getState("B").Record.Configuration))
	s.healAndVerify()
}

func TestDelayedQueryOfDeadBootDoesNotSilenceLiveBoot(t *testing.T) {
	s := newScript(t)
	s.restartNodes(s.getNode("B"))
	// Only the frame with the query is slow, so it arrives after the next boot has connected.
	remove := s.addRule(stepQuery, "B", "A", func(from, _ *world.Node, _ *wire.Message) bool {
		s.machines[from.Index].extraRTT = 4 * time.Second
		return true
	})
	s.runUntilStep(stepQuery, "B", "A")
	remove()
	s.machines[s.getNode("B").Index].extraRTT = 0
	s.restartNodes(s.getNode("B"))
	s.runFor(3 * time.Second)
	s.partitionSites("C", anySite)
	require.Less(t, s.writeAt("A"), 100*time.Millisecond)
	s.healAndVerify()
}

func TestHomeShardRecoversFromOneWipedAndTwoRestartedReplicas(t *testing.T) {
	s := newScript(t)
	s.restartOnEmptyDisk(s.Nodes()[0])
	s.restartNodes(s.Nodes()[1:3]...)
	s.moveTo("A", "DEF")
	require.Positive(t, s.counters["recovery.REPLICA_STATUS_LOST"])
	s.healAndVerify()
}

func TestQuickWipeOfClosedReplicaIsRepairedBeforeTheNextDiskLoss(t *testing.T) {
	s := newScript(t)
	s.runFor(time.Minute)
	require.Nil(t, s.getReplica("A"))
	for _, site := range []string{"B", "A", "C"} {
		s.restartOnEmptyDisk(s.getNode(site))
		s.runFor(time.Minute)
	}
	s.healAndVerify()
}

func TestPausedNodeFindsThatItsClosedReplicaWasReplaced(t *testing.T) {
	s := newScript(t)
	s.runFor(time.Minute)
	s.getNode("B").Pause()
	s.runFor(2 * time.Minute)
	require.NotContains(t, s.getMemberSites(), "B")
	s.getNode("B").Resume()
	s.healAndVerify()
}

func TestRecoveryAsksRetiredVoter(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepRemoveLearners, anySite, anySite)
	s.startMove("A", "ABD")
	s.runUntilStep(stepRemoveLearners, "A", anySite)
	s.partitionSites("C", anySite)
	s.restartNodes(s.getNode("B"))
	s.runFor(2 * time.Second)
	require.True(t, s.isRecovering("B"))
	s.healAndVerify()
}

func TestReplicaFindsItsRemovalAfterAnAbsenceThatItDidNotNotice(t *testing.T) {
	s := newScript(t)
	absent, owner := s.getNode("C"), s.getNode("A")
	heal := s.partitionSites("C", anySite)
	owner.Do(func() { getFabric(owner).Links().GetPeer(absent.Self).Probe() })
	s.runFor(400 * time.Millisecond)
	s.startMove("A", "DEF")
	s.runUntil(func() bool { return s.getMemberSites() == "DEF" })
	s.getNode("D").Crash()
	heal()
	s.getNode("D").Start()
	s.waitForConvergence()
	s.healAndVerify()
}

func TestPausedCreatorCannotRegisterItsAbortedGroup(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.startWrite("A")
	s.runUntilStep(stepOutcome, "C", "A")
	s.getNode("A").Pause()
	s.runFor(30 * time.Second)
	require.Empty(t, getFabric(s.getNode("B")).Engine().Catalog().ListDormant(1))
	s.getNode("A").Resume()
	s.runUntilStep(stepRegister, "A", anySite)
	s.runFor(5 * time.Second)
	s.healAndVerify()
}
