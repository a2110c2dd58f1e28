package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func newFencedMove(siteIndex int, fenceCount uint64, isRetry bool) *wire.Request {
	return &wire.Request{
		Operation:        &wire.Request_Move{Move: &wire.Move{Site: getSiteName(siteIndex)}},
		IsFencedByClient: true, FenceCount: fenceCount, HasAbandonedAttempt: isRetry,
	}
}

func (c *cluster) readFenceCount() uint64 {
	return c.submitRequest(0, wire.NewLocateRequest()).Location.FenceCount
}

func TestMoveIsNotRefusedWhileItsEarlierAttemptRuns(t *testing.T) {
	c, _ := startTransferCluster(t, 256<<10, 3, 1<<20)
	require.True(t, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error.IsRetryable())
	require.NoError(t, c.setDraining(&wire.Target{Site: getSiteName(targetSiteIndex)}, true))
	failure := c.submitRequest(0, newFencedMove(targetSiteIndex, c.readFenceCount(), true)).Error
	for failure.IsRetryable() || failure.GetCode() == wire.ErrorCode_ERROR_CODE_FENCED {
		failure = c.submitRequest(0, newFencedMove(targetSiteIndex, c.readFenceCount(), true)).Error
	}
	if failure != nil {
		require.False(t, c.RunUntil(time.Minute, c.hasMoved), "the move took effect after %v", failure)
	}
}

func TestMoveInProgressDoesNotUndoAMoveToTheCurrentSite(t *testing.T) {
	c, _ := startTransferCluster(t, 256<<10, 3, 1<<20)
	require.True(t, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error.IsRetryable())
	deadline := c.Now() + 2*time.Minute
	for c.submitRequest(0, newFencedMove(0, c.readFenceCount(), true)).Error != nil {
		require.Less(t, c.Now(), deadline)
	}
	require.False(t, c.RunUntil(time.Minute, c.hasMoved))
}

func TestOwnerWithoutAQuorumRefusesNoMove(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	// The owner still reaches the overlay, and learns that the site is unknown.
	c.Isolate(c.listRankedReplicas()[1:]...)
	failure := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: "unknown"}}}).Error
	require.True(t, failure.IsRetryable(), "%v", failure)
}

func TestMoveOfAnotherHistoryRaisesNoFence(t *testing.T) {
	c := newCluster(t)
	historyID := c.appendEdits(0, 1, "first")[0].HistoryId
	for _, fenceCount := range []uint64{0, 5} {
		request := newFencedMove(1, fenceCount, true)
		request.HistoryId = historyID + 1
		require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.submitRequest(0, request).Error.GetCode())
		require.Zero(t, c.readFenceCount())
	}
}

func TestRetriedMoveIsNotExcludedByItsOwnFence(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	require.Nil(t, c.submitRequest(lateEntrySite, newFencedMove(targetSiteIndex, 0, true)).Error)
	require.True(t, c.hasMoved())
	require.EqualValues(t, 1, c.readFenceCount())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_FENCED, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error.GetCode())
}

func TestWaitingMoveDoesNotStartAfterALaterFence(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	// The search for the distant site takes longer than a commit among the nearby voters.
	c.submitInBackground(newFencedMove(targetSiteIndex, 0, false))
	c.RunFor(time.Millisecond)
	require.Nil(t, c.submitRequest(0, newFencedMove(0, 0, true)).Error)
	require.False(t, c.RunUntil(10*time.Second, c.hasMoved))
}

func TestAttemptThatFollowsAFencedRetryRaisesTheCountAgain(t *testing.T) {
	for _, isHeldInSite := range []bool{false, true} {
		t.Run(fmt.Sprint("isHeldInSite=", isHeldInSite), func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "first")
			// This stands for an abandoned attempt of the next request, which has raised the count to 1 and is valid under it.
			require.Nil(t, c.submitRequest(0, newFencedMove(0, 0, true)).Error)
			response, _ := c.submitWithLateAttempt(&wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(0)}}}, isHeldInSite)
			require.Nil(t, response.Error)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_FENCED, c.submitRequest(0, newFencedMove(3, 1, false)).Error.GetCode())
		})
	}
}
