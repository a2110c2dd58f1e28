package migration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

func newEnvironment() *host.Environment {
	clock := host.NewClock(time.Time{})
	return &host.Environment{Clock: clock, Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}})}
}

// runAllTimers runs each timer lateness after its deadline.
func runAllTimers(env *host.Environment, lateness time.Duration) {
	for deadline, isPending := env.Clock.NextDeadline(); isPending; deadline, isPending = env.Clock.NextDeadline() {
		env.Clock.SetNow(deadline + lateness)
		env.Admission.RunTurn(func() {})
	}
}

func TestThrottlePacesRepairFirstAndThenBySaving(t *testing.T) {
	env := newEnvironment()
	queue := newThrottle(env, 10<<20)
	var order []int
	for index, priority := range []*wire.Priority{nil, {SavingPerByte: 1}, {SavingPerByte: 2}, {Repair: true}, {SavingPerByte: 1}} {
		queue.enqueueRequest(&throttleRequest{sizeBytes: 10 << 20, priority: priority, done: func(err error) {
			require.NoError(t, err)
			require.InDelta(t, len(order), env.Clock.Now().Seconds(), 0.05)
			order = append(order, index)
		}})
	}
	runAllTimers(env, 0)
	require.Equal(t, []int{3, 2, 1, 4, 0}, order)
}

func TestRepairsLeaveMovesAShareOfTheRate(t *testing.T) {
	env := newEnvironment()
	queue := newThrottle(env, DefaultBytesPerSecond)
	var order []bool
	for index := range 6000 {
		priority := &wire.Priority{Repair: index%2 == 0}
		queue.enqueueRequest(&throttleRequest{sizeBytes: chunkBytes, priority: priority, done: func(error) { order = append(order, priority.Repair) }})
	}
	runAllTimers(env, 0)
	moves := slices.DeleteFunc(order[:3000], func(isRepair bool) bool { return isRepair })
	require.InDelta(t, 1000, len(moves), 50)
}

func TestFollowerDoesNotWaitForAStormOfOwners(t *testing.T) {
	env := newEnvironment()
	queue := newThrottle(env, DefaultBytesPerSecond)
	var order []bool
	for _, isOwner := range []bool{true, true, false} {
		queue.enqueueRequest(&throttleRequest{isFollower: !isOwner, done: func(error) { order = append(order, isOwner) }})
	}
	runAllTimers(env, 0)
	require.Equal(t, []bool{false, true, true}, order)
}

func TestThrottleQueueIsBounded(t *testing.T) {
	queue := newThrottle(newEnvironment(), 1<<20)
	var failures []error
	for range maxQueueLength + 1 {
		queue.enqueueRequest(&throttleRequest{done: func(err error) { failures = append(failures, err) }})
	}
	require.Equal(t, []error{errQueueFull}, failures)
}

func TestNewOwnersArePacedByLoad(t *testing.T) {
	measureInterval := func(lateness time.Duration) time.Duration {
		const requestCount = 1000
		env := newEnvironment()
		queue := newThrottle(env, DefaultBytesPerSecond)
		for range requestCount {
			queue.enqueueRequest(&throttleRequest{cost: ownerCost, done: func(error) {}})
		}
		runAllTimers(env, lateness)
		return env.Clock.Now()/requestCount - lateness
	}
	require.InEpsilon(t, ownerCost, measureInterval(0), 0.01)
	require.Greater(t, measureInterval(20*time.Millisecond), 8*ownerCost)
}

func TestNoMoveStarvesInALongStorm(t *testing.T) {
	const backlogCount, requestCount = 1000, 10_000
	env := newEnvironment()
	queue := newThrottle(env, DefaultBytesPerSecond)
	var waits []time.Duration
	for index := range requestCount {
		arrivedAt := time.Duration(max(0, index-backlogCount)) * ownerCost
		env.Clock.AfterFunc(arrivedAt, func() {
			queue.enqueueRequest(&throttleRequest{cost: ownerCost, priority: &wire.Priority{SavingPerByte: float64(index % 100)}, done: func(err error) {
				require.NoError(t, err)
				waits = append(waits, env.Clock.Now()-arrivedAt)
			}})
		})
	}
	runAllTimers(env, 0)
	require.Len(t, waits, requestCount)
	require.LessOrEqual(t, slices.Max(waits), backlogCount*ownerCost+priorityPeriod)
}

func TestExpiredRequestsDoNotDelayLaterOnes(t *testing.T) {
	env := newEnvironment()
	queue, admittedCount := newThrottle(env, DefaultBytesPerSecond), 0
	check := func() error {
		if env.Clock.Now() > 10*time.Second {
			return ErrBusy
		}
		return nil
	}
	for range 1000 {
		queue.enqueueRequest(&throttleRequest{cost: time.Second, check: check, done: func(err error) {
			if err == nil {
				admittedCount++
			}
		}})
	}
	runAllTimers(env, 0)
	require.InDelta(t, 11, admittedCount, 1)
	require.Less(t, env.Clock.Now(), 13*time.Second)
}
