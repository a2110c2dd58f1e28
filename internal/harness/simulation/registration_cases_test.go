package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover rule 1 of docs/internals/consensus.md, and what must not wait for it.

// startUnregisteredMove returns when the learners of a move to voters have had ample time to get the state.
func (s *script) startUnregisteredMove(voters string) (heal func()) {
	heal = s.cutOffHomeShard()
	s.startMove("A", voters)
	s.runFor(500 * time.Millisecond)
	require.True(s.t, location.AwaitsJointConfiguration(s.group.Configuration()))
	return heal
}

func TestVotersChangeOnlyAfterRegistration(t *testing.T) {
	s := newScript(t)
	jointCount := s.countSteps(stepEnterJoint, anySite, anySite)
	heal := s.startUnregisteredMove("BCD")
	s.writeAt("A")
	s.getNode("A").Crash()
	s.writeAt("B")
	s.runFor(20 * time.Second)
	require.Zero(t, *jointCount)
	heal()
	s.runUntil(func() bool { return s.getMemberSites() == "BCD" })
	s.healAndVerify()
}

func TestUnregisteredMoveDoesNotBlockDeletion(t *testing.T) {
	s := newScript(t)
	heal := s.startUnregisteredMove("ABD")
	s.deleteAt("A")
	heal()
	s.waitForConvergence()
	s.requireNoViolation()
}

func TestUnregisteredLearnerThatIsDownDoesNotBlockRecovery(t *testing.T) {
	s := newScript(t)
	s.startUnregisteredMove("ABD")
	s.getNode("D").CutPower()
	s.restartNodes(s.getNode("B"))
	s.runUntil(func() bool { return !s.isRecovering("B") })
	require.Equal(t, "ABC", s.getMemberSites())
	s.healAndVerify()
}

func TestNoMoveStartsWhileRegistrationIsStalled(t *testing.T) {
	s := newScript(t)
	s.cutOffHomeShard()
	s.getNode("A").Crash()
	s.writeAt("B")
	reserveCount := s.countSteps(stepReserve, regionSites, anySite)
	s.runFor(30 * time.Second)
	require.Zero(t, *reserveCount)
	s.healAndVerify()
}

func listDocumentIDs(shardIndex, count int) (ids []string) {
	for number := 0; len(ids) < count; number++ {
		if id := fmt.Sprint("document", number); location.HomeShardIndex(location.DocumentKey(id)) == shardIndex {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestUnregisteredRepairsLeaveSlotsForOtherHomeShards(t *testing.T) {
	const waitingCount = 514 // A node has 512 repair slots.
	shardIndex := location.HomeShardIndex(location.DocumentKey(scriptDocumentID))
	s := newScript(t, func(config *clusterConfig) {
		// The next shard's position is past the sites of the first, so its replicas are in the region.
		config.documentIDs = slices.Concat(config.documentIDs, listDocumentIDs(shardIndex, waitingCount), listDocumentIDs(shardIndex+1, 1))
	})
	for _, documents := range [][]*document{s.documents[1 : 1+waitingCount], s.documents[1+waitingCount:]} {
		for _, d := range documents {
			d.addClient(httpClient, func() *world.Node { return s.getNode("A") }).submitEdits(1, 0)
		}
		s.runFor(2 * time.Second)
	}
	s.cutOffHomeShard()
	s.getNode("C").Crash()
	s.runFor(15 * time.Second)
	isOnC := func(member *wire.Member) bool { return member.Node.Site == "C" }
	require.Greater(t, getFabric(s.getNode("A")).Statistics().Migration.ActiveMoves, waitingCount)
	require.False(t, slices.ContainsFunc(s.documents[1+waitingCount].group.Configuration().Members, isOnC))
	s.healAndVerify()
}

func TestMoveToUnreachableFollowerAddsNoLearners(t *testing.T) {
	s := newScript(t)
	owner := s.getNode("A")
	s.partitionSites("A", "Y")
	owner.Do(func() { getFabric(owner).Links().GetPeer(s.getNode("Y").Self).Probe() })
	s.runFor(3 * time.Second)
	reserveCount, learnerCount := s.countSteps(stepReserve, "X", "Y"), s.countSteps(stepAddLearners, "A", anySite)
	s.submitRequest(owner, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: "X"}}}, func(*wire.Response) {})
	s.runFor(6 * time.Second)
	require.Positive(t, *reserveCount)
	require.Zero(t, *learnerCount)
	s.healAndVerify()
}
