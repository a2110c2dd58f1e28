package simulation

import (
	"cmp"
	"fmt"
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
// shard's ring position. Only a search of other sites finds the current voters.
func TestStaleHomeShardReplicasFindTheirRemovalAlthoughAttemptsFailSlowly(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		t.Run(fmt.Sprint("guarded ", isGuarded), func(t *testing.T) { runStaleHomeShardReplicas(t, isGuarded) })
	}
}

// Only one voter can miss the move of a guarded shard, so a second old disk supplies the third stale replica.
func runStaleHomeShardReplicas(t *testing.T, isGuarded bool) {
	s := newScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = !isGuarded })
	former := s.listShardVoters()
	s.machines[former[0].Index].extraRTT = 150 * time.Millisecond
	stale := getFabric(former[0]).Engine().Catalog().FindRecord(scriptShardKey)
	rollBacks := []func(){s.copyDisk(former[0].Self.Site)}
	if isGuarded {
		rollBacks = append(rollBacks, s.copyDisk(former[3].Self.Site))
	}
	heal := s.partitionSites(joinSites(listLaggingVoters(former, isGuarded)...), anySite)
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
	for _, rollBack := range rollBacks {
		rollBack()
	}
	heal()
	s.waitForConvergence()
	s.healAndVerify()
}
