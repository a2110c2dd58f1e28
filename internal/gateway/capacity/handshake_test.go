package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestQueuedHandshakeExpires(t *testing.T) {
	for wait, expected := range map[time.Duration]string{time.Second: "started", capacity.MaxAdmissionWait: "expired"} {
		loop, outcome := capacitytest.NewLoop(), make(chan string, 1)
		loop.Post(admission.Control, func() {
			loop.QueueHandshake(time.Millisecond, func() { outcome <- "started" }, func() { outcome <- "expired" })
			loop.AdvanceClock(wait)
		})
		require.Equal(t, expected, <-outcome)
	}
}

func TestListenerPausesAfterEachBatchOfConnections(t *testing.T) {
	loop, pauseCount := capacitytest.NewLoop(), 0
	for acceptedCount := 1; acceptedCount <= 160; acceptedCount++ {
		if loop.GetAcceptPause(acceptedCount) > 0 {
			pauseCount++
		}
	}
	require.Equal(t, 10, pauseCount)
}
