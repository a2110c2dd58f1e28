package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// Each test reproduces what a failing seed did. The seed itself would not do: any change to the
// protocol's timing gives it another run.

func TestNewLeaderTransfersStateBeforeItsFirstCommit(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("C", anySite)
	s.writeAt("A")
	s.runFor(time.Second)
	s.writeAt("A")
	s.writeAt("A")
	s.writeSnapshot(s.getNode("A"), s.group.Seq())
	s.writeAt("A")
	s.writeAt("A")
	s.getNode("A").Crash()
	heal()
	s.writeAt("B")
	require.Positive(t, s.counters[stepLastChunk])
	s.healAndVerify()
}

func TestHomeShardShrinksWhenTooFewFailureDomainsRemain(t *testing.T) {
	config := newSmallScriptConfig()
	config.sites = config.sites.SelectSites([]int{0, 1, 2, 3, 4})
	s := newEmptyScript(t, config)
	s.writeAt("A")
	s.destroyNode(s.getNode("E"))
	s.declareLost(s.getNode("E"))
	s.healAndVerify()
	require.Len(t, s.monitor.GetGroup(location.HomeShardKey(s.key)).Configuration().Members, 3)
}

func TestRolledBackOwnerOfClosedDocumentCatchesUp(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("A")
	s.writeAt("A")
	s.runFor(time.Minute)
	rollBack()
	s.waitForConvergence()
	s.healAndVerify()
}

func TestCancelledDrainEndsItsRepairs(t *testing.T) {
	config := newSmallScriptConfig()
	config.sites = config.sites.SelectSites([]int{0, 1, 2})
	s := newEmptyScript(t, config)
	s.connectClient(editorClient, "A")
	s.writeAt("A")
	setDraining(s.getNode("B"), true)
	s.runFor(3 * time.Second)
	setDraining(s.getNode("B"), false)
	s.runFor(20 * time.Second)
	require.Less(t, s.group.LastCommitted().Index, uint64(10))
	s.healAndVerify()
}

func TestLossDuringRefusedMoveIsRepaired(t *testing.T) {
	s := newScript(t)
	s.getNode("X").Pause()
	s.startMove("A", "XYZ")
	s.restartOnEmptyDisk(s.getNode("B"))
	s.runUntil(func() bool { return location.IsRemoved(s.group.Configuration(), 2) })
	s.getNode("X").Resume()
	s.healAndVerify()
}

func TestRetiredReplicaFindsItsRemovalAfterTheOwnerIsDestroyed(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepRemoval, "A", "C")
	s.startMove("A", "ABD")
	s.runUntilStep(stepRemoval, "A", "C")
	s.destroyNode(s.getNode("A"))
	s.declareLost(s.getNode("A"))
	s.healAndVerify()
}

func TestRemovedReplicaDoesNotEraseBeforeTheHomeShardHasTheDeletion(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("C")
	s.moveTo("A", "ABD")
	s.dropStep(stepPublish, anySite, anySite)
	s.requestDeletion(s.getNode("A"))
	s.runUntil(s.isDeleted)
	s.runFor(time.Second)
	rollBack()
	s.runFor(3 * time.Second)
	require.NotNil(t, s.getState("C"))
	s.healAndVerify()
}

func TestDeletionEndsAfterEveryReplicaLostItsCommitIndex(t *testing.T) {
	s := newScript(t)
	s.requestDeletion(s.getNode("A"))
	s.runUntil(s.isDeleted)
	s.restartNodes(s.getNodes("ABC")...)
	s.waitForConvergence()
	s.requireNoViolation()
}

func TestReplicaThatWasReplacedWhileDormantIsRemoved(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	isAcknowledged := s.startWrite("A")
	s.runUntilStep(stepRegister, "A", anySite)
	for _, step := range []string{stepVote, stepAppend, stepHeartbeat} {
		s.dropStep(step, anySite, "C")
	}
	s.runUntil(isAcknowledged)
	s.moveTo("A", "ABD")
	s.runFor(time.Second)
	require.Empty(t, getFabric(s.getNode("C")).Engine().Catalog().ListDormant(1))
	require.Nil(t, s.getState("C"))
	s.healAndVerify()
}

