package yjsocket_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjsocket"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
)

// holdBeyondBudget makes each of many open connections send a change that follows offlineEdit, and leave.
func holdBeyondBudget(t *testing.T, loop *capacitytest.Loop) (requireAllStored func()) {
	const changeBytes, clientCount = 60 << 10, 60
	f := startFixture(t, gateway.Config{Gate: loop.Gate, YjsLimits: yjsocket.Limits{RetryTimeout: time.Hour}})
	f.postEdits(storedEdit)
	var authors []*client
	for range clientCount {
		author := f.dialClient()
		author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
		author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
		author.expectMessage(yjs.MessageSyncStep2, emptyUpdate)
		authors = append(authors, author)
	}
	loop.SetMemory(smallBudgetBytes, 0)
	expected := [][]byte{storedEdit, offlineEdit}
	for index, author := range authors {
		change := encodeInsertion(2+index, 0, strings.Repeat("x", changeBytes))
		expected = append(expected, change)
		author.sendMessage(yjs.MessageUpdate, change)
		go func() { _ = author.socket.Close(websocket.StatusNormalClosure, "") }() // The node may close first.
		time.Sleep(settleDelay / 4)
	}
	return func() {
		loop.SetMemory(1<<30, 0)
		f.appendWithoutGateway(offlineEdit)
		f.requireStored(expected...)
	}
}

func TestHeldChangesOfManyClosedConnectionsLeaveMemoryForEdits(t *testing.T) {
	loop := capacitytest.NewLoop()
	requireAllStored := holdBeyondBudget(t, loop)
	require.Eventually(t, func() bool { return loop.AdmitEdit(capacity.MaxSmallInputBytes) == nil }, testTimeout, time.Millisecond)
	loop.ReleaseEdit(capacity.MaxSmallInputBytes)
	requireAllStored()
}

func TestHeldChangesOfManyClosedConnectionsStayWithinTheMemoryBudget(t *testing.T) {
	loop := capacitytest.NewLoop()
	requireAllStored := holdBeyondBudget(t, loop)
	var symptom error
	if sizeBytes := loop.GetReservedBytes(admission.Edit) + loop.GetReservedBytes(admission.Read); sizeBytes > smallBudgetBytes*3/2 {
		symptom = fmt.Errorf("%d bytes are reserved in a budget of %d", sizeBytes, smallBudgetBytes)
	}
	requireAllStored()
	knownbug.ExpectFailure(t, symptom)
}

func TestHeldChangeIsStoredAlthoughItsDocumentDoesNotLoadInTime(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2)))
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	outage := &outageService{Service: f.service, ended: make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: outage, Gate: loop.Gate, YjsLimits: yjsocket.Limits{RetryTimeout: 2 * time.Second}})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	close(outage.ended)
	f.waitUntil("the retries have ended", func() bool { return loop.GetReservedBytes(admission.Edit) == 0 })
	var symptom error
	if seq := f.service.ReadAll(documentID).Seq; seq < 3 {
		symptom = fmt.Errorf("the document has seq %d without the held change", seq)
	}
	loop.Release(admission.Read, smallBudgetBytes/2)
	loop.SetMemory(1<<30, 0)
	knownbug.ExpectFailure(t, symptom)
}
