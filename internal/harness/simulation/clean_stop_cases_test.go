package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rules 6 and 7 of docs/internals/consensus.md.

// haltSite leaves the node of site running after its last write.
func (s *script) haltSite(site string) {
	s.t.Helper()
	node, isHalted := s.getNode(site), false
	node.Do(getFabric(node).HandOver)
	s.runFor(time.Second)
	node.Do(func() { getFabric(node).Halt(func() { isHalted = true }) })
	s.runUntil(func() bool { return isHalted })
}

func (s *script) stopSiteCleanly(site string) {
	s.t.Helper()
	s.haltSite(site)
	s.getNode(site).Crash()
}

func (s *script) requireBlockedRecovery(site string) {
	s.t.Helper()
	isAcknowledged := s.startWrite(site)
	s.runFor(3 * time.Second)
	require.True(s.t, s.isRecovering(site))
	require.False(s.t, isAcknowledged())
}

func TestPlannedRestartResumesWithoutThirdVoter(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepReserve, anySite, anySite) // No repair replaces C.
	s.getNode("C").CutPower()
	for _, site := range []string{"B", "A", "B"} {
		s.stopSiteCleanly(site)
		s.getNode(site).Start()
		require.Less(t, s.writeAt(site), time.Second)
		require.Equal(t, "ABC", s.getMemberSites())
	}
	s.healAndVerify()
}

func TestPlannedRestartResumesWithoutHomeShard(t *testing.T) {
	s := newScript(t)
	s.cutOffHomeShard()
	for _, site := range []string{"B", "A", "B"} {
		s.stopSiteCleanly(site)
		startedAt := s.Now()
		s.getNode(site).Start()
		s.runUntil(func() bool { return !s.isRecovering(site) })
		s.writeAt(site)
		require.Less(t, s.Now()-startedAt, time.Second)
	}
	s.healAndVerify()
}

// The read of the home shard starts before the third voter answers, and must not delay the recovery after that.
func TestPlannedRestartResumesWithoutHomeShardWhenThirdVoterIsNoHolder(t *testing.T) {
	s := newScript(t)
	s.cutOffHomeShard()
	heal := s.partitionSites("B", "C")
	s.stopSiteCleanly("B")
	heal()
	startedAt := s.Now()
	s.getNode("B").Start()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Less(t, s.Now()-startedAt, time.Second)
	s.healAndVerify()
}

func TestPlannedRestartWaitsForThirdVoterOrHomeShard(t *testing.T) {
	s := newScript(t)
	heal := s.cutOffHomeShard()
	s.getNode("C").CutPower()
	s.stopSiteCleanly("B")
	s.getNode("B").Start()
	s.requireBlockedRecovery("B")
	heal()
	s.writeAt("B")
	s.healAndVerify()
}

// The documents of a restarted node may need this shard, so it must not wait for them or for its silent voters.
func TestTokenResumesHomeShardWithAQuorumOfHolders(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepReserve, anySite, anySite)
	voters := s.listShardVoters()
	voters[3].CutPower()
	voters[4].CutPower()
	s.stopSiteCleanly(voters[1].Self.Site)
	voters[1].Start()
	s.runFor(time.Second)
	require.False(t, isShardRecovering(voters[1]))
	s.healAndVerify()
}

// A is the only holder of B's stop token, and learns neither of its own removal nor of B's next boot.
func TestStoppedCopyDoesNotResumeWithARemovedHolder(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("B", "C")
	s.stopSiteCleanly("B")
	heal()
	startStoppedCopy := s.copyDisk("B")
	isolation := s.Isolate(s.getNode("A"))
	operator := s.getNode("G")
	s.monitor.NoteDeclaredLost(s.getNode("A"), operator)
	operator.Do(func() { getFabric(operator).Membership().DeclareLost("A", "A1", nil) })
	s.getNode("B").Start()
	s.writeAt("C")
	s.runFor(15 * time.Second)
	s.moveTo(s.owners[s.key].Self.Site, "EFG")
	s.writeAt("E")

	s.partitionSites("AB", anySite)
	startStoppedCopy()
	isolation.Heal()
	s.requireFormerVotersRefuse("B")
}

// requireFormerVotersRefuse requires that site acknowledges no edit, because the document has moved away.
func (s *script) requireFormerVotersRefuse(site string) {
	s.t.Helper()
	isAcknowledged := s.startWrite(site)
	s.runFor(10 * time.Second)
	require.False(s.t, isAcknowledged())
}

