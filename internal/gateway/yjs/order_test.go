package yjs_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/serving/service"
)

var (
	storedEdit  = encodeInsertion(1, 0, "old")
	offlineEdit = encodeInsertion(1, 3, "a")
	// laterChanges follow offlineEdit in the author's Y.Doc.
	laterChanges = map[string][]byte{
		"replacement":           yjs.MergeValidUpdates([][]byte{encodeInsertion(1, 4, "new"), encodeDeletion(1, 0, 3)}),
		"deletion":              encodeDeletion(1, 0, 3),
		"change of another tab": encodeInsertion(2, 0, "independent"),
	}
)

func TestChangeIsStoredInOneEditWithTheOfflineEdits(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			author := f.dialClient()
			author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
			author.sendMessage(yjs.MessageUpdate, change)
			author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
			state := yjs.MergeValidUpdates([][]byte{offlineEdit, change})
			author.sendMessage(yjs.MessageSyncStep2, state)
			f.waitForSeq(2)
			require.Equal(t, state, f.service.ReadAll(documentID).Edits[1].Data)
		})
	}
}

func TestChangeOfAClientThatLeavesEarlyIsStoredOnlyWithoutOfflineEdits(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: 5 * time.Second}})
			f.postEdits(storedEdit)
			sendAndLeave := func() {
				author := f.dialClient()
				author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
				author.sendMessage(yjs.MessageUpdate, change)
				author.closeSocket()
				f.waitForRelease()
			}
			sendAndLeave()
			require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)

			f.postEdits(offlineEdit)
			sendAndLeave()
			require.Equal(t, compactUpdates([][]byte{storedEdit, offlineEdit, change}), f.mergeStored())
		})
	}
}

// outageService delays the first subscription until ended is closed, and reports failure to it unless that is nil.
type outageService struct {
	service.Service
	ended   chan struct{}
	failure *wire.Error
	once    sync.Once
}

func (s *outageService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	if !options.SkipHistory {
		s.once.Do(func() {
			if <-s.ended; s.failure != nil {
				listener.HandleError(s.failure)
			}
		})
	}
	return s.Service.Open(options, listener)
}

// Submit fails until ended is closed.
func (s *outageService) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	select {
	case <-s.ended:
		s.Service.Submit(documentID, request, done)
	default:
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
	}
}

func TestHeldChangeIsStoredAfterAnOutageThatOutlastsItsClient(t *testing.T) {
	for name, failure := range map[string]*wire.Error{
		"no answer":     nil,
		"isolated site": wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected"),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			outage := &outageService{Service: f.service, ended: make(chan struct{}), failure: failure}
			f = f.startGateway(gateway.Config{Service: outage})
			author, change := f.dialClient(), encodeInsertion(1, 3, "new")
			author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
			author.sendMessage(yjs.MessageUpdate, change)
			author.closeSocket()
			time.Sleep(service.RequestTimeout + time.Second)
			close(outage.ended)
			f.waitForSeq(2)
			f.waitForRelease()
			require.Equal(t, compactUpdates([][]byte{storedEdit, change}), f.mergeStored())
		})
	}
}

func TestHeldChangeIsNotStoredAfterADiscardedOne(t *testing.T) {
	const pasteBytes = 17 << 20 // Two pastes exceed the unacknowledged bytes of a connection.
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	var answers []func()
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if response := execute(); request.GetAppend() == nil {
			done(response)
		} else {
			answers = append(answers, func() { done(response) })
		}
	})
	author, paste := f.dialClient(), strings.Repeat("x", pasteBytes)
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, 3, paste))
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, 3+pasteBytes, paste))
	author.sendMessage(yjs.MessageUpdate, laterChanges["deletion"])
	_ = author.socket.Close(websocket.StatusNormalClosure, "") // A node whose window is full may not answer.
	f.waitForSeq(2)
	f.service.SetInterceptor(nil)
	f.service.Run(func() {
		for _, answer := range answers {
			answer()
		}
	})
	f.waitForRelease()
	var stored yjs.Document
	stored.Apply(yjs.ParseValidUpdate(f.mergeStored()))
	if stored.Subtract(yjs.ParseValidUpdate(laterChanges["deletion"])).IsEmpty() {
		require.EqualValues(t, 3+2*pasteBytes, stored.StateVector()[1], "the deletion has overtaken a paste")
	}
}

func TestChangeWaitsForWhatItsClientHasFromAnotherTab(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	author := f.connectClient()
	author.sendMessage(yjs.MessageSyncStep2, emptyUpdate)
	// Client 2 inserts after offlineEdit, and deletes storedEdit.
	change := yjstest.Encode(1, 1, 2, 0, byte(0x84), 1, 3, "new", 1, 1, 1, 0, 3)
	author.sendMessage(yjs.MessageUpdate, change)
	author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	state := yjs.MergeValidUpdates([][]byte{offlineEdit, change})
	author.sendMessage(yjs.MessageSyncStep2, state)
	f.waitForSeq(2)
	require.Equal(t, state, f.service.ReadAll(documentID).Edits[1].Data)
}

func TestDeletionDoesNotOvertakeAnInsertionThatDoesNotFit(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RefusalDelay: 2 * time.Second}})
	f.postEdits(storedEdit)
	author := f.connectClient()
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		// As at an owner, a refusal also blocks the later edits of its client ID.
		if edits := request.GetAppend(); edits != nil && (edits.FirstClientSeq > 1 || !yjs.IsDeletion(edits.Edits[0])) {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
		} else {
			done(execute())
		}
	})
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.sendMessage(yjs.MessageUpdate, laterChanges["deletion"])
	author.expectWarning("document_too_large")
	author.expectClose(1013, "document_too_large")
	require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
}
