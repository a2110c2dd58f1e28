package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rules 2, 3, 4 and 10 of docs/internals/consensus.md for a document.

// regionSites are all sites without a replica of the home shard.
const regionSites = "ABCDEFGXYZ"

func (s *script) cutOffHomeShard() (heal func()) { return s.partitionSites(regionSites, anySite) }

func (s *script) deleteAt(site string) {
	s.t.Helper()
	s.requestDeletion(s.getNode(site))
	s.runUntil(s.isDeleted)
}

func (s *script) runUntilDiscarded(sites string) {
	s.t.Helper()
	for _, node := range s.getNodes(sites) {
		s.runUntil(func() bool { return s.getState(node.Self.Site) == nil })
	}
}

func TestFormerVotersOnOldDisksBecomeForwardingPointers(t *testing.T) {
	for name, isDeleted := range map[string]bool{"moved": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			rollBacks := []func(){s.copyDisk("A"), s.copyDisk("B"), s.copyDisk("C")}
			s.moveTo("A", "DEF")
			s.writeAt("D")
			if isDeleted {
				s.deleteAt("D")
				s.runUntilDiscarded("DEF")
			}
			s.partitionSites("ABC", "DEF")
			for _, rollBack := range rollBacks {
				rollBack()
			}
			s.runUntilDiscarded("ABC")
			require.Equal(t, isDeleted, getFabric(s.getNode("A")).Engine().Catalog().FindRecord(s.key).Configuration.Deleted)
		})
	}
}

// C is intact and has missed the whole move. The home shard knows only that D and E were learners.
func TestRecoveryWaitsForRegisteredLearners(t *testing.T) {
	s := newScript(t)
	rollBackA, rollBackB := s.copyDisk("A"), s.copyDisk("B")
	healC := s.partitionSites("C", anySite)
	s.runFor(3 * time.Second)
	s.startMove("A", "ADE")
	s.runUntilStep(stepEnterJoint, "A", "B")
	s.dropStep(stepPublish, anySite, anySite)
	s.runUntil(func() bool { return s.getMemberSites() == "ADE" })
	s.writeAt("A")
	s.partitionSites("ABC", "DE")
	rollBackA()
	rollBackB()
	healC()
	s.runFor(4 * time.Second)
	require.True(t, s.isRecovering("A"))
	require.True(t, s.isRecovering("B"))
	s.healAndVerify()
}

// A commits the end of the joint configuration and an edit with an acknowledgement that B's old disk
// lacks. The new voters C and D have reported before they got the edit, and A reports as a retired voter.
func TestSecondRoundFindsEditThatCommittedWithAckOfPreviousBoot(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "CBD")
	healEnd := s.dropStep(stepLeaveJoint, "A", "CD")
	s.runUntilStep(stepLeaveJoint, "A", "B")
	healC := s.dropStep(stepAppend, "A", "C")
	s.dropStep(stepAppend, "A", "D")
	s.dropStep(stepHandover, "A", anySite)
	s.runFor(20 * time.Millisecond)
	rollBack := s.copyDisk("B")
	isAcknowledged := s.startWrite("A")
	s.runFor(80 * time.Millisecond)

	// The partition is short, so it only delays the query to A.
	deliverQuery := s.partitionSites("A", "B")
	rollBack()
	reportCount := s.countSteps(stepReport, "CD", "B")
	s.runUntil(func() bool { return *reportCount == 2 })
	healEnd()
	healC()
	s.runUntil(isAcknowledged)
	committed := s.group.LastCommitted()
	deliverQuery()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.GreaterOrEqual(t, s.getState("B").MinimumIndex, committed.Index)
	s.healAndVerify()
}

func TestRestartOfMemberRepeatsQueriesAndThenHomeShardRead(t *testing.T) {
	s := newScript(t)
	// C cannot recover without A's answer, so it is never intact.
	s.partitionSites("A", "C")
	s.restartNodes(s.getNodes("BC")...)
	_, shardNode, _ := s.runUntilStep(stepShardRead, "B", anySite)
	releaseRead := shardNode.HoldConnections(s.getNode("B"))
	previousBootID := s.getNode("C").Environment().BootID
	s.restartNodes(s.getNode("C"))
	var steps []string
	for _, route := range [][3]string{{stepReport, "C", "B"}, {stepShardRead, "B", anySite}} {
		s.addRule(route[0], route[1], route[2], func(_, _ *world.Node, _ *wire.Message) bool {
			steps = append(steps, route[0])
			return true
		})
	}
	s.runUntil(func() bool {
		return getFabric(s.getNode("B")).Links().GetPeer(s.getNode("C").Self).BootID() != previousBootID
	})
	releaseRead()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Equal(t, []string{stepReport, stepShardRead}, steps)
	s.healAndVerify()
}

