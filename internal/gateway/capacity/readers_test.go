package capacity_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

func TestReadersQueueOnlyWhileCommitsWait(t *testing.T) {
	loop := capacitytest.NewLoop()
	resume := loop.Stall(admission.MaxDelay)
	require.Zero(t, loop.WaitToRead(admission.Edit), "a backlog of reads delays no edit")

	loop.Post(admission.Control, func() {})
	loop.AdvanceClock(timeouts.BusyDelay)
	var readers sync.WaitGroup
	for range 1000 {
		readers.Go(func() { assert.Positive(t, loop.WaitToRead(admission.Edit)) })
	}
	readers.Wait()
	resume()
	loop.AdvanceClock(time.Hour)
	require.Eventually(t, func() bool { return loop.GetDelay(admission.Read) == 0 }, time.Minute, time.Millisecond)
	require.Zero(t, loop.WaitToRead(admission.Edit))
}
