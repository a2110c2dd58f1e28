package compaction

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestOldestRequestLeavesTheWholeShareToOthers(t *testing.T) {
	const shareBytes = 100 << 20
	loop := capacitytest.NewLoop()
	loop.SetMemory(mergeShare*shareBytes, 0)
	queue := &mergeQueue{gate: loop.Gate}
	requestShare := func(sizeBytes int) bool { return (&mergeMemory{queue: queue}).requestShare(sizeBytes) }

	require.True(t, requestShare(2*shareBytes))
	require.True(t, requestShare(shareBytes/2))
	require.True(t, requestShare(shareBytes/2))
	require.False(t, requestShare(shareBytes/2))
}

func TestYoungerRequestsWaitWhileTheOldestWaitsForTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareBytes = 100 << 20
		loop := capacitytest.NewLoop()
		loop.SetMemory(mergeShare*shareBytes, 0)
		queue := &mergeQueue{gate: loop.Gate}
		otherMemory := loop.NewReservation(admission.Background)
		otherMemory.Resize(4 * shareBytes)
		oldest := &mergeMemory{Reservation: loop.NewReservation(admission.Background), queue: queue}
		require.True(t, oldest.requestShare(2*shareBytes))
		results := make(chan *protocol.Error, 1)
		go func() { results <- oldest.resizeReservation(t.Context(), 2*shareBytes) }()
		synctest.Wait()

		younger := &mergeMemory{queue: queue}
		require.False(t, younger.requestShare(shareBytes/2))
		otherMemory.Release()
		require.Nil(t, <-results)
		require.Nil(t, younger.waitForShare(t.Context()))
	})
}

// journal/bugs/large-yjs-requests-collapse.md
func TestWaitingRequestDoesNotKeepMemoryFromTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareBytes = 100 << 20
		loop := capacitytest.NewLoop()
		loop.SetMemory(mergeShare*shareBytes, 0)
		queue := &mergeQueue{gate: loop.Gate}
		startRequest := func() *mergeMemory {
			request := &mergeMemory{Reservation: loop.NewReservation(admission.Background), queue: queue}
			require.True(t, request.requestShare(shareBytes/2))
			require.Nil(t, request.resizeReservation(t.Context(), shareBytes/2))
			return request
		}
		oldest, younger := startRequest(), startRequest()
		results := make(chan *protocol.Error, 1)
		go func() { results <- oldest.resizeReservation(t.Context(), 5*shareBytes) }()
		time.Sleep(time.Second)
		if !younger.requestShare(2 * shareBytes) {
			_ = younger.waitForShare(t.Context())
		}
		younger.Release()
		require.Nil(t, <-results)
	})
}

func TestSmallHistoryDoesNotWaitForTheMemoryOfALargeOne(t *testing.T) {
	const capacityBytes = 600 << 20
	loop := capacitytest.NewLoop()
	loop.SetMemory(capacityBytes, 0)
	loop.Reserve(admission.Background, capacityBytes*9/10)
	small := &mergeMemory{Reservation: loop.NewReservation(admission.Background)}
	require.Nil(t, small.TryResize(LargeInputBytes))
	require.Equal(t, LargeInputBytes, small.GetSizeBytes())
	require.NotNil(t, small.TryResize(LargeInputBytes+1))
}
