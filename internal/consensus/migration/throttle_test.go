package migration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

func runAllTimers(clock *host.Clock) {
	for deadline, isPending := clock.NextDeadline(); isPending; deadline, isPending = clock.NextDeadline() {
		clock.SetNow(deadline)
		clock.RunTimers()
	}
}

func TestAdmissionPacesRepairFirstAndThenBySaving(t *testing.T) {
	clock := host.NewClock(time.Time{})
	queue := newAdmission(clock, 10<<20)
	var order []int
	for index, priority := range []*wire.Priority{nil, {SavingPerByte: 1}, {SavingPerByte: 2}, {Repair: true}, {SavingPerByte: 1}} {
		queue.admitBytes(10<<20, priority, func(err error) {
			require.NoError(t, err)
			require.InDelta(t, len(order), clock.Now().Seconds(), 0.05)
			order = append(order, index)
		})
	}
	require.False(t, queue.admitIfIdle(1, time.Hour))
	runAllTimers(clock)
	require.Equal(t, []int{3, 2, 1, 4, 0}, order)
	require.False(t, queue.admitIfIdle(1, time.Millisecond))
	require.True(t, queue.admitIfIdle(1, time.Hour))
}

func TestFollowerDoesNotWaitForAStormOfOwners(t *testing.T) {
	clock := host.NewClock(time.Time{})
	queue := newAdmission(clock, DefaultBytesPerSecond)
	var order []bool
	for _, isOwner := range []bool{true, true, false} {
		queue.enqueueRequest(&admissionRequest{isOwner: isOwner, isFollower: !isOwner, done: func(error) { order = append(order, isOwner) }})
	}
	runAllTimers(clock)
	require.Equal(t, []bool{false, true, true}, order)
}

func TestAdmissionQueueIsBounded(t *testing.T) {
	queue := newAdmission(host.NewClock(time.Time{}), 1<<20)
	var failures []error
	for range maxQueueLength + 1 {
		queue.admitBytes(1, nil, func(err error) { failures = append(failures, err) })
	}
	require.Equal(t, []error{errQueueFull}, failures)
}

func TestNewOwnersArePacedWithinTheDrainPeriod(t *testing.T) {
	clock := host.NewClock(time.Time{})
	queue := newAdmission(clock, DefaultBytesPerSecond)
	measureDrainTime := func(requestCount int, isOwner bool) time.Duration {
		startedAt := clock.Now()
		for range requestCount {
			queue.enqueueRequest(&admissionRequest{isOwner: isOwner, done: func(error) {}})
		}
		runAllTimers(clock)
		return (clock.Now() - startedAt).Round(500 * time.Millisecond)
	}
	require.Equal(t, 500*time.Millisecond, measureDrainTime(1000, false))
	require.Equal(t, drainPeriod, measureDrainTime(10_000, true))
	require.Equal(t, 1000*maxOwnerInterval, measureDrainTime(1000, true))
}

func TestNoMoveStarvesInALongStorm(t *testing.T) {
	clock := host.NewClock(time.Time{})
	queue := newAdmission(clock, DefaultBytesPerSecond)
	var waits []time.Duration
	for index := range 20_000 {
		arrivedAt := time.Duration(index) * 6 * time.Millisecond
		clock.AfterFunc(arrivedAt, func() {
			queue.enqueueRequest(&admissionRequest{isOwner: true, priority: &wire.Priority{SavingPerByte: float64(index % 100)}, done: func(err error) {
				require.NoError(t, err)
				waits = append(waits, clock.Now()-arrivedAt)
			}})
		})
	}
	runAllTimers(clock)
	require.Len(t, waits, 20_000)
	require.LessOrEqual(t, slices.Max(waits), drainPeriod+priorityPeriod)
}
