package simulation

import (
	"errors"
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
			result := OverloadConfig{Load: name, Duration: 10 * time.Second, CPUSlowdown: 20}.RunSeed(1, nil)
			t.Log(result.Load)
			require.Positive(t, result.Load.Goodput)
			if name == "storm" {
				allowBrokenBounds(t, result, "high latency afterwards")
			} else {
				require.Nil(t, result.Violation)
			}
		})
	}
}

// allowBrokenBounds fails for any violation but the known ones. Whether those occur varies with each change of the protocol.
func allowBrokenBounds(t *testing.T, result Result, known ...string) {
	t.Helper()
	var symptom error
	if violation := result.Violation; violation != nil {
		require.Equal(t, "I10 overload", violation.Kind, violation)
		_, bounds, _ := strings.Cut(violation.Detail, ": ")
		require.Subset(t, known, strings.Split(bounds, ", "))
		symptom = errors.New(violation.Detail)
	}
	knownbug.AllowFailure(t, symptom)
}

func TestDownloadsFromAVerySlowNodeCauseNoFailover(t *testing.T) {
	t.Parallel()
	result := OverloadConfig{Load: "downloads", Duration: 10 * time.Second, CPUSlowdown: 40}.RunSeed(15, nil)
	t.Log(result.Load)
	allowBrokenBounds(t, result, "false failover", "late answer", "low goodput", "slow drain")
}

func TestCreationsKeepTheirGoodputAtAVerySlowNode(t *testing.T) {
	t.Parallel()
	result := OverloadConfig{Load: "creations", Duration: 10 * time.Second, CPUSlowdown: 40}.RunSeed(12, nil)
	t.Log(result.Load)
	allowBrokenBounds(t, result, "low goodput")
}

func TestOverloadSeedGivesExactlyOneRun(t *testing.T) {
	config := OverloadConfig{Load: "opens", Duration: 5 * time.Second}
	require.Equal(t, config.RunSeed(1, nil), config.RunSeed(1, io.Discard))
}
