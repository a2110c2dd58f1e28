package capacity_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/stretchr/testify/require"
)

// The client here has the rules of the first release's libraries, which ignore Busy.
func TestDelayedPongsSlowAClientsPingsAndNeverTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const networkRTT = 20 * time.Millisecond
		var pongs capacity.PongPacer
		startedAt := time.Now()
		rtt, queueingDelay, pingCount := networkRTT, time.Duration(0), 0
		for ; time.Since(startedAt) < time.Minute; pingCount++ {
			time.Sleep(max(100*time.Millisecond, 3*queueingDelay))
			sample := networkRTT + pongs.ChooseDelay(time.Since(startedAt), true)
			require.Less(t, sample, rtt+max(200*time.Millisecond, 3*queueingDelay))
			time.Sleep(sample)
			queueingDelay, rtt = max(queueingDelay, (sample-rtt).Abs()), min(sample, rtt+(sample-rtt)/8)
		}
		require.Less(t, pingCount, 100, "500 without the delays")
		require.Zero(t, pongs.ChooseDelay(time.Since(startedAt), false))
	})
}

func TestOnlyAFloodIsReadInBatches(t *testing.T) {
	for interval, expectedReadCount := range map[time.Duration]int{100 * time.Millisecond: 600, time.Millisecond: 400} {
		var reads capacity.ReadPacer
		readCount := 0
		for now, requestCount := time.Duration(0), 1; now < time.Minute; readCount++ {
			elapsed := max(interval, reads.ChoosePause(now, requestCount))
			now, requestCount = now+elapsed, int(elapsed/interval)
		}
		require.InDelta(t, expectedReadCount, readCount, 3, "a request every %v", interval)
	}
}

func TestAcceptsSlowDownWithTheDelayOfEditsButNotOfReads(t *testing.T) {
	loop := capacitytest.NewLoop()
	measureAcceptRate := func() float64 {
		const acceptCount = 1600
		var total time.Duration
		for count := range acceptCount {
			total += loop.GetAcceptPause(count)
		}
		return acceptCount / total.Seconds()
	}
	defer loop.Stall(time.Second)()
	require.Greater(t, measureAcceptRate(), 10_000.0)
	loop.SetClientDelay(admission.Edit, 100*time.Millisecond)
	require.InDelta(t, 160, measureAcceptRate(), 1)
	loop.SetClientDelay(admission.Edit, time.Minute)
	require.InDelta(t, 50, measureAcceptRate(), 1)
}

func TestBacklogOfEditsDoesNotKeepHTTPConnectionsInTheKernel(t *testing.T) {
	loop := capacitytest.NewLoop()
	loop.SetClientDelay(admission.Edit, admission.MaxDelay)
	var total time.Duration
	for acceptedCount := range 10_000 {
		total += loop.GetHTTPAcceptPause(acceptedCount)
	}
	require.Equal(t, 200*time.Millisecond, total)
}
