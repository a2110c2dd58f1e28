package admission_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	floodingTenant admission.Tenant = iota + 1
	otherFloodingTenant
	typingTenant
)

const requestCost = 300 * time.Microsecond

// startFlood keeps requestCount requests of tenant in progress. As in a creation, the cost follows the start, in the class Control.
func (l *testLoop) startFlood(tenant admission.Tenant, requestCount int) (used *time.Duration) {
	used = new(time.Duration)
	var submit func()
	submit = func() {
		l.Post(admission.Read, func() {
			l.UseShare(tenant, admission.Read, requestCost, func() {
				l.Post(admission.Control, func() {
					l.now, *used = l.now+requestCost, *used+requestCost
					submit()
				})
			})
		})
	}
	for range requestCount {
		submit()
	}
	return used
}

// startTypist returns the latency of each edit of tenant, which ends with an event of the class Control.
func (l *testLoop) startTypist(tenant admission.Tenant) *[]time.Duration {
	var latencies []time.Duration
	var submit func()
	submit = func() {
		submittedAt := l.now
		l.UseShare(tenant, admission.Edit, requestCost/10, func() {
			l.Post(admission.Control, func() { latencies = append(latencies, l.now-submittedAt) })
		})
		l.clock.Schedule(20*time.Millisecond, submit)
	}
	submit()
	return &latencies
}

func countAbove(latencies []time.Duration, limit time.Duration) (count int) {
	for _, latency := range latencies {
		if latency > limit {
			count++
		}
	}
	return count
}

func TestFloodsShareANodeEquallyAndDelayNoOtherTenant(t *testing.T) {
	const duration = 30 * time.Second
	loop := newTestLoop()
	latencies, ownLatencies := loop.startTypist(typingTenant), loop.startTypist(floodingTenant)
	used, otherUsed := loop.startFlood(floodingTenant, 1000), loop.startFlood(otherFloodingTenant, 100)
	// The first 1,100 requests start before any delay shows their cost. PaceStart bounds that on a node.
	loop.runFor(time.Second, 0)
	*latencies, *ownLatencies, *used, *otherUsed = nil, nil, 0, 0
	loop.runFor(duration, 0)
	require.Less(t, countAbove(*latencies, 20*time.Millisecond), len(*latencies)/100)
	require.Less(t, countAbove(*ownLatencies, 20*time.Millisecond), len(*ownLatencies)/50, "a tenant's edits precede its reads")
	require.InEpsilon(t, *used, *otherUsed, 0.1)
	require.Greater(t, *used+*otherUsed, duration*7/10)
}

func TestTenantThatIsAloneHasTheWholeNode(t *testing.T) {
	loop := newTestLoop()
	used := loop.startFlood(floodingTenant, 1000)
	loop.runFor(10*time.Second, 0)
	require.InEpsilon(t, 10*time.Second, *used, 0.01)
}

func TestOnlyTheBacklogOfATenantIsRefused(t *testing.T) {
	loop := newTestLoop()
	loop.startTypist(typingTenant)
	used := loop.startFlood(floodingTenant, 100)
	loop.runFor(time.Second, 0)
	isAdmitted := func(tenant admission.Tenant, class admission.Class) bool {
		retryAfter, isAdmitted := loop.CheckShare(tenant, class)
		require.Equal(t, isAdmitted, retryAfter == 0)
		return isAdmitted
	}
	require.True(t, isAdmitted(floodingTenant, admission.Read))
	for range 2 * admission.MaxDelay / requestCost {
		loop.AwaitShare(floodingTenant, admission.Read, requestCost, func() { loop.ChargeShare(floodingTenant, requestCost) })
	}
	require.False(t, isAdmitted(floodingTenant, admission.Read))
	require.True(t, isAdmitted(floodingTenant, admission.Edit))
	require.True(t, isAdmitted(typingTenant, admission.Read))
	loop.runFor(10*time.Second, 0)
	require.True(t, isAdmitted(floodingTenant, admission.Read))
	require.Greater(t, *used, 5*time.Second)
}

func TestDelayWithAnotherCauseLimitsNoModerateTenant(t *testing.T) {
	loop := newTestLoop()
	loop.startTypist(typingTenant)
	loop.saturateClass(admission.Control, 10, time.Millisecond)
	for range 100 {
		loop.runFor(50*time.Millisecond, 0)
		require.True(t, loop.HasShare(floodingTenant))
		loop.ChargeShare(floodingTenant, 10*time.Millisecond)
		require.True(t, loop.HasShare(floodingTenant))
	}
}

