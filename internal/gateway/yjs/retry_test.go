package yjs_test

import (
	"bytes"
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
)

// settleDelay lets a gateway handle the end of a connection. A slower machine makes a test weaker, but does not fail it.
const settleDelay = 500 * time.Millisecond

// sendAndLeave sends updates without answering the node's sync step 1.
func (f *fixture) sendAndLeave(vector yjs.StateVector, updates ...[]byte) {
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, vector.Encode())
	for _, update := range updates {
		author.sendMessage(yjs.MessageUpdate, update)
	}
	author.closeSocket()
	time.Sleep(settleDelay)
}

func (f *fixture) requireStored(updates ...[]byte) {
	expected := compactUpdates(updates)
	f.waitUntil("the updates are stored", func() bool { return bytes.Equal(expected, f.mergeStored()) })
	f.waitForRelease()
	require.Equal(f.t, expected, f.mergeStored())
}

func TestHeldChangeIsStoredAfterTheRetriedUpdateOfAnEarlierConnection(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.sendAndLeave(yjs.StateVector{1: 4}, change)
			require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
			f.postEdits(offlineEdit)
			f.requireStored(storedEdit, offlineEdit, change)
		})
	}
}

func TestHeldChangeIsStoredAlthoughALaterOneLacksItsDependency(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: 5 * time.Second}})
	f.postEdits(storedEdit)
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit, encodeInsertion(2, 5, "after a gap"))
	f.requireStored(storedEdit, offlineEdit)
}

func TestHeldChangeThatItsClientHasSentAgainIsStoredOnce(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	change := encodeInsertion(1, 4, "new")
	f.sendAndLeave(yjs.StateVector{1: 4}, change)
	f.postEdits(yjs.MergeValidUpdates([][]byte{offlineEdit, change}))
	f.requireStored(storedEdit, offlineEdit, change)
	require.EqualValues(t, 2, f.service.ReadAll(documentID).Seq)
}

func TestUpdateOfAClosedConnectionWaitsForAdmission(t *testing.T) {
	loop := capacitytest.NewLoop()
	f := startFixture(t, gateway.Config{Gate: loop.Gate})
	f.postEdits(storedEdit)
	change := encodeInsertion(1, 4, "new")
	f.sendAndLeave(yjs.StateVector{1: 4}, change)
	resume := loop.Stall(0)
	defer resume()
	loop.Post(admission.Edit, func() {})
	loop.AdvanceClock(admission.MaxDelay)
	require.NotNil(t, loop.AdmitEdit(len(change)))
	f.appendWithoutGateway(offlineEdit)
	time.Sleep(4 * settleDelay)
	resume()
	f.requireStored(storedEdit, offlineEdit, change)
}

func TestUpdateThatAFullDocumentHasRefusedIsRetriedDuringAnOutage(t *testing.T) {
	const outageAttemptCount = 20
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	var attemptCount atomic.Int64
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch {
		case request.GetAppend() == nil || attemptCount.Add(1) > outageAttemptCount:
			done(execute())
		case attemptCount.Load() == 1:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
		default:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
		}
	})
	author := f.connectClient()
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.closeSocket()
	f.requireStored(storedEdit, offlineEdit)
}

// unansweredOpenService neither creates the document for a writer's session nor answers its open.
type unansweredOpenService struct{ service.Service }

type unansweredListener struct{ service.Listener }

func (unansweredListener) HandleError(*wire.Error) {}

func (s unansweredOpenService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	if options.Editor {
		options.Editor, listener = false, unansweredListener{listener}
	}
	return s.Service.Open(options, listener)
}

func TestHeldChangeIsStoredInADocumentThatIsCreatedLater(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f = f.startGateway(gateway.Config{Service: unansweredOpenService{f.service}})
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	require.Nil(t, f.service.ReadAll(documentID))
	f.postEdits(storedEdit)
	f.requireStored(storedEdit, offlineEdit)
}
