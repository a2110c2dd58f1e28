package simulation

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// In each of these tests a replica misses its removal, and has to find it without a request.

// drainHomeShard replaces every voter of the home shard.
func (s *script) drainHomeShard() {
	former := s.listShardVoters()
	for _, node := range former {
		setDraining(node, true)
	}
	s.runFor(time.Minute)
	require.False(s.t, slices.ContainsFunc(s.listShardVoters(), func(node *world.Node) bool { return slices.Contains(former, node) }))
}

func TestHomeShardReplicaFindsItsRemovalAfterAllFormerVotersAreLost(t *testing.T) {
	s := newScript(t)
	former := s.listShardVoters()
	heal := s.partitionSites(former[4].Self.Site, anySite)
	s.drainHomeShard()
	for _, node := range former[:4] {
		s.restartOnEmptyDisk(node)
	}
	s.runFor(10 * time.Second)
	heal()
	s.waitForConvergence()
	s.healAndVerify()
}

// The stale replicas hold each request for about a second, and one of them answers the lookups at the
// shard's ring position. Only a search of other sites finds the current voters. Three voters can leave only an unguarded shard.
func TestStaleHomeShardReplicasFindTheirRemovalAlthoughAttemptsFailSlowly(t *testing.T) {
	s := newScript(t, startUnfinalized)
	former := s.listShardVoters()
	s.machines[former[0].Index].extraRTT = 150 * time.Millisecond
	stale := getFabric(former[0]).Engine().Catalog().FindRecord(scriptShardKey)
	rollBack := s.copyDisk(former[0].Self.Site)
	heal := s.partitionSites(joinSites(former[3:]...), anySite)
	s.drainHomeShard()
	for _, node := range former[1:3] {
		s.destroyNode(node)
	}
	s.declareLost(former[1:3]...)
	s.runFor(10 * time.Second)
	// The owner repeats its hint after a change of its ring neighbours, and otherwise only every 5 minutes.
	s.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			hint := cmp.Or(message.GetHint(), message.GetRouted().GetPayload().GetHint())
			if hint.GetRecord().GetConfiguration().GetGroupId() == stale.Configuration.GroupId {
				hint.Record = stale
			}
		}
		s.handleReceive(from, to, frame)
	}
	rollBack()
	heal()
	s.waitForConvergence()
	s.healAndVerify()
}
