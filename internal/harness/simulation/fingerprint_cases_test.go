package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rule 12 of docs/internals/consensus.md.

func newSyncedClosedScript(t *testing.T, edits ...func(*clusterConfig)) *script {
	s := newScript(t, edits...)
	s.closeDocument()
	return s
}

func (s *script) closeDocument() {
	s.runFor(closeDuration)
	require.Nil(s.t, s.getReplica("B"))
	for _, node := range s.listNodes((*world.Node).IsRunning) {
		node.Do(func() { node.Environment().Disk.AfterSync(func() {}) })
	}
	s.runFor(time.Second)
}

// countQueries counts the document's queries and all fingerprints from now on.
func (s *script) countQueries() (queryCount, fingerprintCount *int) {
	queryCount, fingerprintCount = new(int), new(int)
	s.addRule(stepQuery, anySite, anySite, func(_, _ *world.Node, message *wire.Message) bool {
		*fingerprintCount += len(message.GetQueryBatch().Hashes)
		for _, query := range message.GetQueryBatch().Queries {
			if query.Key == s.key {
				*queryCount++
			}
		}
		return true
	})
	return queryCount, fingerprintCount
}

func TestClosedReplicaRecoversWithoutASurveyOrAWriteOfItsState(t *testing.T) {
	for name, edits := range map[string][]func(*clusterConfig){"three voters": nil, "five voters": {useFiveReplicas}} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedClosedScript(t, edits...)
			s.cutOffHomeShard()
			queryCount, fingerprintCount := s.countQueries()
			s.restartNodes(s.getNode("B"))
			s.runUntil(func() bool { return !s.isRecovering("B") })
			require.Equal(t, s.getState("B").ReplicaId, s.getState("B").Vote, "its vote is spent")
			s.runFor(time.Minute)
			require.NotEqual(t, s.getNode("B").Environment().BootID, invariant.ReadState(s.getNode("B").Disk.Written(), s.key).RecoveredBootId)
			require.Zero(t, *queryCount)
			require.Positive(t, *fingerprintCount)

			s.getNode("C").CutPower()
			s.writeAt("A")
			s.healAndVerify()
		})
	}
}

func TestUnfinalizedClusterSendsNoFingerprint(t *testing.T) {
	s := newSyncedClosedScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = true })
	_, fingerprintCount := s.countQueries()
	s.restartNodes(s.getNode("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.runFor(time.Minute)
	require.Zero(t, *fingerprintCount)
}

func TestClosedReplicasReadTheHomeShardAfterAPowerFailure(t *testing.T) {
	s := newSyncedClosedScript(t)
	s.cutOffHomeShard()
	queryCount, _ := s.countQueries()
	s.restartNodes(s.getNodes("ABC")...)
	s.runFor(20 * time.Second)
	require.True(t, s.isRecovering("A") && s.isRecovering("B") && s.isRecovering("C"))
	require.Contains(t, getFabric(s.getNode("A")).Recovery().DescribeProgress().Message, "home shard")
	s.injected.healAll()
	s.runUntil(func() bool { return !s.isRecovering("A") && !s.isRecovering("B") && !s.isRecovering("C") })
	require.Zero(t, *queryCount)
	s.healAndVerify()
}

func TestFormerVotersWithEqualOldDisksFormNoSecondGroup(t *testing.T) {
	s := newSyncedClosedScript(t)
	rollBacks := []func(){s.copyDisk("A"), s.copyDisk("B"), s.copyDisk("C")}
	s.writeAt("A")
	s.startMove("A", "XYZ")
	s.runUntil(func() bool { return s.getMemberSites() == "XYZ" })
	s.writeAt("X")
	for _, rollBack := range rollBacks {
		rollBack()
	}
	s.runUntil(func() bool { return s.getState("A") == nil && s.getState("B") == nil && s.getState("C") == nil })
	s.healAndVerify()
}

func TestClosedReplicaOnAnOldDiskCatchesUp(t *testing.T) {
	s := newSyncedClosedScript(t)
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	s.closeDocument()
	rollBack()
	s.runUntil(func() bool { return s.getState("B").Commit >= s.getState("C").Commit })
	s.healAndVerify()
}

func TestClosedReplicaOnAnOldDiskLearnsOfATermWithoutAnEntry(t *testing.T) {
	s := newSyncedClosedScript(t)
	rollBack, term := s.copyDisk("B"), s.getState("B").Term+5
	for _, site := range []string{"A", "B", "C"} {
		node := s.getNode(site)
		node.Do(func() {
			state := s.getState(site)
			state.Term = term
			getFabric(node).Engine().Catalog().WriteState(s.key, state)
		})
	}
	rollBack()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Equal(t, term, s.getState("B").Term)
}

func TestPlannedRestartResumesAReplicaThatRecoveredByItsFingerprint(t *testing.T) {
	s := newSyncedClosedScript(t)
	s.restartNodes(s.getNode("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.dropStep(stepReserve, anySite, anySite) // No repair replaces C.
	s.getNode("C").CutPower()
	s.stopSiteCleanly("B")
	s.getNode("B").Start()
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.writeAt("B")
	require.Equal(t, "ABC", s.getMemberSites())
	s.healAndVerify()
}

func TestDamagedRecoveryMarksCostNoReplica(t *testing.T) {
	s := newSyncedClosedScript(t)
	node := s.getNode("B")
	s.restartNodes(node)
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.closeDocument()
	markKey, bootID := disk.TableRecoveryMarks.NumericKey(1), node.Environment().BootID
	_, isStored := node.Disk.Synced().Get(markKey)
	require.True(t, isStored)
	node.Disk.InjectDamage(disk.NewPointRange(markKey))
	node.Disk.Scrub()
	s.runUntil(func() bool { return node.IsRunning() && node.Environment().BootID != bootID && !s.isRecovering("B") })
	s.healAndVerify()
	require.Equal(t, "ABC", s.getMemberSites())
}

// The mark is of the boot before the one that stopped.
func TestPlannedRestartDoesNotResumeByAnOlderMark(t *testing.T) {
	s := newSyncedClosedScript(t)
	s.restartNodes(s.getNode("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	s.closeDocument()
	s.dropStep(stepReserve, anySite, anySite)
	s.getNode("C").CutPower()
	s.restartNodes(s.getNode("B"))
	s.runFor(3 * time.Second)
	s.stopSiteCleanly("B")
	s.getNode("B").Start()
	s.requireBlockedRecovery("B")
	s.healAndVerify()
}

func TestFingerprintsAreComparedAgainAfterARestartOfAPeerThatHasAnswered(t *testing.T) {
	s := newSyncedClosedScript(t)
	s.getNode("C").Disk.SetHung(true)
	// C has a write that is not synced, so it holds its answer back.
	s.getNode("C").Do(func() { getFabric(s.getNode("C")).Engine().Catalog().WriteState(s.key, s.getState("C")) })
	s.restartNodes(s.getNode("B"))
	s.runUntilStep(stepReport, "A", "B")
	s.runFor(100 * time.Millisecond)
	require.True(t, s.isRecovering("B"))

	bootID := s.getNode("A").Environment().BootID
	healReports := s.dropStep(stepReport, "A", "B")
	s.restartNodes(s.getNode("A"))
	s.runUntil(func() bool { return getFabric(s.getNode("B")).Links().GetPeer(s.getNode("A").Self).BootID() != bootID })
	s.getNode("C").Disk.SetHung(false)
	s.runUntilStep(stepReport, "C", "B")
	s.runFor(time.Second)
	require.True(t, s.isRecovering("B"))
	healReports()
	s.healAndVerify()
}
