package room_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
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
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// holdBeyondBudget makes each of many open connections send a change that follows offlineEdit, and leave.
func holdBeyondBudget(t *testing.T, loop *capacitytest.Loop, createSpillFile func() (room.SpillFile, error)) (requireAllStored func()) {
	const changeBytes, clientCount = 60 << 10, 60
	f := startFixture(t, gateway.Config{Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: time.Hour}, CreateSpillFile: createSpillFile})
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
	requireAllStored := holdBeyondBudget(t, loop, nil)
	require.Eventually(t, func() bool { return loop.AdmitEdit(capacity.MaxSmallInputBytes) == nil }, testTimeout, time.Millisecond)
	loop.ReleaseEdit(capacity.MaxSmallInputBytes)
	requireAllStored()
}

func TestHeldChangesOfManyClosedConnectionsStayWithinTheMemoryBudget(t *testing.T) {
	loop := capacitytest.NewLoop()
	directory := &spillDirectory{path: t.TempDir()}
	requireAllStored := holdBeyondBudget(t, loop, directory.createFile)
	require.LessOrEqual(t, loop.GetReservedBytes(admission.Edit)+loop.GetReservedBytes(admission.Read), smallBudgetBytes*3/2)
	requireAllStored()
	require.Zero(t, directory.openCount.Load())
}

func TestOpenDocumentGrowsOnlyWithinTheMemoryBudget(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	f.sendAndLeave(yjs.StateVector{1: 4}, laterChanges["replacement"])
	f.waitUntil("the document is loaded", func() bool { return f.getMetric("bivane_yjs_memory_bytes") > 0 })
	initialBytes := f.getMetric("bivane_yjs_memory_bytes")
	loop.SetMemory(smallBudgetBytes, smallBudgetBytes)
	f.appendWithoutGateway(encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes)))
	f.waitUntil("the edit is processed", func() bool { return f.getMetric("bivane_yjs_memory_bytes") != initialBytes })
	var symptom error
	if sizeBytes := f.getMetric("bivane_yjs_memory_bytes"); sizeBytes > smallBudgetBytes {
		symptom = fmt.Errorf("the document has grown to %.0f bytes in a full budget", sizeBytes)
	}
	knownbug.ExpectFailure(t, symptom)
}

type spillDirectory struct {
	path      string
	openCount atomic.Int64
}

type countedSpillFile struct {
	*os.File
	directory *spillDirectory
}

func (d *spillDirectory) createFile() (room.SpillFile, error) {
	d.openCount.Add(1)
	file, err := os.CreateTemp(d.path, "")
	return countedSpillFile{file, d}, err
}

func (f countedSpillFile) Close() error {
	f.directory.openCount.Add(-1)
	return f.File.Close()
}

func TestStopSavesASpilledChange(t *testing.T) {
	loop, directory := capacitytest.NewLoop(), &spillDirectory{path: t.TempDir()}
	f := startFixture(t, gateway.Config{Gate: loop.Gate, CreateSpillFile: directory.createFile})
	f.postEdits(storedEdit)
	change := encodeInsertion(1, 4, strings.Repeat("x", savedUpdateBytes))
	release := f.holdWithoutMemory(loop, change)
	f.waitUntil("the change is spilled", func() bool { return directory.openCount.Load() > 0 })
	release()
	saved := f.stopGateway()
	f.appendWithoutGateway(offlineEdit)
	f.resumeUpdates(room.Limits{}, saved)
	f.requireStored(storedEdit, offlineEdit, change)
}

// holdWithoutRoomMemory returns an error unless a held change is stored in a document with largeEdits, while half of the budget is in use.
func holdWithoutRoomMemory(t *testing.T, retryTimeout time.Duration, largeEdits ...[]byte) (symptom error) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f.postEdits(largeEdits...)
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	outage := &outageService{Service: f.service, ended: make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: outage, Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: retryTimeout}})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	close(outage.ended)
	f.waitUntil("the retries have ended", func() bool { return f.GetYjsHandler().CountWriters() == 0 })
	if seq := f.service.ReadAll(documentID).Seq; seq < uint64(2+len(largeEdits)) {
		symptom = fmt.Errorf("the document has seq %d without the held change", seq)
	}
	loop.Release(admission.Read, smallBudgetBytes/2)
	loop.SetMemory(1<<30, 0)
	return symptom
}

func TestHeldChangeIsStoredAlthoughItsDocumentDoesNotLoadInTime(t *testing.T) {
	require.NoError(t, holdWithoutRoomMemory(t, 2*time.Second, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2))))
}

func TestOnlyReloadNeedsNoHeadroom(t *testing.T) {
	require.NoError(t, holdWithoutRoomMemory(t, time.Hour, encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/8))))
}

func TestHeldChangeIsStoredInADocumentThatExceedsTheWholeBudget(t *testing.T) {
	var edits [][]byte
	for index := range 16 {
		edits = append(edits, encodeInsertion(2+index, 0, strings.Repeat("x", smallBudgetBytes)))
	}
	knownbug.ExpectFailure(t, holdWithoutRoomMemory(t, 2*time.Second, edits...))
}

// overloadedService refuses each subscription with overloaded until ended is closed.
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
	f.waitUntil("the document is loaded", func() bool {
		return f.getMetric("bivane_yjs_memory_bytes") > 0 || f.GetYjsHandler().CountWriters() == 0
	})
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