func TestVoterBehindItsMinimumDoesNotReplaceHomeShardRead(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	s.cutOffHomeShard()
	healAppends := s.dropStep(stepAppend, anySite, "B")
	rollBack()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.restartNodes(s.getNode("C"))
	s.runFor(3 * time.Second)
	require.True(t, s.isRecovering("C"))
	healAppends()
	s.writeAt("A")
	s.runUntil(func() bool { return !s.isRecovering("C") })
	s.healAndVerify()
}

func TestCutOffRegionRecoversOneVoterAndThenFailsOver(t *testing.T) {
	s := newScript(t)
	s.cutOffHomeShard()
	s.restartNodes(s.getNode("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.getNode("A").CutPower()
	s.writeAt("B")
	s.healAndVerify()
}

func TestReplacementOnTheSameNodeDoesNotAnswerForTheOldReplicaID(t *testing.T) {
	s := newScript(t)
	node, query := s.getNode("B"), &wire.Query{Key: s.key, GroupId: s.group.Configuration().GroupId, ReplicaId: s.getState("B").ReplicaId}
	getStatus := func() wire.ReplicaStatus {
		return getFabric(node).Engine().AnswerQuery(getFabric(node).Links().Self(), query).Status
	}
	s.restartOnEmptyDisk(node)
	s.writeAt("A")
	s.runUntil(func() bool { return s.getState("B") != nil })
	require.Greater(t, s.getState("B").ReplicaId, query.ReplicaId)
	require.Equal(t, wire.ReplicaStatus_REPLICA_STATUS_LOST, getStatus())
	s.waitForConvergence()
	require.Equal(t, wire.ReplicaStatus_REPLICA_STATUS_REMOVED, getStatus())
	s.healAndVerify()
}

// No link fails after E's replica has started, so only its own lack of any commit makes it ask the others.
func TestReplicaFindsThatItWasReplacedWhileDormant(t *testing.T) {
	config := newScriptConfig()
	useFiveReplicas(&config)
	s := newEmptyScript(t, config)
	isAcknowledged := s.startWrite("A")
	s.runUntilStep(stepRegister, "A", anySite)
	s.partitionSites("DE", s.getHomeSites())
	heal := s.partitionSites("DE", "ABCFG")
	s.runUntil(isAcknowledged)
	initial := s.group.Configuration()
	s.moveTo("A", "ABCFG")
	s.runFor(30 * time.Second)
	heal()
	s.runFor(time.Minute)

	candidate, voter := initial.Members[3], initial.Members[4]
	request := &wire.RaftMessage{
		GroupId: initial.GroupId, Type: int32(raftpb.MsgVote), From: candidate.ReplicaId, To: voter.ReplicaId, Term: 2, LogTerm: 1, Index: 1,
	}
	sender := s.getNode(candidate.Node.Site)
	sender.Do(func() {
		getFabric(sender).Links().GetPeer(voter.Node).Send(&wire.Message{Key: s.key, Body: &wire.Message_Raft{Raft: request}})
	})
	s.runUntilStep(stepVoteResponse, voter.Node.Site, anySite)
	s.runFor(15 * time.Second)
	require.Nil(t, s.getState(voter.Node.Site))
	s.healAndVerify()
}

func TestIntactReplicaFindsItsRemovalAfterTheOtherFormerVotersAreWiped(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("C", anySite)
	s.runFor(3 * time.Second)
	s.moveTo("A", "DEF")
	s.runFor(30 * time.Second)
	s.restartOnEmptyDisk(s.getNode("A"))
	s.restartOnEmptyDisk(s.getNode("B"))
	heal()
	s.runUntilDiscarded("C")
	s.healAndVerify()
}

// B's query to C has failed, and A's answer is in flight. It predates the removal, so it must not count.
func TestRemovalStartsRunningSurveyAgain(t *testing.T) {
	s := newScript(t)
	s.getNode("C").Crash()
	s.destroyNode(s.getNode("C"))
	s.getNode("A").Disk.SetExtraDelay(100 * time.Millisecond)
	asker := s.getNode("B")
	s.restartNodes(asker)
	s.runUntilStep(stepQuery, "B", "A")
	s.runFor(30 * time.Millisecond)
	queryCount, reportCount := s.countSteps(stepQuery, "B", "A"), s.countSteps(stepReport, "A", "B")
	asker.Do(func() { getFabric(asker).Membership().DeclareLost("C", "", nil) })
	s.runFor(10 * time.Millisecond)
	require.Equal(t, []int{1, 0}, []int{*queryCount, *reportCount})
}
