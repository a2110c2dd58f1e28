package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// learnHomeShard makes the nodes of sites find and dial the owner of the document's home shard.
func (s *script) learnHomeShard(sites string) {
	for _, node := range s.getNodes(sites) {
		s.submitRequest(node, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, s.checkCommand)
		s.runFor(2 * time.Second)
	}
}

func TestCreationWaitsForNoLookupReservationOrVote(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.learnHomeShard("A")
	for _, step := range []string{stepReserve, stepPreVote, stepVote} {
		s.addRule(step, "A", anySite, func(_, _ *world.Node, _ *wire.Message) bool {
			t.Errorf("the creation has the step %s", step)
			return true
		})
	}
	startedAt, isAcknowledged := s.Now(), s.startWrite("A")
	s.runUntilStep(stepRegister, "A", anySite)
	require.Less(t, s.Now()-startedAt, 2*s.GetRTT(s.getNode("A"), s.getNode("C")))
	s.runUntil(isAcknowledged)
}

func TestSpeculationOnAnExistingDocumentLeavesNoDormantReplica(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.learnHomeShard("Z")
	s.writeAt("A")
	prepareCount := s.counters[stepPrepare]
	s.writeAt("Z")
	s.runFor(time.Second)
	require.Greater(t, s.counters[stepPrepare], prepareCount)
	start, end := disk.TableDormant.Bounds()
	for _, node := range s.Nodes() {
		node.Disk.Written().Scan(start, end, func(_, _ []byte) bool {
			t.Errorf("node %s has a dormant replica", node.Self.Name)
			return false
		})
	}
	s.healAndVerify()
}

func TestOwnerWhoseDiskIsDormantAgainDoesNotRepeatTheFoundingTerm(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	isAcknowledged := s.startWrite("A")
	s.runUntilStep(stepRegister, "A", anySite)
	rollBack := s.copyDisk("A")
	s.runUntil(isAcknowledged)
	s.writeAt("A")
	rollBack()
	s.writeAt("A")
	s.healAndVerify()
}

func TestCreationReplacesAMemberWhoseDiskHangs(t *testing.T) {
	for _, hungSite := range []string{"A", "B"} {
		t.Run(hungSite, func(t *testing.T) {
			s := newEmptyScript(t, newScriptConfig())
			s.getNode(hungSite).Disk.SetHung(true)
			require.Less(t, s.writeAt("A"), 1500*time.Millisecond)
			require.NotContains(t, s.getMemberSites(), hungSite)
			s.healAndVerify()
		})
	}
}
