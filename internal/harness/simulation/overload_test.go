package simulation

import (
	"fmt"
	"io"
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
				requireSeedWithinBounds(t, config, 16, "low goodput")
				expectBrokenBounds(t, config, 1, "low goodput")
			case "repair":
				requireSeedWithinBounds(t, config, 3, "high latency afterwards")
			default:
				require.Empty(t, listBrokenBounds(t, config, 1))
			}
		})
	}
}

// requireSeedWithinBounds requires that one of the first seedCount seeds meets every bound, and that those before it break
// only knownBound. It is for a load in which an open bug shows in some seeds, and any change of timing selects others.
func requireSeedWithinBounds(t *testing.T, config OverloadConfig, seedCount uint64, knownBound string) {
	t.Helper()
	for seed := uint64(1); seed <= seedCount; seed++ {
		bounds := listBrokenBounds(t, config, seed)
		if len(bounds) == 0 {
			return
		}
		require.Equal(t, []string{knownBound}, bounds, "seed %d", seed)
	}
	require.Failf(t, "no seed meets every bound", "all %d seeds break %q", seedCount, knownBound)
}

// listBrokenBounds runs seed, which may violate no invariant but I10.
func listBrokenBounds(t *testing.T, config OverloadConfig, seed uint64) []string {
	t.Helper()
	result := config.RunSeed(seed, nil)
	t.Log(result.Load)
	require.Positive(t, result.Load.Goodput)
	if result.Violation == nil {
		return nil
	}
	require.Equal(t, "I10 overload", result.Violation.Kind, result.Violation)
	_, bounds, _ := strings.Cut(result.Violation.Detail, ": ")
	return strings.Split(bounds, ", ")
}

// expectBrokenBounds requires that firstSeed breaks no bounds but knownBounds, and expects it or a later seed to break one.
// About half of all seeds do, and each change of the protocol's timing selects another half.
func expectBrokenBounds(t *testing.T, config OverloadConfig, firstSeed uint64, knownBounds ...string) {
	t.Helper()
	const maxSeedCount = 16
	var symptom error
	for seed := firstSeed; seed < firstSeed+maxSeedCount && symptom == nil; seed++ {
		bounds := listBrokenBounds(t, config, seed)
		if seed == firstSeed {
			require.Subset(t, knownBounds, bounds)
		}
		if len(bounds) > 0 {
			symptom = fmt.Errorf("seed %d: %s", seed, strings.Join(bounds, ", "))
		}
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestDownloadsFromAVerySlowNodeCauseNoFailover(t *testing.T) {
	t.Parallel()
	config := OverloadConfig{Load: "downloads", Duration: 10 * time.Second, CPUSlowdown: 40}
	expectBrokenBounds(t, config, 15, "false failover", "late answer", "low goodput", "slow drain")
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
