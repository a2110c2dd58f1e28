package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

func planSampledScenario(t *testing.T, group string) *Plan {
	s, err := scenario.Parse([]byte("name = 'test'\nclosed_probes = 10\n[topology]\nedge_sites = 20\n[[documents]]\nname = 'notes'\n" + group))
	require.NoError(t, err)
	plan, err := NewPlan(s)
	require.NoError(t, err)
	return plan
}

func TestEachStoredDocumentHasOneHost(t *testing.T) {
	plan, indexes := planSampledScenario(t, "count = 5001\nidle = true"), map[int]int{}
	hosts := plan.AssignHosts(8, Ranges)
	for host := range 8 {
		for stored := range plan.ListStoredDocuments(hosts, host) {
			indexes[stored.Index]++
		}
	}
	for index := range 5001 {
		require.Equal(t, 1, indexes[index])
	}
	require.Len(t, indexes, 5001)
}

func TestSampleCoversEveryHomeShardAndTargetNode(t *testing.T) {
	plan, shards, nodes := planSampledScenario(t, "count = 20000000\nidle = true"), map[string]bool{}, map[int]int{}
	for _, stored := range plan.DrawStoredByShard(plan.NewRandom("test", 0), 2000) {
		shards[location.HomeShardKey(location.DocumentKey(plan.FormatStoredID(stored)))] = true
	}
	require.Len(t, shards, location.ShardCount)
	const site = 5
	plan.NodeCounts[site] = 6
	for _, stored := range plan.DrawStoredByNode(plan.NewRandom("test", 0), site, []int{1, 4}, 10) {
		require.Contains(t, plan.ListReplicaSites(stored.Site), site)
		nodes[protocol.SelectNodeIndex(plan.FormatStoredID(stored), 6)]++
	}
	require.Equal(t, map[int]int{1: 10, 4: 10}, nodes)
}

func TestSessionsKeepTheNumberOfOpenDocuments(t *testing.T) {
	plan := planSampledScenario(t, "count = 2000\nsession = '140s'\n[[moves]]\ndocuments = 'notes'\ncount = 500")
	documentIDs, openCount, moveCount := map[string]bool{}, 0, 0
	for document := range plan.ListDocuments(func(int, string, int) bool { return true }) {
		require.False(t, documentIDs[document.ID])
		documentIDs[document.ID], moveCount = true, moveCount+len(document.Phases)-1
		if at := plan.Scenario.Duration.Duration / 2; document.OpenTime <= at && at < document.CloseTime {
			openCount++
		}
	}
	require.Equal(t, []int{2000, 500}, []int{openCount, moveCount})
	require.InDelta(t, 4000, len(documentIDs), 150)
}
