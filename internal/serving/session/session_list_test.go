package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newCrowdedFeed(sessionCount int) *feed {
	crowded := &feed{}
	for index := range sessionCount {
		crowded.sessions = append(crowded.sessions, &session{feedIndex: index})
	}
	return crowded
}

func TestRemovalOfASessionMovesAtMostOneOther(t *testing.T) {
	crowded, random := newCrowdedFeed(100), rand.New(rand.NewPCG(1, 0))
	for len(crowded.sessions) > 0 {
		previous, index := slices.Clone(crowded.sessions), random.IntN(len(crowded.sessions))
		crowded.removeSession(previous[index])
		require.Len(t, crowded.sessions, len(previous)-1)
		for position, remaining := range crowded.sessions {
			require.Equal(t, position, remaining.feedIndex)
			require.Equal(t, position != index, remaining == previous[position])
		}
	}
}

func BenchmarkScalingOfDepartures(b *testing.B) {
	for _, count := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				crowded := newCrowdedFeed(count)
				for _, removed := range slices.Clone(crowded.sessions) {
					crowded.removeSession(removed)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/entry")
		})
	}
}
