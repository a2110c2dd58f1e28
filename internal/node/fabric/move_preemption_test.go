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

func TestDeletionPreemptsASlowMove(t *testing.T) {
	c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
	// The second request waits for the end of the first move, and must not start another before the deletion.
	c.startDistantMove()
	c.startDistantMove()
	c.RunFor(time.Second)
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(c.listHolders()) == 0 }))
}

func TestRepairPreemptsASlowMove(t *testing.T) {
	c, edits := startTransferCluster(t, 64<<10, 3, 1<<20)
	replicas := c.listRankedReplicas()
	c.startDistantMove()
	c.RunFor(time.Second)
	replicas[1].Crash()
	for deadline := c.Now() + 5*time.Minute; slices.Contains(c.listRankedReplicas(), replicas[1]); c.RunFor(time.Second) {
		require.Less(t, c.Now(), deadline)
		c.startDistantMove()
	}
	require.False(t, c.hasMoved(), "the failed voter stayed until the end of the move")
	require.EqualValues(t, 1, getFabric(replicas[0]).Statistics().Migration.FailedMoves)
	c.startDistantMove()
	require.True(t, c.RunUntil(5*time.Minute, c.hasMoved))
	c.requireEdits(edits)
}

func (c *cluster) dropRepairReservations() {
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		return !slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool {
			return message.Key == location.DocumentKey(documentID) && message.GetReserve().GetPriority().GetRepair()
		})
	}
}

func TestRepairPreemptsAMoveAfterThreeFailedRepairs(t *testing.T) {
	c, edits := startTransferCluster(t, 64<<10, 6, 1<<20)
	replicas := c.listRankedReplicas()
	c.dropRepairReservations()
	c.startDistantMove()
	c.RunFor(time.Second)
	replicas[1].Crash()
	for deadline := c.Now() + 15*time.Minute; slices.Contains(c.listRankedReplicas(), replicas[1]); c.RunFor(time.Second) {
		require.Less(t, c.Now(), deadline)
		// Reservations arrive again once the fourth move has added its learners.
		if int(c.getHeldConfiguration().NextReplicaId) > 1+len(replicas)+3*learnerCount {
			c.OnSend = nil
		}
		c.startDistantMove()
	}
	require.Nil(t, c.OnSend)
	require.False(t, c.hasMoved(), "the failed voter stayed until the end of the move")
	c.requireEdits(edits)
}

func TestMoveFinishesAlthoughEveryRepairTimesOut(t *testing.T) {
	c, edits := startTransferCluster(t, 64<<10, 3, 1<<20)
	replicas := c.listRankedReplicas()
	c.dropRepairReservations()
	c.startDistantMove()
	c.RunFor(time.Second)
	replicas[1].Crash()
	for deadline := c.Now() + 10*time.Minute; !c.hasMoved(); c.RunFor(time.Second) {
		require.Less(t, c.Now(), deadline)
		c.startDistantMove()
	}
	require.NotZero(t, getFabric(replicas[0]).Statistics().Migration.FailedMoves)
	const maxAttemptCount = 4
	configuration := c.submitRequest(0, wire.NewLocateRequest()).Location.Record.Configuration
	require.LessOrEqual(t, int(configuration.NextReplicaId), 1+len(replicas)+maxAttemptCount*learnerCount)
	c.requireEdits(edits)
}

func TestOperatorsMovePreemptsASlowMove(t *testing.T) {
	for siteIndex := range 2 {
		t.Run(getSiteName(siteIndex), func(t *testing.T) {
			c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
			require.True(t, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error.IsRetryable())
			require.Nil(t, c.submitRequest(0, newFencedMove(siteIndex, 0, true)).Error)
			require.False(t, c.RunUntil(3*time.Minute, c.hasMoved))
		})
	}
}

func TestRepeatedFencedOrInvalidMovePreemptsNoMove(t *testing.T) {
	c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
	owner := c.listRankedReplicas()[0]
	require.Nil(t, c.submitRequest(0, newFencedMove(0, 0, false)).Error)
	c.submitRequest(0, newFencedMove(targetSiteIndex, 1, false))
	c.submitRequest(0, newFencedMove(targetSiteIndex, 1, true))
	c.submitRequest(0, newFencedMove(1, 0, false))
	c.submitRequest(0, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: "unknown"}}})
	require.True(t, c.RunUntil(3*time.Minute, c.hasMoved))
	require.Zero(t, getFabric(owner).Statistics().Migration.FailedMoves)
}

func TestMoveThatHasPreemptedAnotherGetsNoTerminalError(t *testing.T) {
	const refusingSiteIndex = 3
	c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
	c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false))
	c.Block(func(from, to *world.Node) bool {
		a, b := c.GetSiteIndex(from), c.GetSiteIndex(to)
		return min(a, b) != 0 && (a == refusingSiteIndex) != (b == refusingSiteIndex)
	})
	c.RunFor(15 * time.Second)
	require.False(t, c.hasMoved())
	failure := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(refusingSiteIndex)}}}).Error
	require.True(t, failure.IsRetryable(), "%v", failure)
	require.Contains(t, failure.Message, "interrupted another")
}

// journal/bugs/abandoned-move-undoes-next-move.md
func TestPreemptedRequestDoesNotUndoTheNextMove(t *testing.T) {
	for siteIndex := range 2 {
		t.Run(getSiteName(siteIndex), func(t *testing.T) {
			c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
			c.submitInBackground(newFencedMove(targetSiteIndex, 0, false))
			c.RunFor(1500 * time.Millisecond)
			require.Nil(t, c.submitRequest(0, newFencedMove(siteIndex, 0, false)).Error)
			require.False(t, c.RunUntil(3*time.Minute, c.hasMoved))
		})
	}
}

// journal/bugs/abandoned-move-undoes-next-move.md
func TestWaitingAttemptDoesNotUndoAMoveWithoutIsRetry(t *testing.T) {
	c, _ := startTransferCluster(t, 64<<10, 3, 1<<20)
	waitingAttempt := newFencedMove(targetSiteIndex, 0, false)
	require.Nil(t, c.submitRequest(0, newFencedMove(0, 0, false)).Error)
	c.submitInBackground(waitingAttempt)
	require.False(t, c.RunUntil(3*time.Minute, c.hasMoved), "the attempt of the earlier move has undone the confirmed one")
}

// journal/bugs/slow-move-blocks-repair.md
func TestRepairPreemptsAnInheritedMove(t *testing.T) {
	// The repair of a closed document starts 25 s into an outage, and its transfer takes 3 s.
	const repairTimeout = 40 * time.Second
	c, edits := startTransferCluster(t, 4<<20, 12, 1<<20)
	c.transferBytesPerSecond = 64 << 10
	for _, node := range c.getSiteNodes(targetSiteIndex) {
		node.Crash()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	owner := c.listRankedReplicas()[0]
	c.startDistantMove()
	require.Len(t, c.awaitLearners(), learnerCount)
	c.RunFor(3 * time.Second)

	owner.Crash()
	crashedAt := c.Now()
	isOwnerMember := func(member *wire.Member) bool { return member.Node.Name == owner.Self.Name }
	for slices.ContainsFunc(c.getHeldConfiguration().Members, isOwnerMember) {
		require.Less(t, c.Now()-crashedAt, 10*time.Minute)
		c.RunFor(time.Second)
	}
	var symptom error
	if elapsed := c.Now() - crashedAt; elapsed > repairTimeout {
		symptom = fmt.Errorf("the crashed owner was replaced after %v, expected at most %v", elapsed, repairTimeout)
	}
	c.requireEdits(edits)
	require.NoError(t, symptom)
}
