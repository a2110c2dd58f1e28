package simulation

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestEachLoadSlowsASiteWithoutACollapse(t *testing.T) {
	t.Parallel()
	for _, name := range ListLoads() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := OverloadConfig{Load: name, Duration: 10 * time.Second, CPUSlowdown: 20}
			switch name {
			case "storm":
				expectBrokenBounds(t, config, 1, "high latency afterwards")
			case "creations":
				checkCreationGoodput(t, config)
			default:
				_, bounds := runOverloadSeed(t, config, 1)
				require.Empty(t, bounds)
			}
		})
	}
}

// maxOverloadSeedCount bounds the search for a seed with or without a known miss. About one seed in eight has
// one, and each change of the protocol's timing selects others.
const maxOverloadSeedCount = 40

// checkCreationGoodput runs seeds until one has met every bound and one has missed the goodput, which is a known
// issue. No seed may break another bound. Seed 1 is near the bound, and may miss it only narrowly.
func checkCreationGoodput(t *testing.T, config OverloadConfig) {
	const knownGoodputFraction = 0.8
	var symptom error
	hasMetBounds := false
	for seed := uint64(1); seed <= maxOverloadSeedCount && (!hasMetBounds || symptom == nil); seed++ {
		load, bounds := runOverloadSeed(t, config, seed)
		if len(bounds) == 0 {
			hasMetBounds = true
			continue
		}
		require.Equal(t, []string{"low goodput"}, bounds, "seed %d", seed)
		if seed == 1 {
			require.Greater(t, load.Goodput, knownGoodputFraction*load.Capacity)
		}
		symptom = fmt.Errorf("seed %d: low goodput", seed)
	}
	require.True(t, hasMetBounds, "all %d seeds miss the goodput", maxOverloadSeedCount)
	knownbug.ExpectFailure(t, symptom)
}

// runOverloadSeed requires that seed violates no invariant but I10.
func runOverloadSeed(t *testing.T, config OverloadConfig, seed uint64) (load *LoadReport, brokenBounds []string) {
	t.Helper()
	result := config.RunSeed(seed, nil)
	t.Log(result.Load)
	require.Positive(t, result.Load.Goodput)
	if result.Violation == nil {
		return result.Load, nil
	}
	require.Equal(t, "I10 overload", result.Violation.Kind, result.Violation)
	_, bounds, _ := strings.Cut(result.Violation.Detail, ": ")
	return result.Load, strings.Split(bounds, ", ")
}

// expectBrokenBounds requires that firstSeed breaks no bounds but knownBounds, and expects it or a later seed to break one of those.
func expectBrokenBounds(t *testing.T, config OverloadConfig, firstSeed uint64, knownBounds ...string) {
	t.Helper()
	var symptom error
	for seed := firstSeed; seed < firstSeed+maxOverloadSeedCount && symptom == nil; seed++ {
		_, bounds := runOverloadSeed(t, config, seed)
		if seed == firstSeed {
			require.Subset(t, knownBounds, bounds)
		}
		if slices.ContainsFunc(bounds, func(bound string) bool { return slices.Contains(knownBounds, bound) }) {
			symptom = fmt.Errorf("seed %d: %s", seed, strings.Join(bounds, ", "))
		}
	}
	knownbug.ExpectFailure(t, symptom)
}

// About one seed in four misses the goodput, and one in ten has a false failover.
func TestPastesOnASaturatedUplinkKeepTheirGoodputAndCauseNoFailover(t *testing.T) {
	for _, bound := range []string{"low goodput", "false failover"} {
		t.Run(bound, func(t *testing.T) {
			t.Parallel()
			expectBrokenBounds(t, OverloadConfig{Load: "pastes", Duration: 10 * time.Second, CPUSlowdown: 20}, 1, bound)
		})
	}
}

func TestDownloadsFromAVerySlowNodeCauseNoFailover(t *testing.T) {
	t.Parallel()
	config := OverloadConfig{Load: "downloads", Duration: 10 * time.Second, CPUSlowdown: 40}
	for seed := uint64(15); seed <= 30; seed++ {
		_, bounds := runOverloadSeed(t, config, seed)
		require.Empty(t, bounds, "seed %d", seed)
	}
}

func TestCreationsKeepTheirGoodputAtAVerySlowNode(t *testing.T) {
	t.Parallel()
	config := OverloadConfig{Load: "creations", Duration: 10 * time.Second, CPUSlowdown: 40}
	expectBrokenBounds(t, config, 12, "low goodput")
}

func TestOverloadSeedGivesExactlyOneRun(t *testing.T) {
	config := OverloadConfig{Load: "opens", Duration: 5 * time.Second}
	require.Equal(t, config.RunSeed(1, nil), config.RunSeed(1, io.Discard))
}
