package workload

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

func buildPlan(t *testing.T, groupKeys string) (*Plan, []*Document) {
	s, err := scenario.Parse([]byte("name = 'test'\n[topology]\nedge_sites = 100\n[[documents]]\nname = 'teams'\ncount = 200\n" + groupKeys))
	require.NoError(t, err)
	plan, err := NewPlan(s)
	require.NoError(t, err)
	return plan, slices.Collect(plan.ListDocuments(func(int, string, int) bool { return true }))
}

func TestCommittedScenariosHavePlans(t *testing.T) {
	for _, pattern := range []string{"*.toml", "*/*.toml"} {
		paths, _ := filepath.Glob("../../../../scenarios/" + pattern)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			s, err := scenario.Load(path)
			require.NoError(t, err)
			_, err = NewPlan(s)
			require.NoError(t, err, path)
		}
	}
}

func TestDocumentDoesNotDependOnTheSelection(t *testing.T) {
	const keys = "edits_per_second = 100\n[[moves]]\ndocuments = 'teams'\ncount = 200"
	_, all := buildPlan(t, keys)
	other, _ := buildPlan(t, keys)
	require.Equal(t, all[150:151], slices.Collect(other.ListDocuments(func(number int, _ string, _ int) bool { return number == 150 })))
}

func TestRateAboveTheEditorLimitGoesToOtherDocuments(t *testing.T) {
	plan, documents := buildPlan(t, "edits_per_second = 1000\nzipf = 1\neditors = [2, 2]")
	require.InDelta(t, 1000, plan.EditsPerSecond, 1e-6)
	require.InDelta(t, 20, documents[0].EditsPerSecond, 1e-9)
	require.InDelta(t, 2, documents[99].EditsPerSecond/documents[199].EditsPerSecond, 1e-9)
}

func TestUsersConnectToTheirNearestSite(t *testing.T) {
	plan, documents := buildPlan(t, "spread_km = 800\nlocations = ['region:europe']")
	for _, document := range documents {
		phase := document.Phases[0]
		require.Equal(t, "europe", plan.Sites[phase.Centre].Region)
		user := phase.Members[0]
		require.LessOrEqual(t, geography.DistanceKm(user.Point, plan.Sites[phase.Centre].Point), 800.001)
		for _, site := range plan.Sites {
			require.LessOrEqual(t, geography.DistanceKm(user.Point, plan.Sites[user.Site].Point),
				geography.DistanceKm(user.Point, site.Point))
		}
	}
}

func TestMovesRepeatWithinTheirDistance(t *testing.T) {
	plan, documents := buildPlan(t, "[[moves]]\ndocuments = 'teams'\ncount = 50\nover = '10s'\nrepeat = 3\nevery = '20s'\n"+
		"mode = 'join'\ndistance_km = [5000, 12000]")
	moved := slices.DeleteFunc(documents, func(d *Document) bool { return len(d.Phases) == 1 })
	require.Len(t, moved, 50)
	for _, document := range moved {
		phases := document.Phases
		require.Equal(t, 40*time.Second, phases[3].Start-phases[1].Start)
		require.InDelta(t, 8500, plan.distancesKm[phases[1].Centre][phases[2].Centre], 3500)
		require.Len(t, phases[3].Members, 4*len(phases[0].Members))
	}
}

func TestNamedSiteIsSampledAndIsTheClosestFit(t *testing.T) {
	plan, documents := buildPlan(t, "[[moves]]\ndocuments = 'teams'\ncount = 200\nto = 'site:quito'\ndistance_km = [1, 2]")
	require.Equal(t, "quito", plan.Sites[documents[0].Phases[1].Centre].Name)
}

func TestTypingHasItsRateFromTheStartInBurstsOfTwelve(t *testing.T) {
	random, typing := rand.New(rand.NewPCG(1, 1)), Typing{Rate: 0.5, MaxRate: 10}
	firstSecondCount := 0
	for range 100_000 {
		for at := typing.DrawFirstEdit(random, 0); at < time.Second; at = typing.DrawNextEdit(random, at) {
			firstSecondCount++
		}
	}
	require.InEpsilon(t, 50_000, firstSecondCount, 0.04)
	pauseCount, end := 0, time.Duration(0)
	for range 120_000 {
		previous := end
		end = typing.DrawNextEdit(random, previous)
		if end-previous != 100*time.Millisecond {
			pauseCount++
		}
	}
	require.InEpsilon(t, 10_000, pauseCount, 0.04)
	require.InEpsilon(t, 240_000, end.Seconds(), 0.04)
}

func TestTypingStaysInItsTurns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	typing := Typing{Rate: 10, MaxRate: 10, Turn: time.Second, Origin: -time.Second, TurnIndex: 2, TurnCount: 3}
	editCount := 0
	for at := typing.DrawFirstEdit(random, typing.Origin); at < time.Minute; at = typing.DrawNextEdit(random, at) {
		require.EqualValues(t, 1, at/time.Second%3)
		editCount++
	}
	require.Equal(t, 200, editCount)
}

func TestEveryHostGetsSites(t *testing.T) {
	plan, _ := buildPlan(t, "")
	for _, layout := range []HostLayout{Regional, Spread} {
		for _, hostCount := range []int{1, 3, 40, len(plan.Sites)} {
			hosts := slices.Concat(plan.AssignHosts(hostCount, layout)...)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(hosts))), hostCount)
		}
	}
}

func TestRangesLayoutDividesEachSiteOverOneGroupOfHosts(t *testing.T) {
	plan, _ := buildPlan(t, "")
	for _, hosts := range plan.AssignHosts(3*maxHostsPerRegion, Ranges) {
		var byRange []int
		for _, node := range ListNodesByRange(len(hosts)) {
			byRange = append(byRange, hosts[node])
		}
		first := byRange[0] / maxHostsPerRegion * maxHostsPerRegion
		require.Equal(t, []int{first, first + 1, first + 2, first + 3}, slices.Compact(byRange))
	}
}

func TestRangesLayoutDividesABusySiteOverSeveralGroups(t *testing.T) {
	plan, _ := buildPlan(t, "")
	const busySite = 5
	for site := range plan.Sites {
		plan.Sites[site].Weight, plan.NodeCounts[site] = 1, 2
	}
	plan.Sites[busySite].Weight, plan.NodeCounts[busySite] = float64(len(plan.Sites)), 6
	hosts := plan.AssignHosts(20, Ranges)[busySite]
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(hosts))), 6)
}

func TestEachUserHasItsOwnSubject(t *testing.T) {
	_, documents := buildPlan(t, "tabs = [2, 2]\n[[documents]]\nname = 'others'\ncount = 200\ntabs = [2, 2]\nsession = '1m'")
	tabCounts := map[string]int{}
	for _, document := range documents {
		for _, member := range document.Phases[0].Members {
			tabCounts[member.Subject]++
		}
	}
	require.Greater(t, len(tabCounts), len(documents))
	for subject, tabCount := range tabCounts {
		require.Equal(t, 2, tabCount, subject)
	}
}
