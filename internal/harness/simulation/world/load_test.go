package world_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

func newLoadedPair(t *testing.T) *pair {
	p := newPair(world.Config{})
	t.Cleanup(p.Close)
	p.RunFor(time.Second)
	p.sender.SetCPUSlowdown(2)
	return p
}

// postWork gives the sender 100 events of 1 ms each, and returns the count of those that have run.
func (p *pair) postWork(class admission.Class) *int {
	count := new(int)
	for range 100 {
		p.sender.Environment().Admission.Post(class, func() {
			p.sender.ChargeCPU(time.Millisecond)
			*count++
		})
	}
	return count
}

func TestEventsTakeCPUTimeInTheOrderOfTheScheduler(t *testing.T) {
	p := newLoadedPair(t)
	readCount, editCount := p.postWork(admission.Read), p.postWork(admission.Edit)
	p.RunFor(150 * time.Millisecond)
	require.InDelta(t, 50, *editCount, 3)
	require.InDelta(t, 25, *readCount, 3)
	require.Equal(t, 150*time.Millisecond, p.sender.Environment().Admission.GetDelay(admission.Read))
	p.RunFor(time.Second)
	require.InEpsilon(t, 400*time.Millisecond, p.sender.CPUTime, 0.02)
}

func TestOtherGoroutinesMakeTimersLate(t *testing.T) {
	p := newLoadedPair(t)
	startedAt, firedAt := p.Now(), time.Duration(0)
	p.sender.Do(func() { p.sender.Environment().Clock.AfterFunc(time.Millisecond, func() { firedAt = p.Now() }) })
	for range 100 {
		p.sender.NewGoroutine().Run(time.Millisecond, func() {})
	}
	p.RunFor(time.Second)
	require.InEpsilon(t, 200*time.Millisecond, firedAt-startedAt, 0.05)
}

func TestLongEventIsPreemptedAndSeenAsAStall(t *testing.T) {
	p := newLoadedPair(t)
	p.sender.Do(func() { p.sender.ChargeCPU(time.Second) })
	p.RunFor(100 * time.Millisecond)
	var stall time.Duration
	p.sender.NewGoroutine().Run(0, func() { stall = p.sender.Environment().Admission.GetStallDuration() })
	p.RunFor(11 * time.Millisecond)
	require.Greater(t, stall, 99*time.Millisecond)
}

func TestFaultStopsTheMiddleOfATurn(t *testing.T) {
	for name, testCase := range map[string]struct {
		start, end    func(*world.Node)
		expectedCount int
	}{
		"pause": {(*world.Node).Pause, (*world.Node).Resume, 100},
		"crash": {(*world.Node).Crash, (*world.Node).Start, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p := newLoadedPair(t)
			count := p.postWork(admission.Edit)
			p.RunFor(time.Millisecond)
			testCase.start(p.sender)
			p.RunFor(time.Second)
			require.Equal(t, 1, *count)
			testCase.end(p.sender)
			p.RunFor(time.Second)
			require.Equal(t, testCase.expectedCount, *count)
		})
	}
}

func TestHungLoopStillCompletesHandshakes(t *testing.T) {
	p := newPair(world.Config{})
	p.receiver.SetLoopHung(true)
	keys := p.sendFrames(3)
	p.RunFor(time.Second)
	require.Positive(t, getRecorder(p.sender).openedAt)
	require.Empty(t, getRecorder(p.receiver).keys)
	p.receiver.SetLoopHung(false)
	p.RunFor(time.Millisecond)
	require.Equal(t, keys, getRecorder(p.receiver).keys)
}

func TestLargeFrameDelaysOtherConnectionsOfItsUplinkUnlessItIsPaced(t *testing.T) {
	for pacingRate, expected := range map[int]struct{ smallDelay, largeDelay time.Duration }{
		0:       {210 * time.Millisecond, 2110 * time.Millisecond}, // with the headers
		800_000: {7 * time.Millisecond, 2500 * time.Millisecond},
	} {
		p := newPair(world.Config{})
		bulk, network := p.connection, p.sender.Environment().Network
		p.dial()
		p.RunFor(time.Second)
		p.sender.Uplink = &world.Uplink{BytesPerSecond: 1_000_000}
		network.SetPacingRate(bulk, pacingRate)
		network.Send(bulk, &wire.Frame{Messages: []*wire.Message{{Key: strings.Repeat("k", 2_000_000)}}})
		p.RunFor(time.Second)
		p.sendFrames(1)
		p.RunUntil(time.Minute, func() bool { return len(getRecorder(p.receiver).keys) == 1 })
		require.InDelta(t, expected.smallDelay, p.Now()-2*time.Second, float64(5*time.Millisecond))
		p.RunUntil(time.Minute, func() bool { return len(getRecorder(p.receiver).keys) == 2 })
		require.InEpsilon(t, expected.largeDelay, p.Now()-time.Second, 0.05)
	}
}
