package yjs_test

import (
	"context"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// exhaustMemory leaves the class Edit no memory, and the other classes only their minimum.
func exhaustMemory(loop *capacitytest.Loop) (release func()) {
	const capacityBytes = 1 << 30
	loop.SetMemory(capacityBytes, 0)
	loop.Reserve(admission.Edit, capacityBytes-1<<20)
	return func() { loop.Release(admission.Edit, capacityBytes-1<<20) }
}

// appendWithoutGateway stores data as another node would.
func (f *fixture) appendWithoutGateway(data []byte) {
	f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{
		ClientId: "earlier", FirstClientSeq: 1, Edits: [][]byte{data},
	}}}, func(*wire.Response) {})
}

func (f *fixture) waitUntilQueued() {
	f.waitUntil("the update is queued", func() bool { return f.queue.CountEntries() > 0 })
}

func TestHeldChangeIsStoredAfterTheMemoryBudgetHasFilled(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	first, second := encodeInsertion(1, 4, "new"), encodeInsertion(1, 7, "er")
	f.sendAndLeave(yjs.StateVector{1: 4}, first, second)
	f.waitUntilQueued()
	release := exhaustMemory(loop)
	f.appendWithoutGateway(offlineEdit)
	time.Sleep(service.RequestTimeout + 4*settleDelay)
	release()
	f.requireStored(storedEdit, offlineEdit, first, second)
	require.Zero(t, loop.GetReservedBytes(admission.Edit))
}

func TestChangeThatArrivesWithoutMemoryIsRetriedAfterItsClientHasLeft(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	release := exhaustMemory(loop)
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	_ = author.socket.Close(websocket.StatusNormalClosure, "") // The node may close first.
	time.Sleep(service.RequestTimeout + 4*settleDelay)
	release()
	f.requireStored(storedEdit, offlineEdit)
}

func TestOrderedChangeThatArrivesWithoutMemoryIsRetriedAfterItsConnectionHasClosed(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	author := f.connectClient()
	release := exhaustMemory(loop)
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	time.Sleep(settleDelay)
	time.AfterFunc(service.RequestTimeout+4*settleDelay, release)
	require.NoError(t, f.Shutdown(t.Context()))
	f.requireStored(storedEdit, offlineEdit)
}

func TestChangeThatAFullDocumentHasRefusedIsRetriedWithoutMemory(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	author := f.connectClient()
	var attemptCount atomic.Int64
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 || attemptCount.Add(1) > 1 {
			done(execute())
			return
		}
		exhaustMemory(loop)
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
	})
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.expectClose(websocket.StatusTryAgainLater, "overloaded")
	f.requireStored(storedEdit, offlineEdit)
}

func TestChangesOfClosedConnectionsExceedTheMemoryBudgetByAtMostOne(t *testing.T) {
	const changeBytes, freeBytes = 60 << 10, 1 << 20
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: time.Hour}})
	f.postEdits(storedEdit)
	release := exhaustMemory(loop)
	expected := [][]byte{storedEdit, offlineEdit}
	for index := 0; ; index++ {
		socket, response, err := websocket.Dial(t.Context(), f.URL+"/yjs/notes", nil)
		if err != nil {
			require.NotNil(t, response, "%v", err)
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
			break
		}
		require.Less(t, index*changeBytes, freeBytes, "a full node has admitted a connection")
		author, change := &client{t, t.Context(), socket}, encodeInsertion(2+index, 0, strings.Repeat("x", changeBytes))
		author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
		author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
		author.expectMessage(yjs.MessageSyncStep2, emptyUpdate)
		f.store.FailAfter(0)
		author.sendMessage(yjs.MessageUpdate, change)
		author.expectClose(websocket.StatusTryAgainLater, "overloaded")
		expected = append(expected, change)
		f.waitUntil("the change is reserved", func() bool { return loop.GetReservedBytes(admission.Read) >= (index+1)*changeBytes })
		time.Sleep(settleDelay)
	}
	release()
	f.store.FailAfter(math.MaxInt)
	f.appendWithoutGateway(offlineEdit)
	f.requireStored(expected...)
}

func TestUnreservedChangeOfAClosedConnectionIsQueued(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	release := f.holdWithoutMemory(loop, laterChanges["replacement"])
	release()
	f.waitUntilQueued()
	f.appendWithoutGateway(offlineEdit)
	f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
}

// holdWithoutMemory sends change, which follows offlineEdit, after exhaustMemory.
func (f *fixture) holdWithoutMemory(loop *capacitytest.Loop, change []byte) (release func()) {
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
	author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	author.expectMessage(yjs.MessageSyncStep2, emptyUpdate)
	release = exhaustMemory(loop)
	author.sendMessage(yjs.MessageUpdate, change)
	author.expectClose(websocket.StatusTryAgainLater, "overloaded")
	return release
}

func TestShutdownWaitsForAQueuedChange(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	outage := &outageService{Service: f.service, ended: make(chan struct{}), failure: wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected")}
	f = f.startGateway(gateway.Config{Service: outage})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	f.waitUntilQueued()
	time.AfterFunc(settleDelay, func() { close(outage.ended) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, f.Shutdown(ctx))
	require.Equal(t, compactUpdates([][]byte{storedEdit, offlineEdit}), f.mergeStored())
}