func TestWriterFindsDocumentThatItsNearestShardReplicaLacks(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.writeAt("A")
	// Every hint is stale, so D tries to create the document, and its neighbours E and F refuse.
	s.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			if result := message.GetLookupResult(); result != nil {
				result.Record = nil
			} else if result := message.GetRouted().GetPayload().GetLookupResult(); result != nil {
				result.Record = nil
			}
		}
		s.handleReceive(from, to, frame)
	}
	s.moveTo("A", "AEF")
	s.runFor(time.Second)
	s.restartNodes(s.getNode("D"))
	s.writeAt("D")
	s.healAndVerify()
}

func TestReplicaThatAppliedItsOwnRemovalDeletesItself(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepRemoval, anySite, "C")
	s.moveTo("A", "ABD")
	state := s.getState("A")
	s.sendRaftMessage("A", "C", &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: state.Term, Commit: state.Commit})
	s.runUntil(func() bool { return s.getState("C").Record.Configuration.Index == s.group.Configuration().Index })
	s.waitForConvergence()
	s.requireNoViolation()
}

func TestReplacedVoterDoesNotCountAsSecondLossOfHomeShard(t *testing.T) {
	config := newSmallScriptConfig()
	config.sites = config.sites.SelectSites([]int{0, 1, 2, 3})
	s := newEmptyScript(t, config)
	members := s.monitor.GetGroup(location.HomeShardKey(s.key)).Configuration().Members
	s.restartOnEmptyDisk(s.getNode(members[2].Node.Site))
	s.runUntilStep(stepRemoveLearners, anySite, anySite)
	s.runFor(time.Millisecond)
	s.restartNodes(s.Nodes()...)
	s.destroyNode(s.getNode(members[1].Node.Site))
	s.declareLost(s.getNode(members[1].Node.Site))
	s.healAndVerify()
}

func TestRepairEndsWhenLostReplicaReturnsWithItsDisk(t *testing.T) {
	s := newScript(t)
	restoreDisk := s.copyDisk("B")
	s.writeAt("A")
	s.restartOnEmptyDisk(s.getNode("B"))
	s.runUntilStep(stepAddLearners, "A", "C")
	restoreDisk()
	s.healAndVerify()
}

func TestDeletionDuringMoveWaitsAtTheOwner(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepLastChunk, anySite, "D")
	s.startMove("A", "ABD")
	s.runUntilStep(stepAddLearners, "A", anySite)
	s.requestDeletion(s.getNode("B"))
	s.runFor(500 * time.Millisecond)
	require.Zero(t, getFabric(s.getNode("B")).Statistics().Routing.Redirects)
	s.healAndVerify()
}

func TestLargeSnapshotInFlightIsNotResentWithOtherRequests(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = largeSnapshotBytes })
	s.writeAt("D")
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("D"), 1)
	s.runFor(10 * time.Millisecond)
	for _, successor := range []string{"B", "C", "A"} {
		owner := map[string]string{"B": "A", "C": "B", "A": "C"}[successor]
		s.getNode(owner).Do(func() { s.getReplica(owner).HandOver(s.getState(successor).ReplicaId) })
		s.runUntil(func() bool { return s.isOwner(successor) })
		hint := &wire.Message{Key: s.key, Body: &wire.Message_Hint{Hint: &wire.Hint{Record: s.getState(successor).Record}}}
		s.getNode(successor).Do(func() { getFabric(s.getNode(successor)).Links().GetPeer(s.getNode("D").Self).Send(hint) })
		s.runFor(100 * time.Millisecond)
	}
	require.Less(t, s.getNode("D").SentBytes, 2*largeSnapshotBytes)
	s.healAndVerify()
}

