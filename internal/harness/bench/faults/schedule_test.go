package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

const header = `name = "test"
topology = { edge_sites = 102, nodes_per_site = [2, 2] }
documents = [{ name = "teams", count = 10, edits_per_second = 10, locations = ["site:paris"] }]
moves = [{ documents = "teams", count = 10, at = "40s", over = "1s", to = "site:tokyo" }]
[[faults]]
`

func buildSchedule(t *testing.T, faultKeys string) []Injection {
	s, err := scenario.Parse([]byte(header + faultKeys))
	require.NoError(t, err)
	plan, err := workload.NewPlan(s)
	require.NoError(t, err)
	schedule := BuildSchedule(plan)
	require.Equal(t, schedule, BuildSchedule(plan))
	return schedule
}

func TestBusiestFollowsTheOfferedRate(t *testing.T) {
	schedule := buildSchedule(t, "kind = 'crash'\ntarget = 'busiest'\nrepeat = 5\nevery = '60s'")
	require.Len(t, schedule, 2)
	require.Equal(t, []string{"paris", "tokyo"}, slices.Concat(schedule[0].Targets, schedule[1].Targets))
}

func TestScopes(t *testing.T) {
	for keys, expected := range map[string][]string{
		"target = 'core'\nscope = 'all'":                      {"core-virginia", "core-frankfurt", "core-singapore"},
		"target = 'site:brussels'\nscope = 'domain'":          {"amsterdam", "brussels"},
		"target = 'near:50.1,8.7'\nscope = 'node'\ncount = 3": {"frankfurt-1", "frankfurt-2"},
	} {
		require.ElementsMatch(t, expected, buildSchedule(t, "kind = 'crash'\n"+keys)[0].Targets)
	}
}

func TestDestroyedSitesAreNotDrawnAgain(t *testing.T) {
	var targets []string
	for _, injection := range buildSchedule(t, "kind = 'destroy'\ntarget = 'core'\nrepeat = 4\nevery = '1s'") {
		require.Equal(t, injection.Start, injection.GetHealTime())
		targets = append(targets, injection.Targets...)
	}
	require.ElementsMatch(t, []string{"core-virginia", "core-frankfurt", "core-singapore"}, targets)
}

func TestPartialIsolationCutsAShareOfThePeers(t *testing.T) {
	injection := buildSchedule(t, "kind = 'isolate'\ntarget = 'site:paris'\npeers = 'region:oceania'\npeer_fraction = 0.5")[0]
	require.True(t, injection.IsPartial)
	require.Len(t, injection.PeerSites, 3)
}

func TestFlappingKeepsItsTargetAndSparesItsSite(t *testing.T) {
	schedule := buildSchedule(t, "kind = 'isolate'\nscope = 'node'\nwan_only = true\nduration = '9s'\nflap = '2s'")
	var periods [][2]time.Duration
	for _, injection := range schedule {
		require.Equal(t, schedule[0].Nodes, injection.Nodes)
		require.Len(t, injection.PeerSites, 104)
		require.NotContains(t, injection.PeerSites, injection.Nodes[0].Site)
		periods = append(periods, [2]time.Duration{injection.Start / time.Second, injection.End / time.Second})
	}
	require.Equal(t, [][2]time.Duration{{30, 32}, {34, 36}, {38, 39}}, periods)
	require.False(t, IsLasting(schedule, 34*time.Second, 5*time.Second))
	require.True(t, IsLasting(schedule, 37*time.Second, 5*time.Second))
	require.False(t, IsLasting(schedule, 39*time.Second, 5*time.Second))
}

func TestOnlyAFaultThatStartsDuringAStatusOverlapsIt(t *testing.T) {
	injections := []Injection{{Start: 30 * time.Second}, {Start: 70 * time.Second}}
	require.False(t, HasStartBetween(injections, 60*time.Second, 69*time.Second))
	require.True(t, HasStartBetween(injections, 60*time.Second, 105*time.Second))
}
