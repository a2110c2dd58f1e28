package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rule 13 of docs/internals/consensus.md.

// stopAllNodes halts the nodes at the same time, or one after the other, and then ends their processes.
func (s *script) stopAllNodes(isSequential bool) {
	haltedCount := 0
	running := slices.DeleteFunc(slices.Clone(s.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	for _, node := range running {
		node.Do(getFabric(node).HandOver)
	}
	s.runFor(time.Second)
	for index, node := range running {
		node.Do(func() { getFabric(node).Halt(func() { haltedCount++ }) })
		if isSequential {
			s.runUntil(func() bool { return haltedCount > index })
			node.Crash()
		}
	}
	s.runUntil(func() bool { return haltedCount == len(running) })
	for _, node := range running {
		node.Crash()
	}
}

func (s *script) startAllExcept(absent ...*world.Node) {
	for _, node := range s.Nodes() {
		if !slices.Contains(absent, node) {
			node.Start()
		}
	}
}

func TestDocumentServesAfterAStopOfAllNodesWithoutOneVoterOfItAndOfItsHomeShard(t *testing.T) {
	for _, isSequential := range []bool{false, true} {
		for index, site := range []string{"A", "B", "C"} {
			t.Run(site, func(t *testing.T) {
				s := newSyncedClosedScript(t)
				s.IsUnusedAddressSilent = isSequential
				absent := []*world.Node{s.getNode(site), s.listShardVoters()[2*index]}
				s.stopAllNodes(isSequential)
				s.startAllExcept(absent...)
				s.writeAt("D")
				s.healAndVerify()
			})
		}
	}
}

func TestPlannedRestartResumesAlthoughAHolderOfItsTokenFails(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepReserve, anySite, anySite) // No repair replaces A.
	s.stopSiteCleanly("B")
	s.getNode("A").CutPower()
	s.getNode("B").Start()
	s.writeAt("B")
	s.healAndVerify()
}

func TestHomeShardWaitsAfterAStopOfAllNodesWithoutTwoVoters(t *testing.T) {
	s := newScript(t)
	absent := s.listShardVoters()[:2]
	s.stopAllNodes(false)
	s.startAllExcept(absent...)
	s.runFor(15 * time.Second)
	s.requireBlockedRecovery("A")
	s.healAndVerify()
}

func TestUnfinalizedClusterWaitsAfterAStopOfAllNodesWithoutOneVoter(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = true })
	s.stopAllNodes(false)
	s.startAllExcept(s.getNode("C"))
	s.runFor(15 * time.Second)
	s.requireBlockedRecovery("A")
	s.healAndVerify()
}

// A commits with B after the stop. The copy of its stopped disk then meets C, which has been down all along and hears only from A.
// The copy's boot has the start counter of the one that committed, so it is accepted only if its random ID is the higher one.
func TestCopyOfAStoppedDiskDoesNotResumeWithTheVoterThatWasAbsent(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) { config.world.Seed = seed })
			s.dropStep(stepReserve, anySite, anySite) // No repair replaces C.
			s.stopAllNodes(false)
			rollBack, copied, absent := s.copyDisk("A"), s.getNode("A"), s.getNode("C")
			s.startAllExcept(absent)
			s.writeAt("A")

			s.getNode("B").Crash()
			s.injected.addActiveFault(s.Block(func(from, to *world.Node) bool {
				return from == absent && to != copied || to == absent && from != copied
			}).Heal)
			rollBack()
			absent.Start()
			s.runFor(10 * time.Second)
			s.requireBlockedRecovery("A")
			s.healAndVerify()
		})
	}
}

// The first boot after the stop needs no home shard, so only C knows of it.
func TestCopyOfAStoppedDiskDoesNotResumeWithAVoterThatHasSeenALaterBoot(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) { config.world.Seed = seed })
			s.dropStep(stepReserve, anySite, anySite)
			s.stopSiteCleanly("B")
			rollBack := s.copyDisk("B")
			s.getNode("B").Start()
			s.runUntil(func() bool { return !s.isRecovering("B") })
			s.dropStep(stepAppend, anySite, "C")
			s.writeAt("A")

			s.getNode("A").Crash()
			rollBack()
			s.runFor(10 * time.Second)
			s.requireBlockedRecovery("B")
			s.healAndVerify()
		})
	}
}

// The catalog is resident, so the replica resumes from memory. It lags as it did at its stop, which is no violation.
func TestLaggingReplicaResumesAlthoughDamageErasesItsStoredState(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepReserve, anySite, anySite)
	s.dropStep(stepAppend, anySite, "C")
	s.stopSiteCleanly("C")
	s.writeAt("A")
	node := s.getNode("C")
	node.Start()
	s.runUntilStep(stepQuery, "C", anySite)
	damaged := disk.NewPointRange(disk.TableReplicaState.Key(s.key))
	require.True(t, s.monitor.AdmitDamage(node, damaged))
	node.Disk.InjectDamage(damaged)
	s.runFor(time.Second)

	heal := s.partitionSites("A", anySite)
	node.Do(func() { getFabric(node).Engine().Load(s.key).AwaitOwner(func() {}) })
	s.runUntilStep(stepPreVote, "C", anySite)
	heal()
	scrubDisks([]*world.Node{node})
	s.healAndVerify()
}
