package room_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

func (f *fixture) stopGateway() []room.Record {
	ctx, cancel := context.WithTimeout(f.t.Context(), settleDelay)
	defer cancel()
	_ = f.Shutdown(ctx) // On a slow machine it reports the timeout.
	return f.GetYjsHandler().ListUnstoredUpdates(f.t.Context())
}

func (f *fixture) saveRecords(saved []room.Record) []room.FileRecord {
	var file bytes.Buffer
	require.NoError(f.t, room.WriteRecords(&file, saved))
	records, err := room.ReadRecords(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(f.t, err)
	return records
}

// resumeUpdates returns when a new gateway has finished with saved.
func (f *fixture) resumeUpdates(limits room.Limits, saved []room.Record) {
	require.Len(f.t, saved, 1)
	restarted, done := f.startGateway(gateway.Config{YjsLimits: limits}), make(chan struct{})
	restarted.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() { close(done) })
	<-done
	require.Empty(f.t, restarted.stopGateway())
}

// stopDuringAppends stops the gateway while each append fails, the first one with firstCode.
func (f *fixture) stopDuringAppends(firstCode wire.ErrorCode, isExecuted bool, updates ...[]byte) []room.Record {
	code := firstCode
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 {
			done(execute())
			return
		}
		if isExecuted {
			execute()
		}
		done(wire.NewFailure(code, "injected"))
		code = wire.ErrorCode_ERROR_CODE_UNAVAILABLE
	})
	defer f.service.SetInterceptor(nil)
	author := f.connectClient()
	for _, update := range updates {
		author.sendMessage(yjs.MessageUpdate, update)
	}
	author.closeSocket()
	return f.stopGateway()
}

func TestUnacknowledgedUpdatesAreStoredAfterARestart(t *testing.T) {
	for _, code := range []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.resumeUpdates(room.Limits{}, f.stopDuringAppends(code, false, offlineEdit, laterChanges["replacement"]))
			f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
		})
	}
}

func TestUpdateWhoseAckWasLostIsNotStoredAgainAfterARestart(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.resumeUpdates(room.Limits{}, f.stopDuringAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, true, storedEdit))
	require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
}

func TestSavedUpdateIsNotStoredInAnotherHistory(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	saved := f.stopDuringAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false, offlineEdit)
	require.Equal(t, f.service.ReadAll(documentID).HistoryId, saved[0].(*room.UnstoredUpdates).HistoryID)
	saved[0].(*room.UnstoredUpdates).HistoryID++
	f.resumeUpdates(room.Limits{RetryTimeout: 2 * time.Second}, saved)
	f.requireStored(storedEdit)
}

func TestHeldChangeWaitsForTheOfflineEditsAcrossRestarts(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.sendAndLeave(yjs.StateVector{1: 4}, change)
			saved := f.stopGateway()
			for _, health := range []*wire.Error{nil, wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected")} {
				restarted := f.startGateway(gateway.Config{CheckHealth: func() *wire.Error { return health }})
				restarted.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() {})
				time.Sleep(settleDelay)
				saved = restarted.stopGateway()
			}
			require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
			f.appendWithoutGateway(offlineEdit)
			f.resumeUpdates(room.Limits{}, saved)
			f.requireStored(storedEdit, offlineEdit, change)
		})
	}
}