func TestElectionTimeoutFromSlowPeriodDoesNotDelayRecovery(t *testing.T) {
	s := newScript(t)
	slow := s.machines[s.getNode("B").Index]
	for slow.extraRTT < 3*time.Second {
		slow.extraRTT += 100 * time.Millisecond
		s.runFor(30 * time.Second)
	}
	s.dropStep(stepPreVote, anySite, anySite)
	s.destroyNode(s.getNode("A"))
	s.runFor(20 * time.Second)
	s.startWrite("B")
	s.startWrite("C")
	s.getNode("C").Do(func() { getFabric(s.getNode("C")).Engine().Load(s.key).AwaitOwner(func() {}) })
	s.runFor(100 * time.Millisecond)
	slow.extraRTT = 0
	s.healAndVerify()
}

func TestMoveEndsWhenItsTargetDoesNotKnowThatItIsVoter(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "DEF")
	s.runUntilStep(stepEnterJoint, "A", "D")
	healAppends := s.dropStep(stepAppend, "A", "D")
	healHeartbeats := s.dropStep(stepHeartbeat, "A", "D")
	s.runUntilStep(stepHandover, "A", anySite)
	healAppends()
	healHeartbeats()
	s.waitForConvergence()
	s.requireNoViolation()
	require.Less(t, s.counters["signal.SIGNAL_KIND_WAKE"], 100)
}

func TestDormantReplicaThatAQueryStartsRecovers(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.startWrite("A")
	s.runUntilStep(stepAppend, "A", anySite)
	s.runFor(time.Millisecond)
	s.restartNodes(s.getNodes("ABC")...)
	s.waitForConvergence()
	s.healAndVerify()
}

func TestComparisonFollowsForwardingPointersToItsRemoval(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepAppend, anySite, "C")
	s.startMove("A", "DEC")
	s.runUntilStep(stepAddLearners, "A", "B")
	heal := s.partitionSites("C", anySite)
	s.runUntil(func() bool { return s.getState("A") == nil && s.getState("B") == nil })
	// The forwarding pointers of A and B keep the configuration that still has C.
	s.partitionSites("AB", "DEFG")
	s.moveTo("D", "DEF")
	s.runFor(20 * time.Second)
	heal()
	s.waitForConvergence()
	s.healAndVerify()
}

func TestRequestIsNotForwardedBackToItsEntrySite(t *testing.T) {
	s := newScript(t)
	s.moveTo("A", "DEF")
	var response *wire.Response
	request := &wire.Request{Epoch: 1, ConfigurationIndex: 1, Operation: &wire.Request_Locate{Locate: &wire.Locate{}}}
	s.sendRequest("D", "A", request, func(received *wire.Response) { response = received })
	s.runUntil(func() bool { return response != nil })
	require.Equal(t, wire.ErrorCode_ERROR_CODE_REDIRECT, response.Error.GetCode())
	require.Equal(t, "D", location.Owner(response.Record).Site)
}

func TestMonitorCountsReportWhoseQueryWaitedForARetriedDial(t *testing.T) {
	s := newScript(t)
	address := s.getNode("C").Self.Address
	s.SetLoadBalancer(address, s.getNode("D"))
	s.partitionSites("B", "D")
	s.restartNodes(s.getNode("B"))
	s.runUntilStep(stepQuery, "B", "D")
	s.SetLoadBalancer(address)
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.healAndVerify()
}

func TestHealCompletesRemovalOfSiteWhoseFirstNodeIsAlreadyRemoved(t *testing.T) {
	s := newScript(t)
	s.startNode("G2", "G")
	s.runFor(3 * time.Second)
	nodes := s.getNodes("G")
	s.declareLost(nodes[0])
	s.runFor(time.Second)
	s.injected.removals = append(s.injected.removals, &removal{&wire.Target{Site: "G"}, nodes})
	s.injected.healAll()
	s.runUntil(func() bool { return getFabric(s.getNode("A")).Membership().IsLost(nodes[1].Self) })
	s.healAndVerify()
}
