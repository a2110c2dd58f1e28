package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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
	require.Equal(t, wire.ErrorCode_ERROR_CODE_FENCED, c.submitRequest(0, newFencedMove(1, 0, false)).Error.GetCode())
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

// runConcurrentMoves repeats a move to each of siteIndexes as a client library does, and returns the attempts of the slowest.
func (c *cluster) runConcurrentMoves(siteIndexes []int) (maxAttemptCount int) {
	remainingCount := len(siteIndexes)
	for index, siteIndex := range siteIndexes {
		gateway := c.getSiteNodes(index % (lateEntrySite + 1))[0]
		submit := func(request *wire.Request, done func(*wire.Response)) {
			getFabric(gateway).Service().Submit(documentID, request, done)
		}
		var sendAttempt func(attemptCount int)
		sendAttempt = func(attemptCount int) {
			submit(wire.NewLocateRequest(), func(located *wire.Response) {
				submit(newFencedMove(siteIndex, located.Location.GetFenceCount(), attemptCount > 1), func(response *wire.Response) {
					if response.Error != nil {
						sendAttempt(attemptCount + 1)
						return
					}
					require.Equal(c.t, getSiteName(siteIndex), location.Owner(response.Location.Record).Site)
					remainingCount, maxAttemptCount = remainingCount-1, max(maxAttemptCount, attemptCount)
				})
			})
		}
		gateway.Do(func() { sendAttempt(1) })
	}
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return remainingCount == 0 }), "%d moves have not ended", remainingCount)
	return maxAttemptCount
}

func TestConcurrentMovesToOneSiteSucceedAtTheirFirstAttempt(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	require.Equal(t, 1, c.runConcurrentMoves(slices.Repeat([]int{targetSiteIndex}, 24)))
}

// Only the success of another move fences an attempt.
func TestConcurrentMovesToDifferentSitesAllSucceed(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	siteIndexes := []int{1, 2, 3, 4, 5, 0}
	require.LessOrEqual(t, c.runConcurrentMoves(siteIndexes), len(siteIndexes))
}

// The attempt that raises the count runs again, so a refusal of the other one would not be final.
func TestOnlyOneOfTwoConcurrentAttemptsOfAMoveIsRefused(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	gateway := c.getSiteNodes(0)[0]
	var codes []wire.ErrorCode
	gateway.Do(func() {
		for range 2 {
			getFabric(gateway).Service().Submit(documentID, newFencedMove(99, 0, true), func(response *wire.Response) {
				codes = append(codes, response.Error.GetCode())
			})
		}
	})
	c.RunFor(10 * time.Second)
	require.ElementsMatch(t, []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, wire.ErrorCode_ERROR_CODE_FENCED}, codes)
}

func TestMoveFencesNoSnapshot(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	require.Nil(t, c.submitRequest(0, newFencedMove(1, 0, true)).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, c.submitRequest(0, newFencedMove(99, c.readFenceCount(), true)).Error.GetCode())
	for _, fenceCount := range []uint64{0, c.readFenceCount()} {
		snapshot := &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1}}
		require.Nil(t, c.submitRequest(0, &wire.Request{Operation: snapshot, IsFencedByClient: true, FenceCount: fenceCount}).Error)
	}
}

func TestMoveIsNotRefusedAfterItsReservationMeetsAReset(t *testing.T) {
	for senderName, senderSiteIndex := range map[string]int{"owner": 0, "target": targetSiteIndex} {
		t.Run(senderName, func(t *testing.T) {
			c, hasReset := newCluster(t), false
			c.appendEdits(0, 1, "a")
			c.submitRead(targetSiteIndex, 0)
			c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
				hasReserve := slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.GetReserve() != nil })
				if !hasReset && hasReserve && c.GetSiteIndex(from) == senderSiteIndex {
					hasReset = true
					c.AfterFunc(0, func() { from.ResetConnections(to) })
				}
				return true
			}
			require.Nil(t, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error)
			require.True(t, hasReset)
		})
	}
}
