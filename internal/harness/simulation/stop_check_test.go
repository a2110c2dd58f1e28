package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/operations"
)

func (s *script) checkStopAt(site, selectedSites string) (check *wire.StopCheck) {
	var selection operations.StopSelection
	for _, selected := range s.getNodes(selectedSites) {
		selection.Nodes = append(selection.Nodes, selected.Self.Name)
	}
	node := s.getNode(site)
	node.Do(func() {
		testbed.GetFabric(node).Operations().CheckStop(selection, func(result *wire.StopCheck, err error) {
			require.NoError(s.t, err)
			check = result
		})
	})
	s.runUntil(func() bool { return check != nil })
	return check
}

func TestIsolatedNodeApprovesNoStopOfTheNodesThatItCannotReach(t *testing.T) {
	s := newScript(t)
	s.partitionSites("A", anySite)
	s.runFor(time.Minute)
	s.writeAt("B")
	require.False(t, s.checkStopAt("A", "BC").SafeToStop)
}

func TestNodeThatIsDownIsSafeToStop(t *testing.T) {
	s := newScript(t)
	s.stopSiteCleanly("B")
	s.runFor(time.Minute)
	check := s.checkStopAt("A", "B")
	require.True(t, check.SafeToStop, check.Reasons)
}
