package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// In each of these tests a replica misses its removal, and has to find it without a request.

func TestHomeShardReplicaFindsItsRemovalAfterAllFormerVotersAreLost(t *testing.T) {
	s := newScript(t)
	former := s.listShardVoters()
	for _, node := range former {
		setDraining(node, true)
	}
	heal := s.partitionSites(former[4].Self.Site, anySite)
	s.runFor(time.Minute)
	require.False(t, slices.ContainsFunc(s.listShardVoters(), func(node *world.Node) bool { return slices.Contains(former, node) }))
	for _, node := range former[:4] {
		s.restartOnEmptyDisk(node)
	}
	s.runFor(10 * time.Second)
	heal()
	s.waitForConvergence()
	s.healAndVerify()
}
