package room_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const (
	savedUpdateBytes = 32 << 10
	// smallBudgetBytes makes a gateway replay one record at a time, in batches of two updates of savedUpdateBytes.
	smallBudgetBytes = 1 << 20
)

type countingFile struct {
	io.ReaderAt
	readBytes atomic.Int64
}

func (c *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	c.readBytes.Add(int64(len(buffer)))
	return c.ReaderAt.ReadAt(buffer, offset)
}

func (f *fixture) startSmallGateway(limits room.Limits) *fixture {
	loop := capacitytest.NewLoop()
	loop.SetMemory(smallBudgetBytes, 0)
	return f.startGateway(gateway.Config{Gate: loop.Gate, YjsLimits: limits})
}

func TestReplayReadsOneBatchAtATimeAndAStopKeepsTheRest(t *testing.T) {
	const updateCount, storedCount = 64, 3
	var updates [][]byte
	for index := range updateCount {
		updates = append(updates, encodeInsertion(1, 4+index*savedUpdateBytes, strings.Repeat("x", savedUpdateBytes)))
	}
	for _, kind := range []string{"accepted", "held"} {
		t.Run(kind, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			var saved []room.Record
			if kind == "held" {
				f.sendAndLeave(yjs.StateVector{1: 4}, updates...)
				saved = f.stopGateway()
				f.appendWithoutGateway(offlineEdit)
			} else {
				f.postEdits(offlineEdit)
				saved = f.stopDuringAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false, updates...)
			}
			var encoded bytes.Buffer
			require.NoError(t, room.WriteRecords(&encoded, saved))
			file := &countingFile{ReaderAt: bytes.NewReader(encoded.Bytes())}
			records, err := room.ReadRecords(file, int64(encoded.Len()))
			require.NoError(t, err)
			file.readBytes.Store(0)

			var appendCount atomic.Int64
			f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				if len(request.GetAppend().GetEdits()) > 0 && appendCount.Add(1) > storedCount {
					done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
				} else {
					done(execute())
				}
			})
			restarted := f.startSmallGateway(room.Limits{})
			restarted.GetYjsHandler().ResumeUpdates(records, func() {}, func() {})
			f.waitUntil("an append fails", func() bool { return appendCount.Load() > storedCount })
			saved = restarted.stopGateway()
			require.Less(t, file.readBytes.Load(), int64(smallBudgetBytes/2))

			f.service.SetInterceptor(nil)
			f.resumeUpdates(room.Limits{}, saved)
			f.requireStored(append([][]byte{storedEdit, offlineEdit}, updates...)...)
		})
	}
}

func TestSavedUpdatesThatDependOnLaterRecordsAreStored(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	expected := [][]byte{storedEdit, offlineEdit}
	for clock := 4; clock < 8; clock++ {
		update := encodeInsertion(1, clock, "x")
		expected = append(expected, update)
		f.sendAndLeave(yjs.StateVector{1: uint64(clock)}, update)
	}
	saved := f.stopGateway()
	getClock := func(record room.Record) int { return int(record.(*room.UnstoredUpdates).Claimed[1]) }
	slices.SortFunc(saved, func(a, b room.Record) int { return getClock(b) - getClock(a) })
	f.appendWithoutGateway(offlineEdit)
	restarted, done := f.startSmallGateway(room.Limits{RetryTimeout: 5 * time.Second}), make(chan struct{})
	restarted.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() { close(done) })
	<-done
	require.Empty(t, restarted.stopGateway())
	f.requireStored(expected...)
}

// singleBatchService gives a room its head and its first page in one batch. A room that has
// processed its head alone may grow by 4 MiB without admission.
type singleBatchService struct{ *servicetest.Service }

func (s singleBatchService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	defer s.Run(func() {})
	return s.Service.Open(options, listener)
}

func TestSavedUpdateOfADocumentThatExceedsTheBudgetIsKeptForTheNextStart(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	large := encodeInsertion(2, 0, strings.Repeat("x", smallBudgetBytes/2))
	f.postEdits(storedEdit, large)
	f.sendAndLeave(yjs.StateVector{1: 4}, laterChanges["replacement"])
	saved := f.stopGateway()
	f.appendWithoutGateway(offlineEdit)
	loop := capacitytest.NewLoop()
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	restarted := f.startGateway(gateway.Config{Service: singleBatchService{f.service}, Gate: loop.Gate, YjsLimits: room.Limits{RetryTimeout: 2 * time.Second}})
	done := make(chan struct{})
	restarted.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() { close(done) })
	<-done
	f.resumeUpdates(room.Limits{}, restarted.stopGateway())
	f.requireStored(storedEdit, large, offlineEdit, laterChanges["replacement"])
}
