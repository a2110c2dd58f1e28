package room_test

import (
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
)

// sendToFailingRoom sends updates on a connection that is closed because its document exceeds the free half of the budget.
func sendToFailingRoom(t *testing.T, limits room.Limits, state yjs.StateVector, updates ...[]byte) (*fixture, *capacitytest.Loop) {
	f, loop := startFixture(t, gateway.Config{}), capacitytest.NewLoop()
	f.postEdits(storedEdit, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2)))
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	f = f.startGateway(gateway.Config{Service: singleBatchService{f.service}, Gate: loop.Gate, YjsLimits: limits})
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, state.Encode())
	for _, update := range updates {
		author.sendMessage(yjs.MessageUpdate, update)
		time.Sleep(100 * time.Millisecond)
	}
	author.expectClose(websocket.StatusTryAgainLater, "overloaded")
	return f, loop
}

func TestRoomDoesNotWaitForADependencyBeyondTheBudget(t *testing.T) {
	const retryTimeout = 10 * time.Second
	f, loop := sendToFailingRoom(t, room.Limits{RetryTimeout: retryTimeout}, yjs.StateVector{1: 4}, laterChanges["replacement"])
	isOverBudget := func() bool { return loop.GetReservedBytes(admission.Read) > smallBudgetBytes }
	require.Eventually(t, func() bool { return isOverBudget() || f.GetYjsHandler().CountWriters() == 0 }, retryTimeout+testTimeout, time.Millisecond)
	time.Sleep(retryTimeout * 3 / 4)
	require.False(t, isOverBudget(), "a room without a client still exceeds the budget after its reload")
	loop.SetMemory(1<<30, 0)
	f.appendWithoutGateway(offlineEdit)
	f.waitForSeq(4)
}
