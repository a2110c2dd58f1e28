package yjs_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const smallBudgetBytes = 1 << 20

// singleBatchService gives a room its head and its first page in one batch. A room that has
// processed its head alone may grow by 4 MiB without admission.
type singleBatchService struct{ *servicetest.Service }

func (s singleBatchService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	defer s.Run(func() {})
	return s.Service.Open(options, listener)
}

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

func TestChangeThatWaitsForADependencyKeepsNoDocumentInMemory(t *testing.T) {
	f, loop := sendToFailingRoom(t, room.Limits{}, yjs.StateVector{1: 4}, laterChanges["replacement"])
	f.waitForRooms()
	loop.Release(admission.Read, smallBudgetBytes/2) // The compaction after the writer's departure needs the whole budget.
	f.waitForRelease()
	require.Zero(t, loop.GetReservedBytes(admission.Read))
	f.appendWithoutGateway(offlineEdit)
	f.waitForSeq(4)
}

// holdBeyondBudget makes each of many open connections send a change that follows offlineEdit, and leave.
func holdBeyondBudget(t *testing.T, loop *capacitytest.Loop, spaceBytes int) (requireAllStored func()) {
	const changeBytes, clientCount = 60 << 10, 60
	f := startFixture(t, gateway.Config{Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: time.Hour}})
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
	f.store.SetSpace(spaceBytes)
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
	requireAllStored := holdBeyondBudget(t, loop, 0)
	require.Eventually(t, func() bool { return loop.AdmitEdit(capacity.MaxSmallInputBytes) == nil }, testTimeout, time.Millisecond)
	loop.ReleaseEdit(capacity.MaxSmallInputBytes)
	requireAllStored()
}

func TestHeldChangesOfManyClosedConnectionsStayWithinTheMemoryBudget(t *testing.T) {
	loop := capacitytest.NewLoop()
	requireAllStored := holdBeyondBudget(t, loop, math.MaxInt)
	require.LessOrEqual(t, loop.GetReservedBytes(admission.Edit)+loop.GetReservedBytes(admission.Read), smallBudgetBytes*3/2)
	requireAllStored()
}

func TestOpenDocumentGrowsOnlyWithinTheMemoryBudget(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	f.connectClient()
	initialBytes := f.getMetric("bivane_yjs_memory_bytes")
	loop.SetMemory(smallBudgetBytes, smallBudgetBytes)
	f.appendWithoutGateway(encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes)))
	f.waitUntil("the edit is processed", func() bool { return f.getMetric("bivane_yjs_memory_bytes") != initialBytes })
	var symptom error
	if sizeBytes := f.getMetric("bivane_yjs_memory_bytes"); sizeBytes > smallBudgetBytes {
		symptom = fmt.Errorf("the document has grown to %.0f bytes in a full budget", sizeBytes)
	}
	require.NoError(t, symptom)
}

// holdWithoutRoomMemory requires that a held change is stored in a document with largeEdits, while half of the budget is in use.
func holdWithoutRoomMemory(t *testing.T, largeEdits ...[]byte) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f.postEdits(largeEdits...)
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	outage := &outageService{Service: f.service, ended: make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: outage, Gate: loop.Gate})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	close(outage.ended)
	f.waitForSeq(uint64(2 + len(largeEdits)))
	loop.Release(admission.Read, smallBudgetBytes/2)
	loop.SetMemory(1<<30, 0)
}

func TestHeldChangeIsStoredAlthoughItsDocumentDoesNotLoadInTime(t *testing.T) {
	holdWithoutRoomMemory(t, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2)))
}

func TestHeldChangeIsStoredInADocumentThatFitsOnlyWithoutHeadroom(t *testing.T) {
	holdWithoutRoomMemory(t, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/8)))
}

func TestHeldChangeIsStoredInADocumentThatExceedsTheWholeBudget(t *testing.T) {
	var edits [][]byte
	for index := range 16 {
		edits = append(edits, encodeInsertion(2+index, 0, strings.Repeat("x", smallBudgetBytes)))
	}
	holdWithoutRoomMemory(t, edits...)
}

// overloadedService refuses each subscription and each request with overloaded until ended is closed.
type overloadedService struct {
	service.Service
	ended chan struct{}
}

func (s overloadedService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	for isRefused := !options.SkipHistory; isRefused; {
		select {
		case <-s.ended:
			isRefused = false
		case <-time.After(10 * time.Millisecond):
			listener.HandleError(wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, "injected"))
		}
	}
	return s.Service.Open(options, listener)
}

func (s overloadedService) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	select {
	case <-s.ended:
		s.Service.Submit(documentID, request, done)
	default:
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "injected"))
	}
}

func TestHeldChangeIsStoredAfterAnOverloadThatOutlastsTheRetryTimeout(t *testing.T) {
	const retryTimeout = 2 * time.Second
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	overload := overloadedService{f.service, make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: overload, YjsLimits: room.Limits{RetryTimeout: retryTimeout}})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	time.Sleep(2 * retryTimeout)
	close(overload.ended)
	f.requireStored(storedEdit, offlineEdit)
}

func TestChangeIsStoredAlthoughTheNodeAdmitsNoEditForTheRetryTimeout(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: 2 * time.Second}})
	f.postEdits(storedEdit)
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	defer exhaustMemory(loop)()
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	f.waitForSeq(2)
}

func TestHeldChangeWaitsForItsDependencyAfterADelayedLoad(t *testing.T) {
	const retryTimeout = 3 * time.Second
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	overload := overloadedService{f.service, make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: overload, YjsLimits: room.Limits{RetryTimeout: retryTimeout}})
	change := laterChanges["replacement"]
	f.sendAndLeave(yjs.StateVector{1: 4}, change)
	time.Sleep(2 * retryTimeout)
	close(overload.ended)
	f.waitForRelease()
	time.Sleep(settleDelay)
	f.appendWithoutGateway(offlineEdit)
	f.requireStored(storedEdit, offlineEdit, change)
}

func TestHeldChangeWaitsForADependencyThatAnotherNodeDelays(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: time.Second}})
	f.postEdits(storedEdit)
	overload := overloadedService{f.service, make(chan struct{})}
	f.startGateway(gateway.Config{Service: overload}).sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	f.sendAndLeave(yjs.StateVector{1: 4}, laterChanges["replacement"])
	time.Sleep(5 * time.Second)
	close(overload.ended)
	f.waitForSeq(3)
	f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
}

func TestFirstChangeIsStoredAlthoughItsRoomFailsBeforeItIsRead(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{})
	large := encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2))
	f.postEdits(storedEdit, large)
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	f = f.startGateway(gateway.Config{Service: singleBatchService{f.service}, Gate: loop.Gate})
	author := f.dialClient()
	time.Sleep(100 * time.Millisecond)
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.expectClose(websocket.StatusTryAgainLater, "overloaded")
	loop.SetMemory(1<<30, 0)
	f.waitForRelease()
	require.EqualValues(t, 3, f.service.ReadAll(documentID).Seq)
}
