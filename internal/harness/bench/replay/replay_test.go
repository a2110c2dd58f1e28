package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/replay"
	"github.com/bivane/fabric/internal/harness/bench/report"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

const offlineTravel = `
name = "offline-travel"
warmup = "1s"
duration = "10s"
topology = { edge_sites = 12, core_sites = 1, nodes_per_site = [1, 1] }
documents = [{ name = "notes", count = 4, edits_per_second = 40, editors = [1, 1], spread_km = 0 }]
moves = [{ documents = "notes", count = 4, over = "2s", distance_km = [5000, 20000], offline = "1s" }]
expect = [{ key = "moves.count", min = 4, max = 4 }, { key = "moves.follow_ms.max", max = 3000 }]
`

func TestOnlyFollowPlacementMeetsTheBounds(t *testing.T) {
	for placementName, problemCount := range map[string]int{"follow": 0, "static": 2} {
		parsed, err := scenario.Parse([]byte(offlineTravel))
		require.NoError(t, err)
		run, err := replay.Run(t.Context(), parsed, placementName)
		require.NoError(t, err)
		built, err := report.Build(run)
		require.NoError(t, err)
		require.Len(t, built.ListProblems(), problemCount)
		require.Equal(t, built.Edits.Offered, built.Edits.Acknowledged)
	}
}

const hiddenTabs = `
name = "hidden-tabs"
warmup = "1s"
duration = "20s"
topology = { edge_sites = 12, core_sites = 1, nodes_per_site = [1, 1] }
documents = [{ name = "notes", count = 4, edits_per_second = 40, editors = [1, 1], tabs = [3, 3], bots = 2, locations = ["site:tokyo"] }]
moves = [{ documents = "notes", count = 4, over = "2s", to = "site:paris", mode = "handoff", old_sessions = "hidden" }]
faults = [{ kind = "slow", target = "site:paris", at = "10s", delay_ms = 300 }]
expect = [{ key = "moves.count", min = 4, max = 4 }, { key = "moves.follow_ms.max", max = 3000 }, { key = "ack_ms.p90", min = 300, max = 360 }]
`

func TestDocumentsLeaveHiddenTabsAndStayBehindASlowUplink(t *testing.T) {
	parsed, err := scenario.Parse([]byte(hiddenTabs))
	require.NoError(t, err)
	run, err := replay.Run(t.Context(), parsed, "follow")
	require.NoError(t, err)
	built, err := report.Build(run)
	require.NoError(t, err)
	require.Empty(t, built.ListProblems())
}
