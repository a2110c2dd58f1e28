package replay_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/replay"
	"github.com/bivane/fabric/internal/harness/bench/report"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// On real nodes, the moves that the faults add take the scenario above its limit of one move for each document.
// A replay has fewer, so this test compares it with one that has no faults.
func TestFlappingLinksAddFewMoves(t *testing.T) {
	moveCounts := make([]int, 2)
	t.Run("replays", func(t *testing.T) {
		for index, name := range []string{"without faults", "with faults"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				loaded, err := scenario.Load("../../../../scenarios/faults/flapping-links.toml")
				require.NoError(t, err)
				loaded.Scale(0.1)
				if index == 0 {
					loaded.Faults = nil
				}
				run, err := replay.Run(t.Context(), loaded, "follow")
				require.NoError(t, err)
				built, err := report.Build(run)
				require.NoError(t, err)
				require.Equal(t, built.Edits.Offered, built.Edits.Acknowledged)
				moveCounts[index] = built.Moves.Count
			})
		}
	})
	var symptom error
	if 4*moveCounts[1] > 5*moveCounts[0] {
		symptom = fmt.Errorf("flapping links raised the moves from %d to %d", moveCounts[0], moveCounts[1])
	}
	knownbug.ExpectFailure(t, symptom)
}
