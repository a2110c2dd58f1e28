package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestIdleCurrentReplicaWinsAgainstLaggingCandidate(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepAppend, "A", "C")
	s.writeAt("A")
	s.getNode("A").Crash()
	s.runFor(500 * time.Millisecond)
	s.getNode("C").Do(func() { s.getReplica("C").AwaitOwner(func() {}) })
	s.runUntil(func() bool { return s.isOwner("B") })
	s.healAndVerify()
}

func TestOwnerWithHungDiskFailsOver(t *testing.T) {
	s := newScript(t)
	s.getNode("A").Disk.SetHung(true)
	require.Less(t, s.writeAt("D"), time.Second)
	s.runFor(time.Second)
	require.True(t, s.isOwner("B") || s.isOwner("C"))
	s.healAndVerify()
}

func TestRemovedReplicasFormNoSecondGroup(t *testing.T) {
	s := newScript(t)
	healB := s.partitionSites("B", anySite)
	s.moveTo("A", "ACD")
	s.partitionSites("BC", anySite)
	s.moveTo("A", "ADE")
	healB()
	isAcknowledgedAtB, isAcknowledgedAtC := s.startWrite("B"), s.startWrite("C")
	s.writeAt("A")
	s.runFor(15 * time.Second)
	require.False(t, isAcknowledgedAtB() || isAcknowledgedAtC())
	s.healAndVerify()
}

func TestFollowerWithShorterLogCatchesUp(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	s.writeAt("A")
	rollBack()
	s.waitForConvergence()
	require.Equal(t, uint64(1), s.group.Configuration().Index)
	s.healAndVerify()
}

func TestMoveEndsAfterLostTransferAcknowledgement(t *testing.T) {
	s := newScript(t)
	healOutcome, healAck := s.dropStep(stepOutcome, "D", "A"), s.dropStep(stepAck, "D", "A")
	s.startMove("A", "ABD")
	s.runUntilStep(stepAck, "D", "A")
	healOutcome()
	healAck()
	s.runUntil(func() bool { return s.getMemberSites() == "ABD" })
	s.healAndVerify()
}

func TestReplicaWithoutStateIsNotOfferedOwnership(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepLastChunk, anySite, "D")
	s.startMove("A", "DAB")
	s.runFor(time.Second)
	require.Less(t, s.writeAt("D"), 500*time.Millisecond)
	require.Positive(t, s.counters[stepLastChunk])
	require.Zero(t, s.counters[stepHandover])
	require.True(t, s.isOwner("A"))
	s.healAndVerify()
}

func TestRepairStopsWhenSiteReturns(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.fabric.TransferBytesPerSecond = 200 << 10 })
	editor := s.connectClient(editorClient, "A")
	editor.submitEdits(12, largeEditBytes)
	s.runFor(2 * time.Second)
	heal := s.partitionSites("C", anySite)
	s.writeAt("A")
	s.runUntilStep(stepChunk, "A", "D")
	heal()
	s.addRule(stepLastChunk, anySite, anySite, func(_, to *world.Node, _ *wire.Message) bool {
		t.Errorf("%s received a whole transfer", to)
		return true
	})
	s.runUntil(func() bool { return !location.IsMoving(s.group.Configuration()) })
	require.Equal(t, "ABC", s.getMemberSites())
	require.Equal(t, uint64(3), s.getState("C").ReplicaId)
	s.healAndVerify()
}

// startClosedLoopEditor sends each edit thinkTime after the ack of the previous one.
func (s *script) startClosedLoopEditor(site string, thinkTime time.Duration) {
	editor := s.connectClient(editorClient, site)
	editor.onAck = func(time.Duration) { s.AfterFunc(thinkTime, func() { editor.submitEdits(1, 0) }) }
	editor.submitEdits(1, 0)
}

func TestDocumentDoesNotBounceWhenEachSiteMeasuresTheOtherAsBetter(t *testing.T) {
	s := newScript(t, followEditors)
	s.startClosedLoopEditor("A", 300*time.Millisecond)
	s.startClosedLoopEditor("Z", 300*time.Millisecond)
	for range 300 {
		for _, node := range s.Nodes() {
			s.machines[node.Index].extraRTT = 0
			if s.isOwner(node.Self.Site) {
				s.machines[node.Index].extraRTT = 15 * time.Millisecond
			}
		}
		s.runFor(time.Second)
	}
	require.LessOrEqual(t, s.counters["ownership.move"], 6)
	s.healAndVerify()
}

func TestFailedForwardIsNotRefunded(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	s.partitionSites("G", "A")
	var response *wire.Response
	s.readPage(s.getNode("G"), s.history.BeginRead("a read", 0), nil, func(received *wire.Response) { response = received })
	s.runUntilStep(stepForward, "B", "A")
	s.getNode("A").Crash()
	s.runUntil(func() bool { return response != nil })
	require.Equal(t, "B", response.Page.GetOwner())
	require.Equal(t, uint32(1), response.ForwardCount)
	s.healAndVerify()
}

func TestCutOffRegionOpensItsClosedDocumentCold(t *testing.T) {
	s := newScript(t)
	s.runFor(time.Minute)
	s.partitionSites("ABCDEFG", anySite)
	s.restartNodes(s.getNode("G"))
	s.writeAt("G")
	s.healAndVerify()
}

func TestReadAfterAnElectionIsNotConfirmedByItsDelayedAcks(t *testing.T) {
	s := newScript(t)
	s.getNode("A").Do(func() { s.getReplica("A").HandOver(s.getState("B").ReplicaId) })
	s.runUntilStep(stepAck, "AC", "B")
	s.getNode("B").Pause()
	heal := s.partitionSites("B", "AC")
	s.writeAt("A")
	var response *wire.Response
	s.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if isAtSite(from, "B") && isAtSite(to, "Z") && message.GetResponse() != nil {
				response = message.GetResponse()
			}
		}
		return s.handleSend(from, to, frame)
	}
	s.sendRequest("Z", "B", &wire.Request{Epoch: s.getState("B").Term, Operation: &wire.Request_Read{Read: &wire.Read{}}},
		func(*wire.Response) {})
	s.runFor(200 * time.Millisecond)
	heal()
	s.runFor(time.Second)
	s.getNode("B").Resume()
	s.runUntil(func() bool { return response != nil })
	require.Nil(t, response.Page)
	s.healAndVerify()
}

func TestDormantGroupIsRepairedAfterItsFirstOwnerIsWiped(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.startWrite("A")
	s.runUntilStep(stepRegister, "A", anySite)
	s.runUntilStep(stepAppend, anySite, anySite)
	s.restartOnEmptyDisk(s.getNode("A"))
	s.waitForConvergence()
	s.healAndVerify()
}

func TestMoveIsAbandonedWhenLearnerSharesItsNodeWithLiveVoter(t *testing.T) {
	s := newScript(t)
	shared := s.getNode("B")
	// The owner adds such a learner if it believes the voter lost while a later boot has it again.
	s.getNode("A").Do(func() {
		s.getReplica("A").ProposeConfiguration(func(next *wire.Configuration) {
			next.Members = append(next.Members, &wire.Member{
				ReplicaId: 4, Node: shared.Self, BootId: shared.Environment().BootID, Role: wire.Role_ROLE_LEARNER,
			})
			next.Members[1].Leaving = true
			next.NextReplicaId = 5
			next.TargetOwnerId = 1
		}, nil)
	})
	s.healAndVerify()
}
