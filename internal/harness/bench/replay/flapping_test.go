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

// London's links are 100 ms slower for half of the run, so each document there should leave, once. The faults may cause few other moves.
func TestFlappingLinksAddFewMoves(t *testing.T) {
	const slowSite = "london"
	// arrivalCounts are the moves to slowSite, and otherCounts those that do not leave it.
	var moveCounts, arrivalCounts, otherCounts, maxCounts [2]int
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
				moveCounts[index], otherCounts[index], maxCounts[index] = built.Moves.Count, built.Moves.Count, built.Moves.MaxPerDocument
				for _, count := range run.Measurements.MoveCounts[slowSite] {
					otherCounts[index] -= count
				}
				for _, targetCounts := range run.Measurements.MoveCounts {
					arrivalCounts[index] += targetCounts[slowSite]
				}
			})
		}
	})
	require.LessOrEqual(t, arrivalCounts[1], arrivalCounts[0])
	require.LessOrEqual(t, otherCounts[1]-otherCounts[0], moveCounts[0]/4)
	require.LessOrEqual(t, maxCounts[1], maxCounts[0]+1)
	t.Run("all moves", func(t *testing.T) { // journal/bugs/flapping-links-add-moves.md
		var symptom error
		if moveCounts[1]-moveCounts[0] > moveCounts[0]/4 {
			symptom = fmt.Errorf("%d moves with the faults, and %d without", moveCounts[1], moveCounts[0])
		}
		knownbug.ExpectFailure(t, symptom)
	})
}
