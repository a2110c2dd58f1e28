package coordinate_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	serf "github.com/hashicorp/serf/coordinate"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/coordinate"
)

var (
	sitesFileFlag = flag.String("sites-file", "", "map of the accuracy test; default: the built-in map")
	rttFileFlag   = flag.String("rtt-file", "", "RTT matrix of the accuracy test; default: the distance model")
	seedFlag      = flag.Uint64("seed", 1, "seed of the accuracy test")
)

func computeMedianError(sites *geography.Map, estimateRTT func(a, b int) time.Duration) float64 {
	var relativeErrors []float64
	for a := range sites.Sites {
		for b := range a {
			relativeErrors = append(relativeErrors, float64((estimateRTT(a, b)-sites.RTT(a, b)).Abs())/float64(sites.RTT(a, b)))
		}
	}
	slices.Sort(relativeErrors)
	return relativeErrors[len(relativeErrors)/2]
}

// Both implementations receive the same samples: one random peer for each site in each round.
func TestAccuracyIsNoWorseThanSerf(t *testing.T) {
	sites, err := geography.Load(*sitesFileFlag, *rttFileFlag)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	var estimators []*coordinate.Estimator
	var baselines []*serf.Client
	for range sites.Sites {
		baseline, err := serf.NewClient(serf.DefaultConfig())
		require.NoError(t, err)
		estimators = append(estimators, coordinate.NewEstimator(random, coordinate.Origin()))
		baselines = append(baselines, baseline)
	}
	for round := 1; round <= 1000; round++ {
		for a, estimator := range estimators {
			b := (a + 1 + random.IntN(len(estimators)-1)) % len(estimators)
			estimator.Observe(uint64(b), estimators[b].Coordinate(), sites.RTT(a, b))
			estimator.Update()
			_, err := baselines[a].Update(sites.Sites[b].Name, baselines[b].GetCoordinate(), sites.RTT(a, b))
			require.NoError(t, err)
		}
		if round != 100 && round != 1000 {
			continue
		}
		medianError := computeMedianError(sites, func(a, b int) time.Duration {
			return estimators[a].Coordinate().EstimateRTT(estimators[b].Coordinate())
		})
		baselineError := computeMedianError(sites, func(a, b int) time.Duration {
			return baselines[a].GetCoordinate().DistanceTo(baselines[b].GetCoordinate())
		})
		t.Logf("median relative error after %d samples: %.4f, serf: %.4f", round, medianError, baselineError)
		require.LessOrEqual(t, medianError, min(0.1, baselineError))
	}
}

func TestConvergedCoordinatesStopMoving(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	first := coordinate.NewEstimator(random, coordinate.Origin())
	second := coordinate.NewEstimator(random, coordinate.Origin())
	exchangeSamples := func(count int) {
		for range count {
			first.Observe(2, second.Coordinate(), 80*time.Millisecond)
			first.Update()
			second.Observe(1, first.Coordinate(), 80*time.Millisecond)
			second.Update()
		}
	}
	exchangeSamples(100)
	cached := second.Coordinate()
	exchangeSamples(100)
	require.InEpsilon(t, 80*time.Millisecond, first.Coordinate().EstimateRTT(cached), 0.05)
}
