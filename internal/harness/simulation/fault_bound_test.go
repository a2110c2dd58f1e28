package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// A bound that is too narrow hides failures and reports nothing, so these tests check both of its sides.

func (s *script) canWipe(nodes ...*world.Node) bool {
	planned := invariant.Losses{}
	for _, node := range nodes {
		planned[node.Self.Name] = nil
	}
	return s.monitor.IsWithinFaultBound(planned)
}

func TestFaultBoundAllowsTheNextVoterAfterTheRepair(t *testing.T) {
	s := newScript(t)
	require.False(t, s.canWipe(s.getNodes("BC")...))
	rollBack := s.copyDisk("B")
	s.writeAt("A")
	rollBack()
	require.True(t, s.canWipe(s.getNodes("BDEFG")...))
	require.False(t, s.canWipe(s.getNode("C")))
	s.runUntil(func() bool { return s.canWipe(s.getNode("C")) })
	require.False(t, s.isRecovering("B"))
}

func TestFaultBoundCountsANodeWhileItHasAClone(t *testing.T) {
	s := newScript(t)
	clone := s.cloneNode(s.getNode("B"))
	clone.Start()
	s.runFor(3 * time.Second)
	require.False(t, s.canWipe(s.getNode("C")))
	s.destroyNode(clone)
	s.runUntil(func() bool { return s.canWipe(s.getNode("C")) })
}

func TestFaultBoundAllowsEveryFormerMemberOfADocument(t *testing.T) {
	s := newScript(t)
	s.moveTo("A", "XYZ")
	require.True(t, s.canWipe(s.getNodes("ABCX")...))
}

func TestFaultBoundAllowsOnlyAMinorityOfAShardsFormerVoters(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	shardKey, former := location.HomeShardKey(s.key), s.Nodes()[:3]
	for _, node := range former {
		setDraining(node, true)
		s.runUntil(func() bool { return getFabric(node).Engine().Catalog().FindState(shardKey) == nil })
	}
	s.runFor(time.Second)
	require.True(t, s.canWipe(former[:2]...))
	require.False(t, s.canWipe(former...))
	require.True(t, s.monitor.IsWithinFaultBound(invariant.Losses{
		former[0].Self.Name: nil, former[1].Self.Name: nil, former[2].Self.Name: former[2].Disk.Synced(),
	}), "a copy from after the move has the shard's index")
}
