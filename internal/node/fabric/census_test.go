package fabric_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/placement/repair"
)

func (c *cluster) sumCensuses(nodes []*world.Node) (sum repair.Census) {
	for _, node := range nodes {
		census := c.takeCensus(node)
		sum.Splits += census.Splits
		sum.UnderReplicatedSplits += census.UnderReplicatedSplits
		sum.AtRiskGroups += census.AtRiskGroups
	}
	return sum
}

func TestStatusAllocatesLittleForEachClosedDocument(t *testing.T) {
	const documentCount = 2000
	c := startCluster(t)
	node := c.Nodes()[0]
	countStatusAllocations := func() float64 { return testing.AllocsPerRun(1, func() { c.collectStatus() }) }
	c.storeClosedDocuments(1)
	fixedCount := countStatusAllocations()
	c.storeClosedDocuments(documentCount)
	require.Equal(t, repair.Census{Splits: documentCount}, c.sumCensuses(c.Nodes()))
	replicaCount := getFabric(node).Engine().Catalog().GetCounts().Active
	require.Greater(t, replicaCount, documentCount/4)
	// A visit of a replica takes at least one allocation.
	require.Less(t, testing.AllocsPerRun(1, func() { c.takeCensus(node) }), float64(replicaCount))
	// A record that has its own nodes takes 23 allocations.
	require.Less(t, countStatusAllocations()-fixedCount, 20.0*documentCount)
}

func TestCensusCountsAFindingAboutOneReplicaOfAClass(t *testing.T) {
	const documentCount = 400
	c := startCluster(t)
	c.storeClosedDocuments(documentCount)
	for index := 0; index < documentCount; index += 40 {
		key := location.DocumentKey(fmt.Sprint(index))
		for _, node := range c.Nodes() {
			engine := getFabric(node).Engine()
			node.Do(func() {
				if state := engine.Catalog().FindState(key); state != nil && state.Record.OwnerId == state.ReplicaId {
					follower := location.RankMembers(state.Record)[1]
					engine.HandleLagReport(&wire.LagReport{Voters: []*wire.LaggingVoter{{Key: key, ReplicaId: follower.ReplicaId}}})
				}
			})
		}
	}
	require.Equal(t, repair.Census{Splits: documentCount, UnderReplicatedSplits: 10, AtRiskGroups: 10}, c.sumCensuses(c.Nodes()))
}

// BenchmarkCensus measures the census of a node for each of its closed replicas.
func BenchmarkCensus(b *testing.B) {
	c := startCluster(b)
	node := c.Nodes()[0]
	c.storeClosedDocuments(40000)
	for b.Loop() {
		c.takeCensus(node)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*getFabric(node).Engine().Catalog().GetCounts().Active), "ns/replica")
}
