package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// These tests cover the rules of docs/internals/consensus.md for a home shard, and the reads of rule 4.

var scriptShardKey = location.HomeShardKey(location.DocumentKey(scriptDocumentID))

func joinSites(nodes ...*world.Node) (sites string) {
	for _, node := range nodes {
		sites += node.Self.Site
	}
	return sites
}

func (s *script) getHomeSites() string { return joinSites(s.Nodes()[:location.ShardVoterCount]...) }

// listShardVoters returns the nodes of the home shard, its first owner first.
func (s *script) listShardVoters() (nodes []*world.Node) {
	for _, member := range s.monitor.GetGroup(scriptShardKey).Configuration().Members {
		nodes = append(nodes, s.getNode(member.Node.Site))
	}
	return nodes
}

func isShardRecovering(node *world.Node) bool {
	engine := getFabric(node).Engine()
	return engine.Catalog().IsRecovering(engine.Catalog().FindState(scriptShardKey))
}

func (s *script) startShardMove(owner *world.Node, voters ...*world.Node) {
	var plan migration.Plan
	for _, voter := range voters {
		plan.Voters = append(plan.Voters, voter.Self)
	}
	s.AfterFunc(0, func() {
		owner.Do(func() {
			getFabric(owner).Migrator().Move(getFabric(owner).Engine().Find(scriptShardKey), plan, func(error) {})
		})
	})
}

func TestHomeShardReplicaQueriesItsMembersTwice(t *testing.T) {
	s := newScript(t)
	voters := s.listShardVoters()
	reportCount := s.countSteps(stepReport, voters[1].Self.Site, voters[2].Self.Site)
	s.restartNodes(voters[2])
	s.runUntil(func() bool { return !isShardRecovering(voters[2]) })
	require.Equal(t, 2, *reportCount)
	s.healAndVerify()
}

// Of the former voters, two have old disks and one has an empty disk. Only the cluster state of that one tells of the move.
// The other two have missed the move. Rule 15 forbids that in a guarded shard, so there the fourth has an old disk too.
func TestFormerHomeShardVoterStaysBelowGossipedIndex(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		t.Run(fmt.Sprint("guarded ", isGuarded), func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) { config.fabric.StartsUnfinalized = !isGuarded })
			former, next := s.listShardVoters(), s.getNodes("CDEFG")
			rollBacks := []func(){s.copyDisk(former[0].Self.Site), s.copyDisk(former[1].Self.Site)}
			if isGuarded {
				rollBacks = append(rollBacks, s.copyDisk(former[3].Self.Site))
			}
			healLagging := s.partitionSites(joinSites(listLaggingVoters(former, isGuarded)...), anySite)
			s.startShardMove(former[0], next...)
			s.runUntil(func() bool { return slices.Equal(s.listShardVoters(), next) })
			s.restartOnEmptyDisk(former[2])
			s.runUntil(func() bool { return len(getFabric(former[2]).Membership().LazyState().ListEntries("shard/")) == 1 })

			s.cutOffHomeShard()
			healLagging()
			for _, rollBack := range rollBacks {
				rollBack()
			}
			s.runFor(8 * time.Second)
			require.True(t, isShardRecovering(former[0]))
			require.True(t, isShardRecovering(former[1]))
			s.healAndVerify()
		})
	}
}

// listLaggingVoters returns the most voters that may miss a move of the home shard away from all five.
func listLaggingVoters(voters []*world.Node, isGuarded bool) []*world.Node {
	if isGuarded {
		return voters[4:]
	}
	return voters[3:]
}

func TestHomeShardReplicaWaitsWhileTwoFailureDomainsAreLost(t *testing.T) {
	s := newScript(t)
	voters := s.listShardVoters()
	restoreDisk := s.copyDisk(voters[1].Self.Site)
	s.restartOnEmptyDisk(voters[1])
	s.restartOnEmptyDisk(voters[2])
	s.restartNodes(voters[3])
	s.runFor(8 * time.Second)
	require.True(t, isShardRecovering(voters[3]))
	restoreDisk()
	s.healAndVerify()
}

// The lagging voter has missed a move, and all members that it knows have empty disks. The shard has no
// quorum without it, so it cannot be read.
func TestRecoveringReplicaLearnsConfigurationFromUnknownSender(t *testing.T) {
	s := newScript(t)
	former := s.listShardVoters()
	lagging := former[4]
	next := append(s.getNodes("DE"), lagging)
	healAppends := s.dropStep(stepAddLearners, anySite, lagging.Self.Site)
	s.startShardMove(former[0], next...)
	s.runUntilStep(stepAddLearners, anySite, anySite)
	lagging.CutPower()
	healAppends()
	s.runUntil(func() bool { return slices.Equal(s.listShardVoters(), next) })
	s.runFor(100 * time.Millisecond)
	for _, node := range append(s.getNodes("D"), former[:4]...) {
		s.restartOnEmptyDisk(node)
	}
	lagging.Start()
	s.runFor(5 * time.Second)
	s.runUntil(func() bool { return !isShardRecovering(lagging) })
	s.healAndVerify()
}

func TestPowerCycleReadsDocumentsOfOneHomeShardTogether(t *testing.T) {
	const documentCount = 40
	s := newScript(t, func(config *clusterConfig) {
		config.documentIDs = append(config.documentIDs, listDocumentIDs(location.HomeShardIndex(scriptShardKey), documentCount)...)
	})
	for _, d := range s.documents {
		d.addClient(httpClient, func() *world.Node { return s.getNode("A") }).submitEdits(1, 0)
	}
	s.runFor(2 * time.Second)
	readCount := s.countSteps(stepShardRead, "ABC", anySite)
	s.restartNodes(s.getNodes("ABC")...)
	for _, node := range s.getNodes("ABC") {
		s.runUntil(func() bool { return getFabric(node).Statistics().Replication.RecoveringReplicas == 0 })
	}
	require.Positive(t, *readCount)
	require.Less(t, *readCount, documentCount/2)
	s.healAndVerify()
}

func TestPowerCycleNeedsNoLookupOfTheHomeShard(t *testing.T) {
	s := newScript(t)
	s.restartNodes(s.getNodes("ABC")...)
	for _, node := range s.getNodes("ABC") {
		s.runUntil(func() bool { return !s.isRecovering(node.Self.Site) })
		require.Zero(t, getFabric(node).Statistics().Routing.Lookups)
	}
	s.healAndVerify()
}
