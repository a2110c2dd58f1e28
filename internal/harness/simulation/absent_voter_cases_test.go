package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rules 14 to 16 of docs/internals/consensus.md.

func startUnfinalized(config *clusterConfig) { config.fabric.StartsUnfinalized = true }

func (s *script) getShardGuard() *wire.ShardGuard {
	return s.monitor.GetGroup(scriptShardKey).Configuration().ShardGuard
}

func (s *script) cutAllPower() {
	for _, node := range s.Nodes() {
		node.CutPower()
	}
}

func (s *script) isShardVoter(node *world.Node) bool {
	return slices.Contains(s.listShardVoters(), node)
}

// loadShardOwner opens the home shard, and returns its owner.
func (s *script) loadShardOwner() *world.Node {
	s.t.Helper()
	owner := s.listShardVoters()[0]
	var shard *replication.Replica
	owner.Do(func() {
		shard = getFabric(owner).Engine().Load(scriptShardKey)
		shard.AwaitOwner(func() {})
	})
	s.runUntil(func() bool { return getFabric(owner).Migrator().CanMove(shard) })
	return owner
}

func TestDocumentServesAfterAPowerFailureWithoutOneVoterOfItsHomeShard(t *testing.T) {
	for index := range 5 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			s := newSyncedClosedScript(t)
			s.IsUnusedAddressSilent = index%2 == 0
			absent := s.listShardVoters()[index]
			s.cutAllPower()
			s.startAllExcept(absent)
			s.writeAt("D")
			s.healAndVerify()
		})
	}
}

func TestHomeShardWaitsAfterAPowerFailureWithoutTwoVotersOrWithOneAbsentAndOneLost(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint(isWiped), func(t *testing.T) {
			s := newScript(t)
			voters := s.listShardVoters()
			s.cutAllPower()
			s.startAllExcept(voters[:2]...)
			if isWiped {
				s.restartOnEmptyDisk(voters[1])
			}
			s.runFor(10 * time.Second)
			require.True(t, isShardRecovering(voters[2]))
			s.healAndVerify()
		})
	}
}

func TestHomeShardGetsItsGuardAfterTheFinalization(t *testing.T) {
	s := newScript(t, startUnfinalized)
	voters := s.listShardVoters()
	voters[4].CutPower()
	s.restartNodes(voters[3])
	s.runFor(4 * time.Second)
	require.True(t, isShardRecovering(voters[3]))
	require.Nil(t, s.getShardGuard())

	voters[4].Start()
	s.runFor(15 * time.Second)
	require.NoError(t, s.finalizeAt("A"))
	s.runUntil(func() bool { return s.getShardGuard() != nil })
	s.healAndVerify()
}

// Two of the three that know of such a move could return on old disks, and recover with the two that do not.
func TestThreeVotersDoNotMoveAHomeShardAwayFromThemselves(t *testing.T) {
	s := newScript(t)
	former := s.listShardVoters()
	s.dropStep(stepAddLearners, anySite, joinSites(former[3:]...))
	s.dropStep(stepAppend, anySite, joinSites(former[3:]...))
	jointCount, abandonmentCount := s.countSteps(stepEnterJoint, anySite, anySite), s.countSteps(stepRemoveLearners, anySite, anySite)
	s.startShardMove(s.loadShardOwner(), s.getNodes("CDEFG")...)
	s.runUntil(func() bool { return *abandonmentCount > 0 })
	require.Zero(t, *jointCount)
	s.healAndVerify()
}

func TestVotersThatRepairedAHomeShardAloneStayUntilAFourthKnows(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint(isRemoved), func(t *testing.T) {
			s := newScript(t)
			former := s.listShardVoters()
			former[3].CutPower()
			former[4].CutPower()
			s.runFor(40 * time.Second)
			require.False(t, s.isShardVoter(former[3]) || s.isShardVoter(former[4]))
			require.Len(t, s.getShardGuard().PinnedIds, 3)

			setDraining(former[2], true)
			s.runFor(30 * time.Second)
			require.True(t, s.isShardVoter(former[2]))

			if isRemoved {
				s.destroyNode(former[3])
				s.declareLost(former[3])
			} else {
				former[3].Start()
			}
			s.runUntil(func() bool { return !s.isShardVoter(former[2]) })
			require.Empty(t, s.getShardGuard().PinnedIds)
			setDraining(former[2], false)
			s.healAndVerify()
		})
	}
}

// The owner holds the only acknowledgement of an entry. That voter then recovers on an old disk without asking the owner.
func TestHomeShardCommitsNothingWithTheAcknowledgementOfAnEndedBoot(t *testing.T) {
	s := newScript(t)
	owner := s.loadShardOwner()
	s.runFor(time.Second)
	followers := slices.DeleteFunc(s.listShardVoters(), func(node *world.Node) bool { return node == owner })
	forgetful, others := followers[0], joinSites(followers[1:]...)
	rollBack := s.copyDisk(forgetful.Self.Site)
	healAppends := s.dropStep(stepAppend, owner.Self.Site, others)
	shard := getFabric(owner).Engine().Find(scriptShardKey)
	term := shard.Term()
	owner.Do(func() { shard.ProposeConfiguration(func(*wire.Configuration) {}, nil) })
	s.runUntilStep(stepAck, forgetful.Self.Site, owner.Self.Site)
	s.runFor(50 * time.Millisecond)

	s.partitionSites(forgetful.Self.Site, owner.Self.Site)
	rollBack()
	s.runUntil(func() bool { return !isShardRecovering(forgetful) })
	healAppends()
	s.runFor(3 * time.Second)
	require.Greater(t, shard.Term(), term)
	s.healAndVerify()
}

// Of the four former voters that know of the move, two have old disks. A survey that omits the third must reach the fourth.
func TestFormerVotersOfAGuardedHomeShardFormNoSecondShard(t *testing.T) {
	s := newScript(t)
	former, next := s.listShardVoters(), s.getNodes("CDEFG")
	rollBacks := []func(){s.copyDisk(former[0].Self.Site), s.copyDisk(former[1].Self.Site)}
	healLagging := s.partitionSites(former[4].Self.Site, anySite)
	s.startShardMove(former[0], next...)
	s.runUntil(func() bool { return slices.Equal(s.listShardVoters(), next) })
	s.runFor(time.Second)

	healNext := s.cutOffHomeShard()
	former[2].CutPower()
	former[3].CutPower()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	healLagging()
	s.runFor(8 * time.Second)
	require.True(t, isShardRecovering(former[0]))

	former[3].Start()
	s.runFor(8 * time.Second)
	require.True(t, isShardRecovering(former[0]))

	healNext()
	s.runUntil(func() bool { return getFabric(former[0]).Engine().Catalog().FindState(scriptShardKey) == nil })
	s.healAndVerify()
}