// startBackend submits a request of tenant in each interval, and returns the latencies. A refusal counts as an hour.
func (l *testLoop) startBackend(tenant admission.Tenant, interval time.Duration) *[]time.Duration {
	var latencies []time.Duration
	nextAt := l.now
	var submit func()
	submit = func() {
		for ; nextAt <= l.now; nextAt += interval {
			submittedAt := nextAt
			if _, isAdmitted := l.CheckShare(tenant, admission.Read); !isAdmitted {
				latencies = append(latencies, time.Hour)
				continue
			}
			l.UseShare(tenant, admission.Read, requestCost, func() {
				l.Post(admission.Control, func() {
					l.now += requestCost
					latencies = append(latencies, l.now-submittedAt)
				})
			})
		}
		l.clock.Schedule(interval, submit)
	}
	submit()
	return &latencies
}

// runWithSteal pauses the loop for the fraction steal of duration. The pauses are exponentially distributed.
func (l *testLoop) runWithSteal(duration, meanPause time.Duration, steal float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for endAt := l.now + duration; l.now < endAt; {
		l.runFor(time.Duration(random.ExpFloat64()*float64(meanPause)*(1-steal)/steal), 0)
		l.pauseFor(time.Duration(random.ExpFloat64() * float64(meanPause)))
	}
}

func TestCPUStealLeavesAHeavyTenantTheSpareCapacity(t *testing.T) {
	for _, meanPause := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
		for _, steal := range []float64{0.03, 0.15, 0.5} {
			loop := newTestLoop()
			typistLatencies, latencies := loop.startTypist(typingTenant), loop.startBackend(floodingTenant, 3*requestCost)
			loop.runWithSteal(time.Minute, meanPause, steal)
			require.Zero(t, countAbove(*latencies, admission.MaxDelay), "mean pause %s, steal %v", meanPause, steal)

			loop.startFlood(otherFloodingTenant, 1000)
			loop.runFor(3*time.Second, 0)
			*typistLatencies = nil
			loop.runFor(10*time.Second, 0)
			require.Less(t, countAbove(*typistLatencies, 20*time.Millisecond), len(*typistLatencies)/100, "a flood after the steal")
		}
	}
}

// startOwnWork posts eventCount events of the class Control, which together take cost, in each interval.
func (l *testLoop) startOwnWork(interval, cost time.Duration, eventCount int) (stop func()) {
	isStopped := false
	var postEvents func()
	postEvents = func() {
		for range eventCount {
			l.Post(admission.Control, func() { l.now += cost / time.Duration(eventCount) })
		}
		if !isStopped {
			l.clock.Schedule(interval, postEvents)
		}
	}
	postEvents()
	return func() { isStopped = true }
}

func TestOwnWorkLeavesAHeavyTenantTheSpareCapacity(t *testing.T) {
	for _, test := range []struct {
		interval, cost  time.Duration
		eventCount      int
		requestInterval time.Duration
	}{
		// With these 0.4 cores, the node needs about 0.75.
		{50 * time.Millisecond, 20 * time.Millisecond, 1, 3 * requestCost},
		{50 * time.Millisecond, 20 * time.Millisecond, 200, 3 * requestCost},
		{20 * time.Millisecond, 9 * time.Millisecond, 30, 3 * requestCost},
		{130 * time.Millisecond, 40 * time.Millisecond, 10, 3 * requestCost},
		{300 * time.Millisecond, 60 * time.Millisecond, 1, 2 * requestCost},
		{400 * time.Millisecond, 20 * time.Millisecond, 1, 2 * requestCost},
		{time.Second, 300 * time.Millisecond, 300, 3 * requestCost},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			loop := newTestLoop()
			typistLatencies, latencies := loop.startTypist(typingTenant), loop.startBackend(floodingTenant, test.requestInterval)
			stopOwnWork := loop.startOwnWork(test.interval, test.cost, test.eventCount)
			loop.runFor(time.Minute, 0)
			require.Zero(t, countAbove(*latencies, admission.MaxDelay), "refused or late requests of %d", len(*latencies))

			stopOwnWork()
			loop.startFlood(otherFloodingTenant, 1000)
			loop.runFor(3*time.Second, 0)
			*typistLatencies = nil
			loop.runFor(10*time.Second, 0)
			require.Less(t, countAbove(*typistLatencies, 20*time.Millisecond), len(*typistLatencies)/100, "a flood after the own work")
		})
	}
}
