package host_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
)

func TestTimersRunByDeadlineAndThenInSchedulingOrder(t *testing.T) {
	random, clock := rand.New(rand.NewPCG(1, 2)), host.NewClock(time.Time{})
	var scheduled, actual []int
	timers, deadlines := make([]*host.Timer, 200), make([]time.Duration, 200)
	for index := range timers {
		timers[index] = clock.NewTimer(func() { actual = append(actual, index) })
	}
	for range 100 {
		for range 100 {
			index, delay := random.IntN(len(timers)), time.Duration(random.IntN(20))
			if scheduled = slices.DeleteFunc(scheduled, func(other int) bool { return other == index }); random.IntN(4) == 0 {
				timers[index].Stop()
			} else {
				timers[index].Reset(delay)
				scheduled, deadlines[index] = append(scheduled, index), clock.Now()+delay
			}
		}
		clock.SetNow(clock.Now() + 3)
		actual = []int{}
		clock.RunTimers()
		slices.SortStableFunc(scheduled, func(a, b int) int { return int(deadlines[a] - deadlines[b]) })
		dueCount := slices.IndexFunc(scheduled, func(index int) bool { return deadlines[index] > clock.Now() })
		require.Equal(t, scheduled[:dueCount], actual)
		scheduled = scheduled[dueCount:]
	}
}

func TestStepOfWallTimeBeforeTheFirstAgreementLeavesAgreedTime(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	clock := host.NewClock(start)
	clock.SetNow(time.Second)
	clock.SetWallTime(start.Add(-time.Hour))
	require.Equal(t, start.Add(time.Second), clock.AgreedTime())
}