func TestRollingRestartOfFollowersWhoseLinkIsCut(t *testing.T) {
	s := newScript(t)
	s.partitionSites("B", "C")
	for _, site := range []string{"B", "C"} {
		s.stopSiteCleanly(site)
		s.writeAt("A")
		s.getNode(site).Start()
		s.runUntil(func() bool { return !s.isRecovering(site) })
	}
	s.writeAt("A")
	s.healAndVerify()
}

func TestTokenIsRefusedAfterAnotherBoot(t *testing.T) {
	for name, isPresented := range map[string]bool{"that presented it": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			startFirstBoot := s.copyDisk("B")
			heal := s.partitionSites("A", "B")
			s.stopSiteCleanly("B")
			heal()
			startStoppedCopy := s.copyDisk("B")
			if isPresented {
				startFirstBoot = startStoppedCopy
			}
			startFirstBoot()
			s.runUntil(func() bool { return !s.isRecovering("B") })
			s.partitionSites("A", "C")
			s.writeAt("A")

			s.partitionSites("A", anySite)
			startStoppedCopy()
			s.requireBlockedRecovery("B")
			s.healAndVerify()
		})
	}
}

func TestTokenDoesNotResumeReplicaThatWasRecoveringAtTheStop(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.partitionSites("A", "C")
	s.writeAt("A")
	s.partitionSites("A", anySite)
	rollBack()
	s.stopSiteCleanly("B")
	s.getNode("B").Start()
	s.requireBlockedRecovery("B")
	s.healAndVerify()
}

func TestTokenDoesNotResumeReplicaThatWasBehindItsMinimum(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	s.dropStep(stepAppend, anySite, "B")
	rollBack()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.partitionSites("A", anySite)
	s.stopSiteCleanly("B")
	s.getNode("B").Start()
	s.requireBlockedRecovery("B")
	s.healAndVerify()
}

// Another boot of B could have resumed with A alone. Rule 13, which starts at the finalization, would find that out.
func TestTokenNeedsEveryHolder(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = true })
	s.stopSiteCleanly("B")
	s.partitionSites("A", anySite)
	s.getNode("B").Start()
	s.requireBlockedRecovery("B")
	s.healAndVerify()
}

func TestTokenIsErasedBeforeAnyReplicaResumes(t *testing.T) {
	s := newScript(t)
	node := s.getNode("B")
	s.stopSiteCleanly("B")
	node.Start()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.restartNodes(node)
	_, _, message := s.runUntilStep(stepQuery, "B", anySite)
	require.Zero(t, message.GetQueryBatch().StopToken)
	s.healAndVerify()
}

func TestHaltedNodeAcknowledgesNothing(t *testing.T) {
	s := newScript(t)
	s.haltSite("B")
	s.partitionSites("C", anySite)
	isAcknowledged := s.startWrite("A")
	s.runFor(time.Second)
	require.False(t, isAcknowledged())
	s.getNode("B").Crash()
	s.healAndVerify()
}

// A's next boot pauses after the acceptance of its only holder B, while the home shard's record is in flight, and
// a clone acknowledges an edit. The original then resumes without that edit. C is no holder and lacks the edit too, so the two
// would be a quorum that loses it.
func TestProcessThatResumesByTokenAfterItsCloneIsFenced(t *testing.T) {
	for name, disturb := range map[string]func(s *script, clone *world.Node){
		"clone runs":           func(*script, *world.Node) {},
		"clone is paused":      func(_ *script, clone *world.Node) { clone.Pause() },
		"clone is destroyed":   func(s *script, clone *world.Node) { s.destroyNode(clone) },
		"third voter restarts": func(s *script, clone *world.Node) { clone.Pause(); s.restartNodes(s.getNode("C")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			heal := s.partitionSites("A", "C")
			s.stopSiteCleanly("A")
			s.writeAt("B")
			s.getNode("A").Start()
			_, _, message := s.runUntilStep(stepReport, "B", "A")
			require.True(t, message.GetReportBatch().Reports[0].AcceptsToken)
			s.runUntilStep(stepShardRecords, anySite, "A")
			heal()
			original, clone := s.replaceByClone("A")
			require.True(t, s.isOwner("B"))
			s.dropStep(stepAppend, anySite, "C")
			s.writeAt("B")

			s.getNode("B").Pause()
			s.monitor.NoteDiskLoss(original)
			disturb(s, clone)
			require.True(t, s.isRecovering("A"))
			original.Resume()
			s.runUntil(func() bool { return !s.isRecovering("A") })
			writers := []*client{s.startWriteAtNode(original), s.startWriteAtNode(s.getNode("C"))}
			s.runFor(15 * time.Second)
			require.Zero(t, writers[0].AckedCount()+writers[1].AckedCount())

			s.destroyNode(clone)
			s.getNode("B").Resume()
			s.healAndVerify()
		})
	}
}
