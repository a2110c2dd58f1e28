package simulation

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachLoadSlowsASiteWithoutACollapse(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"opens", "reads", "creations", "pastes", "downloads", "repair", "return"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := OverloadConfig{Load: name, Duration: 10 * time.Second, CPUSlowdown: 20}.RunSeed(1, nil)
			t.Log(result.Load)
			require.Nil(t, result.Violation)
			require.Positive(t, result.Load.Goodput)
		})
	}
}

func TestOverloadSeedGivesExactlyOneRun(t *testing.T) {
	config := OverloadConfig{Load: "opens", Duration: 5 * time.Second}
	require.Equal(t, config.RunSeed(1, nil), config.RunSeed(1, io.Discard))
}
